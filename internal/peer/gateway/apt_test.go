package gateway

import (
	"context"
	"fmt"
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
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
)

const aptPackageCount = 40

// aptFixture is the machine's real apt in a private root. Its source used a
// mirror and was then switched to the gateway's address by [aptconfig.System.Enable].
type aptFixture struct {
	t                  *testing.T
	workload           *workload.Archive
	root               *testbed.AptRoot
	archive            *fakeArchive
	listener           *net.TCPListener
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
	testcheck.RequireNoError(t, workload.NewWriter(f.workload, directory).WriteGeneration(f.workload.AddGeneration(1)))
	testcheck.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			f.archive.contents[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.mirrorRequestCount.Add(1)
		http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
	}))
	t.Cleanup(mirror.Close)
	// After a refused connection, apt avoids that host name on every port.
	mirrorURL := strings.Replace(mirror.URL, "127.0.0.1", "localhost", 1)

	var err error
	f.root, err = testbed.NewStockAptRoot(testbed.NewLoopbackHost(), t.TempDir(), f.workload.ExportKeyring(), mirrorURL)
	testcheck.RequireNoError(t, err)
	sourceLine := fmt.Appendf(nil, "deb [signed-by=%s/etc/apt/archive.gpg] %s %s %s\n", f.root.Directory, mirrorURL, workload.Suite, workload.Component)
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(f.root.Directory, "etc/apt/sources.list"), sourceLine, 0o644))
	testcheck.RequireNoError(t, f.root.SetInstalled(f.workload, f.workload.ListChangedFiles(f.workload.ListPackageIndexes(), 0, 1)))
	_, err = aptconfig.System{Root: f.root.Directory}.Enable(f.listener.Addr().String(), []string{mirrorURL})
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
	_, err := f.root.RunAptGet(f.t.Context(), "--download-only", "upgrade")
	testcheck.RequireNoError(f.t, err)
	testcheck.RequireNoError(f.t, f.root.VerifyDownloads(f.workload, f.workload.ListChangedFiles(f.workload.ListPackageIndexes(), 1, 2)))
}

func (f *aptFixture) expectMirrorRequestCount(expected int64) {
	f.t.Helper()
	if actual := f.mirrorRequestCount.Load(); actual != expected {
		f.t.Errorf("mirror requests: expected %d, actual %d", expected, actual)
	}
}

func TestAptRevealsItsWholeListBeforeAnyPackageArrives(t *testing.T) {
	f := newAptFixture(t)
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
	serveArchive(t, f.listener, f.archive, Config{})
	f.runUpdate()
	f.runUpgrade()
	f.expectMirrorRequestCount(0)
}

func TestAptUsesTheMirrorWithoutRetriesWhenEveryPackageFails(t *testing.T) {
	for name, failure := range map[string]error{"404": ErrNotFound, "503": errFetchFailed} {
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
	_, err := aptconfig.System{Root: f.root.Directory}.Disable()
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
