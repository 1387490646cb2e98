package gateway

import (
	"context"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
)

const aptPackageCount = 40

// runAptMethodIfRequested makes the test binary act as "pkgswarm apt method SCHEME".
// It fails every other command of apt's scripts, which would otherwise run the tests recursively.
func runAptMethodIfRequested() {
	if len(os.Args) < 3 || os.Args[1] != "apt" {
		return
	}
	if os.Args[2] != "method" {
		os.Exit(1)
	}
	if err := aptmethod.Run(context.Background(), os.Args[3], os.Stdin, os.Stdout); err != nil {
		panic(err)
	}
	os.Exit(0)
}

// aptFixture is the machine's real apt in a private root. Its source is a mirror, and its method asks the gateway.
type aptFixture struct {
	t                  *testing.T
	workload           *workload.Archive
	root               *testbed.AptRoot
	archive            *fakeArchive
	listener           *net.TCPListener
	mirrorDirectory    string
	mirrorRequestCount atomic.Int64
}

func newAptFixture(t *testing.T) *aptFixture {
	t.Helper()
	if _, err := exec.LookPath("apt-get"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	f := &aptFixture{t: t, archive: &fakeArchive{contents: map[string][]byte{}}, listener: listenLoopback(t)}
	f.workload = workload.NewArchive(workload.NewArchiveConfig(1, aptPackageCount, 8<<20))
	directory := t.TempDir()
	f.mirrorDirectory = directory
	testcheck.RequireNoError(t, workload.NewWriter(f.workload, directory).WriteGeneration(f.workload.AddGeneration(1)))
	testcheck.RequireNoError(
		t,
		fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				f.archive.contents[path], err = os.ReadFile(filepath.Join(directory, path))
			}
			return err
		}),
	)
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The method always compares the release file with the mirror's.
		if !strings.HasSuffix(request.URL.Path, "/InRelease") {
			f.mirrorRequestCount.Add(1)
		}
		http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
	}))
	t.Cleanup(mirror.Close)

	var err error
	f.root, err = testbed.NewStockAptRoot(testbed.NewLoopbackHost(), t.TempDir(),
		f.workload.ExportKeyring(), mirror.URL)
	testcheck.RequireNoError(t, err)
	programPath, err := os.Executable()
	testcheck.RequireNoError(t, err)
	settings := aptconfig.Settings{GatewayAddress: f.listener.Addr().String(), ArchiveURLs: []string{mirror.URL}}
	_, err = aptconfig.System{Root: f.root.Directory}.Enable(programPath, settings)
	testcheck.RequireNoError(t, err)
	return f
}

func (f *aptFixture) runUpdate() {
	f.t.Helper()
	_, err := f.root.Refresh(f.t.Context(), f.workload)
	testcheck.RequireNoError(f.t, err)
}

// runUpgrade downloads and verifies every package.
func (f *aptFixture) runUpgrade() {
	f.t.Helper()
	installed := f.workload.ListChangedFiles(f.workload.ListPackageIndexes(), 0, 1)
	testcheck.RequireNoError(f.t, f.root.SetInstalled(f.workload, installed))
	_, err := f.root.RunAptGet(f.t.Context(), "--download-only", "upgrade")
	testcheck.RequireNoError(f.t, err)
	testcheck.RequireNoError(
		f.t,
		f.root.VerifyDownloads(f.workload, f.workload.ListChangedFiles(f.workload.ListPackageIndexes(), 1, 2)),
	)
}

func (f *aptFixture) expectMirrorRequestCount(expected int64) {
	f.t.Helper()
	if actual := f.mirrorRequestCount.Load(); actual != expected {
		f.t.Errorf("mirror requests: expected %d, actual %d", expected, actual)
	}
}

func TestAptRevealsItsWholeListBeforeAnyPackageArrives(t *testing.T) {
	newAptFixture(t).expectWholeListFirst()
}

func TestAptOfAContainerRevealsItsWholeListBeforeAnyPackageArrives(t *testing.T) {
	f := newAptFixture(t)
	_, err := aptconfig.System{Root: f.root.Directory}.Disable("/usr/bin/pkgswarm")
	testcheck.RequireNoError(t, err)
	gatewayURL := "http://" + f.listener.Addr().String()
	_, err = testbed.NewStockAptRoot(f.root.Host, f.root.Directory, f.workload.ExportKeyring(), gatewayURL)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, f.root.AddContainerSettings())
	f.expectWholeListFirst()
}

func (f *aptFixture) expectWholeListFirst() {
	var openedPaths sync.Map
	var packageCount atomic.Int64
	allOpened := make(chan struct{})
	f.archive.onOpen = func(ctx context.Context, path string) error {
		if !strings.HasSuffix(path, ".deb") {
			return nil
		}
		if _, isRepeated := openedPaths.LoadOrStore(path, true); !isRepeated && packageCount.Add(1) == aptPackageCount {
			close(allOpened)
		}
		return waitForSignal(ctx, allOpened)
	}
	serveArchive(f.t, f.listener, f.archive, Config{})
	f.runUpdate()
	f.runUpgrade()
	f.expectMirrorRequestCount(0)
}

func TestAptUsesTheMirrorWithoutRetriesWhenEveryPackageFails(t *testing.T) {
	for name, failure := range map[string]error{"404": ErrNotFound, "503": errFetchFailed, "504": ErrNoMirror} {
		t.Run(name, func(t *testing.T) {
			f := newAptFixture(t)
			var failureCount atomic.Int64
			f.archive.onRead = func(_ context.Context, path string, _ int64) error {
				if !strings.HasSuffix(path, ".deb") {
					return nil
				}
				failureCount.Add(1)
				return failure
			}
			serveArchive(t, f.listener, f.archive, Config{})
			f.runUpdate()
			f.runUpgrade()
			f.expectMirrorRequestCount(aptPackageCount)
			if actual := failureCount.Load(); actual != aptPackageCount {
				t.Errorf("failed gateway requests: expected %d, actual %d", aptPackageCount, actual)
			}
		})
	}
}

func TestAptWaitsForOtherPeersIfNoMirrorHasThePackages(t *testing.T) {
	f := newAptFixture(t)
	testcheck.RequireNoError(t, os.RemoveAll(filepath.Join(f.mirrorDirectory, "pool")))
	var refusedPaths sync.Map
	f.archive.onOpen = func(_ context.Context, path string) error {
		if _, isRepeated := refusedPaths.LoadOrStore(path, true); !isRepeated && strings.HasSuffix(path, ".deb") {
			return ErrNoMirror
		}
		return nil
	}
	serveArchive(t, f.listener, f.archive, Config{})
	f.runUpdate()
	f.runUpgrade()
	f.expectMirrorRequestCount(aptPackageCount)
}

func TestAptUsesTheMirrorWhenTheGatewaySendsWrongBytes(t *testing.T) {
	f := newAptFixture(t)
	for path, content := range f.archive.contents {
		if strings.HasSuffix(path, ".deb") {
			content[len(content)-1] ^= 1
		}
	}
	serveArchive(t, f.listener, f.archive, Config{})
	f.runUpdate()
	f.runUpgrade()
}

func TestAptUsesTheMirrorWhenTheGatewayIsStopped(t *testing.T) {
	f := newAptFixture(t)
	f.listener.Close()
	f.runUpdate()
	f.runUpgrade()
}

func TestAptResumesAfterARestartBehindAnOpenSocket(t *testing.T) {
	f := newAptFixture(t)
	socket, err := f.listener.File()
	testcheck.RequireNoError(t, err)
	secondListener, err := net.FileListener(socket)
	testcheck.RequireNoError(t, err)
	socket.Close()

	interrupted := make(chan struct{})
	interrupt := sync.OnceFunc(func() { close(interrupted) })
	f.archive.onRead = func(ctx context.Context, path string, offset int64) error {
		if !strings.HasSuffix(path, ".deb") || offset < 50_000 {
			return nil
		}
		interrupt()
		return waitForSignal(ctx, nil)
	}
	stopFirstGateway := serveArchive(t, f.listener, f.archive, Config{})
	var restarter sync.WaitGroup
	f.runUpdate()
	restarter.Go(func() {
		<-interrupted
		stopFirstGateway()
		serveArchive(t, secondListener, &fakeArchive{contents: f.archive.contents}, Config{})
	})
	f.runUpgrade()
	restarter.Wait()
	f.expectMirrorRequestCount(0)
}

func TestAptUpgradesWithoutAnUpdateAfterDisable(t *testing.T) {
	f := newAptFixture(t)
	serveArchive(t, f.listener, f.archive, Config{})
	f.runUpdate()
	_, err := aptconfig.System{Root: f.root.Directory}.Disable("/usr/bin/pkgswarm")
	testcheck.RequireNoError(t, err)
	f.runUpgrade()
	f.expectMirrorRequestCount(aptPackageCount)
}

func TestAptWaitsBeyondTheStallTimeoutOnlyWhileAnIndexPatchArrives(t *testing.T) {
	for name, test := range map[string]struct {
		piecesPerRequest int64
		usesMirror       bool
	}{"arriving": {1, false}, "stalled": {0, true}} {
		t.Run(name, func(t *testing.T) {
			const slowRequestCount = 2
			f := newAptFixture(t)
			var readCount atomic.Int64
			f.archive.onRead = func(ctx context.Context, path string, _ int64) error {
				if !strings.Contains(path, "/by-hash/") || readCount.Add(1) > slowRequestCount {
					return nil
				}
				f.archive.inputPieceCount.Add(test.piecesPerRequest)
				return waitForSignal(ctx, nil)
			}
			serveArchive(t, f.listener, f.archive, Config{StallTimeout: 2 * time.Second})
			f.runUpdate()
			if requestCount := f.mirrorRequestCount.Load(); (requestCount > 0) != test.usesMirror {
				t.Errorf("use of the mirror: expected %t, actual %d requests", test.usesMirror, requestCount)
			}
		})
	}
}
