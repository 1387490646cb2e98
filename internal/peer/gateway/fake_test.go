package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

func TestMain(m *testing.M) {
	runAptMethodIfRequested()
	goleak.VerifyTestMain(m)
}

const testTimeout = 60 * time.Second

var (
	testModTime    = time.Date(2026, 5, 1, 12, 0, 0, 0, time.UTC)
	errFetchFailed = errors.New("fetch failed")
)

// fakeArchive serves contents from memory. Its hooks are optional, and delay or fail an operation.
type fakeArchive struct {
	contents       map[string][]byte
	onOpen         func(ctx context.Context, path string) error
	onRead         func(ctx context.Context, path string, offset int64) error
	onWaitComplete func(ctx context.Context) error

	openFileCount   atomic.Int64
	inputPieceCount atomic.Int64
	// plainSize is that of the apt method's last request.
	plainSize atomic.Int64
}

func (a *fakeArchive) Open(ctx context.Context, path string) (File, error) {
	if a.onOpen != nil {
		if err := a.onOpen(ctx, path); err != nil {
			return nil, err
		}
	}
	content, ok := a.contents[path]
	if !ok {
		return nil, ErrNotFound
	}
	a.openFileCount.Add(1)
	return &fakeFile{archive: a, path: path, content: content}, nil
}

type fakeFile struct {
	archive *fakeArchive
	path    string
	content []byte
}

func (f *fakeFile) Size() int64 { return int64(len(f.content)) }

func (f *fakeFile) ModTime() time.Time { return testModTime }

func (f *fakeFile) CountInputPieces() int { return int(f.archive.inputPieceCount.Load()) }

func (f *fakeFile) Close() { f.archive.openFileCount.Add(-1) }

func (f *fakeFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if f.archive.onRead != nil {
		if err := f.archive.onRead(ctx, f.path, offset); err != nil {
			return 0, err
		}
	}
	return copy(buffer[:index.MinPieceSize-offset%index.MinPieceSize], f.content[offset:]), nil
}

func (f *fakeFile) WaitComplete(ctx context.Context) error {
	if f.archive.onWaitComplete != nil {
		return f.archive.onWaitComplete(ctx)
	}
	return nil
}

// startGateway serves archive on a new loopback port, and returns its address.
func startGateway(t *testing.T, archive *fakeArchive, config Config) string {
	t.Helper()
	listener := listenLoopback(t)
	serveArchive(t, listener, archive, config)
	return listener.Addr().String()
}

// serveArchive runs a gateway until stop is called or the test ends, and then checks that it closed every file.
func serveArchive(t *testing.T, listener net.Listener, archive *fakeArchive, config Config) (stop func()) {
	config.Archive, config.Logger = archive, slog.New(slog.DiscardHandler)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- Serve(ctx, listener, config) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			t.Errorf("Serve: %v", err)
		}
		if count := archive.openFileCount.Load(); count != 0 {
			t.Errorf("open files after Serve: expected 0, actual %d", count)
		}
	})
	t.Cleanup(stop)
	return stop
}

func listenLoopback(t *testing.T) *net.TCPListener {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// waitForSignal blocks until signal is closed or ctx is canceled. A nil signal never closes.
func waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (*fakeArchive) Generation() uint64 { return 1 }

func (a *fakeArchive) OpenForApt(ctx context.Context, request aptprotocol.Request) (File, error) {
	a.plainSize.Store(request.Plain.Size)
	return a.Open(ctx, request.Path)
}
