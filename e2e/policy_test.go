package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

func TestWithdrawalReachesHeldAndReturningPeers(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	exportDirectory := filepath.Join(s.Config.Directory, "export")
	replica := s.startPeer("--prefetch", "all", "--export-directory", exportDirectory)
	held, returning := s.startPeer(), s.startPeer()
	peers, file := []*testbed.Node{replica, held, returning}, s.commonFile(1)
	for _, peer := range peers {
		s.downloadFiles(peer, file)
	}
	path := s.archive.FormatPath(file)
	hash := s.listFiles(held)[path].SHA256
	s.runCommand(held, "hold")
	returning.Kill()

	s.runCommand(s.Origin, "withdraw", hash)
	s.requireNoError(returning.Start(s.ctx))
	for _, peer := range peers {
		s.waitUntil(peer.Name+" deletes the file", func() bool { return len(s.findStoredFiles(peer, hash)) == 0 })
		s.requireStatusCode(peer, path, http.StatusNotFound)
	}
	s.waitUntil("the export loses the file", func() bool {
		_, err := os.Stat(filepath.Join(exportDirectory, path))
		return os.IsNotExist(err)
	})

	// The stale mirror, now the only source, still has the file and the earlier roster.
	s.killOriginAndTrackers()
	s.requireNoError(held.Restart(s.ctx))
	s.requireStatusCode(held, path, http.StatusNotFound)
}

func TestContentIsPublishedAgainAfterItsWithdrawalHasExpired(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("content")))
	s.runCommand(s.Origin, "withdraw", hash)
	s.publishTree(map[string]string{"other": "x"})
	exportDirectory := filepath.Join(s.Config.Directory, "export")
	replica := s.startPeer("--prefetch", "all", "--export-directory", exportDirectory)
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))

	s.runCommand(s.Origin, "withdraw", "--expire", hash)
	s.publishTree(map[string]string{"other": "x", "file": "content"})
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	requireEqual(t, "exported file", "content", s.readFile(exportDirectory, "file"))
}

func TestSharingOffDownloadsFromPeersAndUploadsNothing(t *testing.T) { checkSharingOff(t, false) }

func TestSharingOffNeedsNoServerForFilesThatPeersHave(t *testing.T) { checkSharingOff(t, true) }

func checkSharingOff(t *testing.T, stopsServers bool) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1, HasBusyMirrors: true})
	s.publishGeneration()
	private, sharing := s.startPeer("--sharing", "off"), s.startPeer("--max-upload-rate", "20MB/s")
	files := s.listChangedFiles(0)
	s.downloadFiles(private, files[:packageCount/2]...)
	s.downloadFiles(sharing, files...)
	expected := workload.SumSizes(files[packageCount/2:])
	if stopsServers {
		s.stopOriginAndMirrors()
	} else {
		expected /= 2
	}
	s.downloadFiles(private, files...)
	status := s.fetchStatus(private)
	requireEqual(t, "bytes_uploaded", 0, status.BytesUploaded)
	if status.BytesFromPeers < expected {
		t.Errorf("bytes_from_peers: expected at least %d, actual %d", expected, status.BytesFromPeers)
	}
}

func TestPeerRefusesUnsafeConfigurations(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	running, stopped := s.startPeer(), s.startPeer()
	s.requireNoError(stopped.Stop())
	otherOrigin, occupied := filepath.Join(t.TempDir(), "origin"), t.TempDir()
	s.requireNoError(testbed.NewCommand(s.ctx, binaryPath, "init", "--state-directory", otherOrigin, "--name", "other",
		"--origin", "http://"+s.Origin.Address, "--tracker", s.Trackers[0].Address).Run())
	s.writeFile(filepath.Join(occupied, "user-data"), "keep")

	for expectedError, flags := range map[string][]string{
		"in use by another process": {"--state-directory", running.StateDirectory},
		"belongs to another swarm": {
			"--state-directory", stopped.StateDirectory, "--swarm", filepath.Join(otherOrigin, "swarm.toml"),
		},
		`requires prefetch "all"`: {"--export-directory", occupied},
		"it contains user-data":   {"--export-directory", occupied, "--prefetch", "all"},
	} {
		peer, err := s.AddPeer(flags...)
		s.requireNoError(err)
		s.requireNoError(peer.Launch())
		s.waitUntil("the peer exits", func() bool { return peer.CheckNotCrashed() != nil })
		peer.Kill()
		s.requireSubstring(s.readFile(peer.LogPath), expectedError)
	}
	requireEqual(t, "content of the user's file", "keep", s.readFile(occupied, "user-data"))
}

func TestMaxUploadRateSlowsTheOnlySource(t *testing.T) {
	const bytesPerSecond = 1e6
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	limited, downloader, files := s.startPeer("--max-upload-rate", "1MB/s"), s.startPeer(), s.listChangedFiles(0)
	s.runCommand(limited, "import", s.ArchiveDirectory)
	s.requireIndexes(downloader, 1)
	s.stopOriginAndMirrors()
	startTime := time.Now()
	s.downloadFiles(downloader, files...)
	// The limit permits a burst of up to one second.
	expected, actual := float64(workload.SumSizes(files))/bytesPerSecond-1, time.Since(startTime).Seconds()
	if actual < expected {
		t.Errorf("download time: expected at least %.1f s, actual %.1f s", expected, actual)
	}
}

func TestReturningPeerAppliesAWithdrawalBeforeItUploads(t *testing.T) {
	t.Parallel()
	// A pause of 10 s counts as a suspension, after which the neighbor asks the mirror for the state.
	for _, extraPause := range []time.Duration{0, 11 * time.Second} {
		t.Run(extraPause.String(), func(t *testing.T) { checkReturningPeerAppliesWithdrawal(t, extraPause) })
	}
}

func checkReturningPeerAppliesWithdrawal(t *testing.T, extraPause time.Duration) {
	config := newNamespaceConfig(t)
	config.PeerFlags = append(config.PeerFlags, "--poll-interval", "1h")
	s := startSwarm(t, config)
	const sharedPath, withdrawnPath = "pool/shared_1_all.deb", "pool/malicious_1_all.deb"
	s.publishTree(map[string]string{sharedPath: "shared", withdrawnPath: "malicious"})
	unaware, returning := s.startPeerOnNewHost(s.Router.AddHost), s.startPeerOnNewHost(s.Router.AddHost)
	s.runCommand(unaware, "get", sharedPath)
	s.runCommand(returning, "get", sharedPath, withdrawnPath)
	hash := s.listFiles(returning)[withdrawnPath].SHA256
	s.requireNoError(returning.Stop())

	// Only the mirror learns the withdrawal. It answers later than the unaware neighbor, which asks for the file
	// and can learn the withdrawal only from the returning peer.
	s.killOriginAndTrackers()
	unaware.Pause()
	s.startOriginAndTrackers()
	s.runCommand(s.Origin, "withdraw", hash)
	s.publishTree(map[string]string{sharedPath: "shared"})
	s.killOriginAndTrackers()
	s.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/state") {
			if strings.HasPrefix(request.RemoteAddr, unaware.Host.Address.String()+":") {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			time.Sleep(2 * time.Second)
		}
		next.ServeHTTP(writer, request)
	})
	time.Sleep(extraPause)
	unaware.Resume()
	s.requireNoError(returning.Launch())
	s.requireStatusCode(unaware, withdrawnPath, http.StatusNotFound)
	requireEqual(t, "copies on the returning peer", 0, len(s.findStoredFiles(returning, hash)))
	requireEqual(t, "copies on the neighbor", 0, len(s.findStoredFiles(unaware, hash)))
}
