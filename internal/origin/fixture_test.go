package origin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"go.uber.org/goleak"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/tracker"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != mirrormetadata.WriterCommandName {
		goleak.VerifyTestMain(m)
	} else if err := mirrormetadata.ServeWrites(context.Background()); err != nil {
		panic(err)
	}
}

func requireErrorText(t testing.TB, err error, expectedParts ...string) {
	t.Helper()
	for _, part := range expectedParts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Fatalf("expected an error containing %q, actual %v", part, err)
		}
	}
}

// childMutex is held for reading while a child process runs.
var childMutex sync.RWMutex

func runScript(t testing.TB, directory, script string) {
	t.Helper()
	childMutex.RLock()
	defer childMutex.RUnlock()
	command := exec.CommandContext(context.WithoutCancel(t.Context()), "sh", "-ec", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("script %q: %v: %s", script, err, output)
	}
}

// allocateAddress uses a random loopback host, so that no other process takes the port before a daemon does.
func allocateAddress(t testing.TB) string {
	// No child may inherit the listener.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp",
		fmt.Sprintf("127.77.%d.%d:0", rand.N(256), 1+rand.N(254)))
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startDaemon runs a role until the result is called or the test ends.
func startDaemon(t testing.TB, run func(context.Context, *slog.Logger) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		result <- run(ctx, slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})))
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("daemon failed: %v", err)
		}
		// A child that a parallel test is starting holds the daemon's descriptors until the end of its exec.
		childMutex.Lock()
		defer childMutex.Unlock()
		// A daemon's own child, gpgv, may be starting too.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	})
	t.Cleanup(stop)
	return stop
}

// testSwarm is an origin, three trackers and a mirror that serves mirrorDirectory.
type testSwarm struct {
	*testOrigin
	archiveDirectory, mirrorDirectory, trackersDirectory string
	stopTrackers                                         []func()
}

type testOrigin struct {
	testing.TB
	swarm  *index.Swarm
	config Config
	stop   func()
}

func startSwarm(t testing.TB) *testSwarm {
	s := &testSwarm{archiveDirectory: t.TempDir(), mirrorDirectory: t.TempDir(), trackersDirectory: t.TempDir()}
	s.testOrigin = &testOrigin{
		TB: t, config: Config{StateDirectory: t.TempDir(), Listen: allocateAddress(t), RetainedGenerations: 3},
	}
	mirror := httptest.NewServer(http.FileServer(http.Dir(s.mirrorDirectory)))
	t.Cleanup(mirror.Close)
	config := InitConfig{
		StateDirectory: s.config.StateDirectory, Name: "test", OriginURL: "http://" + s.config.Listen,
		Trackers: []string{allocateAddress(t), allocateAddress(t), allocateAddress(t)}, Mirrors: []string{mirror.URL},
	}
	var err error
	s.swarm, err = Init(config)
	testcheck.RequireNoError(t, err)
	var trackerDirectories []string
	for trackerIndex, address := range config.Trackers {
		trackerDirectories = append(trackerDirectories,
			s.startTracker(address, FormatTrackerKeyPath(config.StateDirectory, trackerIndex)))
	}
	s.startOrigin()
	for _, directory := range trackerDirectories {
		s.waitUntilVoting(directory)
	}
	return s
}

func (s *testSwarm) startTracker(address, keyPath string) (stateDirectory string) {
	config := tracker.Config{
		StateDirectory: filepath.Join(s.trackersDirectory, address),
		SwarmPath:      filepath.Join(s.config.StateDirectory, SwarmFileName), KeyPath: keyPath, Listen: address,
	}
	s.stopTrackers = append(s.stopTrackers, startDaemon(s, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger = logger
		return tracker.Run(ctx, config)
	}))
	return config.StateDirectory
}

func (s *testSwarm) waitUntilVoting(stateDirectory string) {
	testcheck.WaitUntil(s, "the tracker votes", func() bool {
		status, err := control.Call[tracker.Status](s.Context(), stateDirectory, control.StatusMethod,
			control.Empty{}, nil)
		return err == nil && status.Voting && !status.CatchingUp
	})
}

func (o *testOrigin) startOrigin() {
	config := o.config
	o.stop = startDaemon(o, func(ctx context.Context, logger *slog.Logger) error {
		config.Logger = logger
		return Run(ctx, config)
	})
	o.waitForStatus("the origin answers", func(Status) bool { return true })
}

// copyOrigin returns a stopped origin at a new address, with a copy of the files that the shell words in names select.
func (o *testOrigin) copyOrigin(names string) *testOrigin {
	duplicate := &testOrigin{
		TB: o.TB, swarm: o.swarm, config: Config{StateDirectory: o.TempDir(), Listen: allocateAddress(o)},
	}
	runScript(o, o.config.StateDirectory, "cp -a "+names+" "+duplicate.config.StateDirectory)
	return duplicate
}

func (o *testOrigin) waitForStatus(description string, isSatisfied func(Status) bool) (status Status) {
	o.Helper()
	testcheck.WaitUntil(o, description, func() bool {
		var err error
		status, err = control.Call[Status](o.Context(), o.config.StateDirectory, control.StatusMethod,
			control.Empty{}, nil)
		return err == nil && isSatisfied(status)
	})
	return status
}

func (o *testOrigin) requestPublish(request PublishRequest) (PublishResult, error) {
	return control.Call[PublishResult](o.Context(), o.config.StateDirectory, PublishMethod, request, nil)
}

func (o *testOrigin) publishDirectory(directory string) PublishResult {
	o.Helper()
	result, err := o.requestPublish(PublishRequest{ArchiveDirectory: directory})
	testcheck.RequireNoError(o, err)
	return result
}

func (o *testOrigin) changeRoster(change RosterChange) (RosterResult, error) {
	return control.Call[RosterResult](o.Context(), o.config.StateDirectory, RosterMethod, change, nil)
}

// generateContent returns three pieces of bytes that depend only on seed.
func generateContent(seed string) []byte {
	content := make([]byte, 2*index.MinPieceSize+100)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(seed))).Read(content)
	return content
}

// publishFiles replaces the archive's files. seeds maps each name to the seed of its content.
func (s *testSwarm) publishFiles(seeds map[string]string) PublishResult {
	s.Helper()
	runScript(s, s.archiveDirectory, "rm -rf ./*")
	for name, seed := range seeds {
		testcheck.RequireNoError(s, os.WriteFile(filepath.Join(s.archiveDirectory, name), generateContent(seed), 0o600))
	}
	return s.publishDirectory(s.archiveDirectory)
}

// fetchPath requests a path from the origin. headers alternates names and values.
func (o *testOrigin) fetchPath(path string, headers ...string) (statusCode int, body []byte) {
	request, err := http.NewRequestWithContext(o.Context(), http.MethodGet, "http://"+o.config.Listen+"/"+path, nil)
	testcheck.RequireNoError(o, err)
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	testcheck.RequireNoError(o, err)
	defer response.Body.Close()
	body, _ = io.ReadAll(response.Body)
	return response.StatusCode, body
}

func (o *testOrigin) isServing(path, seed string) bool {
	_, body := o.fetchPath(path)
	return bytes.Equal(body, generateContent(seed))
}

func (s *testSwarm) readExportedState() *index.SignedState {
	encoded, err := os.ReadFile(filepath.Join(s.archiveDirectory, index.StatePath))
	testcheck.RequireNoError(s, err)
	state, err := s.swarm.VerifyState(encoded)
	testcheck.RequireNoError(s, err)
	return state
}

// readExportedEntries loads the index as a peer that reaches only a mirror would.
func (s *testSwarm) readExportedEntries() map[string]index.Entry {
	loaded, err := catalog.Open(filepath.Join(s.TempDir(), catalogFileName))
	testcheck.RequireNoError(s, err)
	defer loaded.Close()
	incoming, err := loaded.CatchUp(s.Context(), s.readExportedState().Head.Head, nil,
		func(_ context.Context, object index.Location) (io.ReadCloser, error) {
			return os.Open(filepath.Join(s.archiveDirectory, object.Paths[0]))
		})
	testcheck.RequireNoError(s, err)
	defer incoming.Abort()
	entries := map[string]index.Entry{}
	for entry, err := range incoming.Entries("") {
		testcheck.RequireNoError(s, err)
		entries[entry.Path] = entry
	}
	return entries
}
