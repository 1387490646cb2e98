package testbed

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
)

// startMirror serves generation 2 of a small installable archive.
func startMirror(t *testing.T, config Config) (*Cluster, *Mirror, *workload.Archive) {
	t.Helper()
	config.Directory, config.MirrorCount = t.TempDir(), 1
	cluster, err := NewCluster(config)
	testcheck.RequireNoError(t, err)
	t.Cleanup(cluster.Close)
	archiveConfig := workload.NewArchiveConfig(1, 40, 1e6)
	archiveConfig.Content = workload.InstallableContent
	archive := workload.NewArchive(archiveConfig)
	writer := workload.NewWriter(archive, cluster.ArchiveDirectory)
	for _, generation := range []int{1, archive.AddGeneration(0.5)} {
		testcheck.RequireNoError(t, writer.WriteGeneration(generation))
		testcheck.RequireNoError(t, cluster.SyncMirrors(t.Context()))
	}
	testcheck.RequireNoError(t, cluster.Mirrors[0].Start(t.Context()))
	return cluster, cluster.Mirrors[0], archive
}

func TestClientSendsTheSameRequestsAsApt(t *testing.T) {
	if _, err := exec.LookPath("apt-get"); err != nil {
		t.Skip(err)
	}
	_, mirror, archive := startMirror(t, Config{})
	var mutex sync.Mutex
	var requests []string
	mirror.SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		mutex.Lock()
		requests = append(requests, request.RequestURI)
		isFirstPackage := len(requests) == 3
		mutex.Unlock()
		if isFirstPackage { // The gateway does this to start apt's pipeline.
			writer.Header().Set("Location", request.RequestURI+"?pipelined")
			writer.WriteHeader(http.StatusFound)
			return
		}
		next.ServeHTTP(writer, request)
	})
	takeRequests := func() (taken []string) {
		mutex.Lock()
		defer mutex.Unlock()
		taken, requests = requests, nil
		return taken
	}
	node := &Node{Host: mirror.Host, GatewayAddress: mirror.Address}
	root, err := NewStockAptRoot(mirror.Host, t.TempDir(), archive.ExportKeyring(), mirror.URL())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, root.AddContainerSettings())
	const useUncompressed = `Acquire::IndexTargets::deb::Packages::CompressionTypes "uncompressed";`
	testcheck.RequireNoError(t, writeFiles(root.Directory, map[string]string{"etc/apt/apt.conf": useUncompressed}))
	installed := archive.ListPackageIndexes()
	changedFiles := archive.ListChangedFiles(installed, 1, 2)
	testcheck.RequireNoError(t, root.SetInstalled(archive, archive.ListChangedFiles(installed, 0, 1)))
	_, err = root.Refresh(t.Context(), archive)
	testcheck.RequireNoError(t, err)
	_, err = root.RunAptGet(t.Context(), "upgrade")
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, root.VerifyDownloads(archive, changedFiles))
	payload, err := os.ReadFile(filepath.Join(root.Directory, archive.FormatPayloadPath(changedFiles[0].PackageIndex)))
	if !bytes.Equal(payload, archive.GeneratePayload(changedFiles[0])) {
		t.Errorf("dpkg did not install the payload of %v: read error %v", changedFiles[0], err)
	}
	aptRequests := takeRequests()

	client := node.NewClient(archive)
	_, err = client.Refresh(t.Context())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, client.Download(t.Context(), changedFiles, nil))
	if clientRequests := takeRequests(); !slices.Equal(clientRequests, aptRequests) {
		t.Errorf("expected apt's requests\n%v\nactual\n%v", aptRequests, clientRequests)
	}
}

func TestVerifyContentRejectsEveryDifference(t *testing.T) {
	archive := workload.NewArchive(workload.NewArchiveConfig(1, 10, 1e7))
	file := archive.FileAt(workload.CommonPackage, 1)
	content, err := io.ReadAll(archive.OpenContent(file))
	testcheck.RequireNoError(t, err)
	flipped := bytes.Clone(content)
	flipped[len(flipped)-1] ^= 1
	for name, wrongContent := range map[string][]byte{
		"flipped": flipped, "short": content[:len(content)-1], "long": append(bytes.Clone(content), 0),
	} {
		if err := VerifyContent(archive, file, bytes.NewReader(wrongContent)); !errors.Is(err, ErrWrongContent) {
			t.Errorf("%s content: expected error %v, actual %v", name, ErrWrongContent, err)
		}
	}
}

func TestNetworkShapesCountsDelaysAndFiltersTraffic(t *testing.T) {
	_, nftError := exec.LookPath("nft")
	_, nginxError := exec.LookPath("nginx")
	if err := errors.Join(CheckNamespaceSupport(), nftError, nginxError); err != nil {
		t.Skip(err)
	}
	network, err := NewNetwork()
	testcheck.RequireNoError(t, err)
	t.Cleanup(network.Close)
	cluster, mirror, archive := startMirror(t, Config{Network: network, UseNginx: true})
	const rate = 20 * workload.Mbit
	testcheck.RequireNoError(t, mirror.Host.Shape(rate, rate, 100*time.Millisecond))
	testcheck.RequireNoError(t, cluster.Origin.Host.DropInboundConnections(t.Context()))

	files := archive.ListChangedFiles(archive.ListPackageIndexes(), 0, 2)
	size := workload.SumSizes(files)
	client := &Client{Host: cluster.Origin.Host, Address: mirror.Address, Archive: archive}
	start := time.Now()
	testcheck.RequireNoError(t, client.Download(t.Context(), files, nil))
	if actualRate := workload.Rate(float64(size) / time.Since(start).Seconds()); actualRate > rate {
		t.Errorf("expected at most %.0f bytes per second, actual %.0f", rate, actualRate)
	}
	// A frame has at least 54 bytes of Ethernet, IP and TCP headers.
	if counters, err := mirror.Host.ReadCounters(); counters.SentBytes < size*frameSize/(frameSize-54) ||
		counters.ReceivedBytes > size/2 {
		t.Errorf("after sending %d bytes: counters %+v, error %v", size, counters, err)
	}

	const roundTrip = 60 * time.Millisecond
	testcheck.RequireNoError(t, network.AddDelay(roundTrip/2, roundTrip/2))
	mirror.Host.SetDelay(roundTrip / 4)
	start = time.Now()
	testcheck.RequireNoError(t, client.Host.checkListening(t.Context(), mirror.Address))
	if elapsed := time.Since(start); elapsed < roundTrip {
		t.Errorf("expected a handshake of at least %s, actual %s", roundTrip, elapsed)
	}

	requireTimeout := func(cause string) {
		t.Helper()
		httpClient := cluster.Origin.Host.NewHTTPClient()
		httpClient.Timeout = 200 * time.Millisecond
		if _, err := httpClient.Head(mirror.URL()); !os.IsTimeout(err) {
			t.Errorf("request through %s: expected a timeout, actual error %v", cause, err)
		}
	}
	testcheck.RequireNoError(t, network.Router.StartPartition(t.Context(), []*Host{mirror.Host}))
	requireTimeout("a partition")
	testcheck.RequireNoError(t, network.Router.EndPartition(t.Context()))
	trackerHost := cluster.Trackers[0].Host
	testcheck.RequireNoError(t, mirror.Host.DropHolePunches(t.Context(), []*Host{trackerHost}))
	requireTimeout("a firewall that admits only trackers")
	testcheck.RequireNoError(t, trackerHost.checkListening(t.Context(), mirror.Address))
	testcheck.RequireNoError(t, mirror.Host.ApplyFirewall(t.Context(), "flush ruleset"))
	testcheck.RequireNoError(t, mirror.Host.DropInboundConnections(t.Context()))
	requireTimeout("a stateful firewall")
}
