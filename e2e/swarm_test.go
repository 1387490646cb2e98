package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	packageCount     = 40
	conditionTimeout = time.Minute
)

var binaryPath string

var isHostIdle = flag.Bool("idle-host", false, "also enforce the limits that starved daemons exceed")

var usesRaceDaemons = flag.Bool("race-daemons", false, "build the daemons with the race detector even without -race")

func TestMain(m *testing.M) {
	givenBinary := flag.String("binary", "", "absolute path of the pkgswarm to test; by default this tree is built")
	flag.Parse()
	directory, err := os.MkdirTemp("", "pkgswarm-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	if *givenBinary != "" {
		// Tests keep shared files beside the binary.
		binaryPath = filepath.Join(directory, "pkgswarm")
		err = testbed.NewCommand(context.Background(), "cp", *givenBinary, binaryPath).Run()
	} else {
		// The daemons run under the race detector whenever the tests do.
		buildInfo, _ := debug.ReadBuildInfo()
		usesRaceDetector := *usesRaceDaemons ||
			slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
		binaryPath, err = testbed.BuildBinary(context.Background(), directory, fmt.Sprint("-race=", usesRaceDetector))
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// swarm is a running cluster with a generated archive. Its methods fail the test on an error.
type swarm struct {
	*testbed.Cluster
	t         *testing.T
	ctx       context.Context
	archive   *workload.Archive
	publisher *testbed.Publisher
	// generation is the last generation that publishGeneration published.
	generation int
}

// startSwarm starts the servers of config, after passing the stopped cluster to each of adjustments. Nothing is
// published yet.
func startSwarm(t *testing.T, config testbed.Config, adjustments ...func(*testbed.Cluster) error) *swarm {
	t.Helper()
	t.Parallel()
	config.Binary, config.Directory = binaryPath, t.TempDir()
	archiveConfig := workload.NewArchiveConfig(1, packageCount, 4e6)
	archiveConfig.Content = workload.InstallableContent
	s := &swarm{t: t, ctx: t.Context(), archive: workload.NewArchive(archiveConfig)}
	var err error
	s.Cluster, err = testbed.NewCluster(config)
	s.requireNoError(err)
	t.Cleanup(s.stopNodes)
	for _, adjust := range adjustments {
		s.requireNoError(adjust(s.Cluster))
	}
	s.requireNoError(s.InitializeSwarm(s.ctx))
	s.requireNoError(s.StartServers(s.ctx))
	s.publisher = s.NewPublisher(s.archive)
	return s
}

// stopNodes fails the test unless every running daemon exits cleanly, and no log reports a data race.
func (s *swarm) stopNodes() {
	defer s.Close()
	_ = parallel.ForEachLimited(context.Background(), parallel.Unlimited, s.Nodes(),
		func(_ context.Context, _ int, node *testbed.Node) error {
			if err := node.Stop(); err != nil {
				s.t.Errorf("stop %s: %v", node.Name, err)
			}
			// A killed daemon has no exit code that shows a race. A node that never started has no log.
			log, _ := os.ReadFile(node.LogPath)
			if _, report, hasRace := strings.Cut(string(log), "WARNING: DATA RACE"); hasRace {
				s.t.Errorf("data race in %s:%.8000s", node.Name, report)
			}
			if s.t.Failed() {
				s.t.Logf("log of %s:\n%s", node.Name, testbed.ReadLogTail(node.LogPath))
			}
			return nil
		})
}

func (s *swarm) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func requireEqual[Value comparable](t *testing.T, name string, expected, actual Value) {
	t.Helper()
	if expected != actual {
		t.Fatalf("%s: expected %.200v, actual %.200v", name, fmt.Sprint(expected), fmt.Sprint(actual))
	}
}

func (s *swarm) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	s.requireNoError(testbed.WaitUntil(s.ctx, conditionTimeout, func(context.Context) error {
		if condition() {
			return nil
		}
		return fmt.Errorf("expected that %s", description)
	}))
}

// writeGeneration writes the archive's next generation, which replaces a tenth of the packages and the common one.
func (s *swarm) writeGeneration() {
	s.t.Helper()
	s.generation++
	if s.generation > 1 {
		s.archive.AddGeneration(0.1, workload.CommonPackage)
	}
	s.requireNoError(s.publisher.WriteGeneration(s.generation))
}

// publishGeneration publishes the archive's next generation and synchronizes the mirrors.
func (s *swarm) publishGeneration() {
	s.t.Helper()
	s.writeGeneration()
	s.publishDirectory()
}

func (s *swarm) publishDirectory() {
	s.t.Helper()
	_, err := s.Publish(s.ctx)
	s.requireNoError(err)
	s.requireNoError(s.SyncMirrors(s.ctx))
}

// publishTree publishes exactly contents, keyed by path, as a plain tree.
func (s *swarm) publishTree(contents map[string]string) {
	s.t.Helper()
	// An origin that has just started may be rewriting the metadata directory.
	s.waitUntil("the archive is removed", func() bool { return os.RemoveAll(s.ArchiveDirectory) == nil })
	for path, content := range contents {
		s.writeFile(filepath.Join(s.ArchiveDirectory, path), content)
	}
	s.publishDirectory()
}

func (s *swarm) writeFile(path, content string) {
	s.t.Helper()
	s.requireNoError(os.MkdirAll(filepath.Dir(path), 0o755))
	s.requireNoError(os.WriteFile(path, []byte(content), 0o644))
}

func (s *swarm) readFile(pathElements ...string) string {
	s.t.Helper()
	content, err := os.ReadFile(filepath.Join(pathElements...))
	s.requireNoError(err)
	return string(content)
}

func (s *swarm) startPeer(flags ...string) *testbed.Node {
	s.t.Helper()
	peers, err := s.StartPeers(s.ctx, 1, flags...)
	s.requireNoError(err)
	return peers[0]
}

func (s *swarm) stopOriginAndMirrors() {
	s.t.Helper()
	s.requireNoError(s.Origin.Stop())
	for _, mirror := range s.Mirrors {
		mirror.Stop()
	}
}

func (s *swarm) startOriginAndTrackers() {
	s.t.Helper()
	s.requireNoError(testbed.StartNodes(s.ctx, append([]*testbed.Node{s.Origin}, s.Trackers...)))
}

func (s *swarm) killOriginAndTrackers() {
	s.Origin.Kill()
	for _, tracker := range s.Trackers {
		tracker.Kill()
	}
}

func (s *swarm) runCommand(node *testbed.Node, arguments ...string) string {
	s.t.Helper()
	output, err := node.RunCommand(s.ctx, arguments...)
	s.requireNoError(err)
	return string(output)
}

func (s *swarm) fetchStatus(node *testbed.Node) testbed.Status {
	s.t.Helper()
	status, err := node.FetchStatus(s.ctx)
	s.requireNoError(err)
	return status
}

func (s *swarm) countReceivedBytes(node *testbed.Node) int64 {
	s.t.Helper()
	status := s.fetchStatus(node)
	return status.BytesFromPeers + status.BytesFromMirrors + status.BytesFromOrigin
}

// listFiles returns the peer's current generation by path.
func (s *swarm) listFiles(node *testbed.Node) map[string]testbed.ListedFile {
	s.t.Helper()
	files, err := node.ListFiles(s.ctx)
	s.requireNoError(err)
	filesByPath := map[string]testbed.ListedFile{}
	for _, file := range files {
		filesByPath[file.Path] = file
	}
	return filesByPath
}

// requestPath returns the status code and the body of path on the HTTP server at address.
func (s *swarm) requestPath(address, path string) (int, string) {
	s.t.Helper()
	return s.requestPathFromHost(s.Router, address, path)
}

func (s *swarm) requestPathFromHost(host *testbed.Host, address, path string) (int, string) {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, "http://"+address+"/"+path, nil)
	s.requireNoError(err)
	response, err := host.NewHTTPClient().Do(request)
	s.requireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	s.requireNoError(err)
	return response.StatusCode, string(body)
}

func (s *swarm) requireStatusCode(peer *testbed.Node, path string, expected int) {
	s.t.Helper()
	actual, _ := s.requestPathFromHost(peer.Host, peer.GatewayAddress, path)
	requireEqual(s.t, "status code of "+path+" on "+peer.Name, expected, actual)
}

func (s *swarm) requireContent(peer *testbed.Node, path, expected string) {
	s.t.Helper()
	statusCode, actual := s.requestPath(peer.GatewayAddress, path)
	requireEqual(s.t, "status code of "+path+" on "+peer.Name, http.StatusOK, statusCode)
	requireEqual(s.t, "content of "+path+" on "+peer.Name, expected, actual)
}

func (s *swarm) requireSubstring(text, expected string) {
	s.t.Helper()
	if !strings.Contains(text, expected) {
		s.t.Fatalf("expected %q in:\n%s", expected, text)
	}
}

// commonFile returns the package that every generation replaces.
func (s *swarm) commonFile(generation int) workload.File {
	return s.archive.FileAt(workload.CommonPackage, generation)
}

// listChangedFiles returns the files that an upgrade of every package from fromGeneration to the last one downloads.
func (s *swarm) listChangedFiles(fromGeneration int) []workload.File {
	return s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), fromGeneration, s.generation)
}

// downloadFiles verifies files through the peer's gateway.
func (s *swarm) downloadFiles(peer *testbed.Node, files ...workload.File) {
	s.t.Helper()
	s.requireNoError(peer.NewClient(s.archive).Download(s.ctx, files, nil))
}

// requireIndexes verifies that the peer's gateway serves the apt indexes of the expected generation.
func (s *swarm) requireIndexes(peer *testbed.Node, expected int) {
	s.t.Helper()
	actual, err := peer.NewClient(s.archive).Refresh(s.ctx)
	s.requireNoError(err)
	requireEqual(s.t, "generation of the indexes on "+peer.Name, expected, actual)
}

// findStoredFiles returns the paths in the peer's store that are named after a SHA-256 hash.
func (s *swarm) findStoredFiles(peer *testbed.Node, hexHash string) []string {
	s.t.Helper()
	paths, err := filepath.Glob(filepath.Join(peer.StateDirectory, "store", "*", hexHash))
	s.requireNoError(err)
	return paths
}
