package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/storage/store/storetest"
)

const (
	testGeneration   = 7
	largeSize        = 40*index.MinPieceSize + 5
	testStallTimeout = 2 * time.Second
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a pool, a store and an archive, which it serves as a correct mirror.
type fixture struct {
	t       testing.TB
	pool    *Pool
	store   *store.Store
	files   sync.Map // URL path to content
	lastKey atomic.Uint64
	// network is nil unless the test runs in virtual time.
	network *pipeNetwork
}

func newFixture(t testing.TB, options Options) *fixture {
	blobStore, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, pool: NewPool(options), store: blobStore}
	t.Cleanup(func() {
		f.pool.Close()
		blobStore.Close()
	})
	return f
}

func (f *fixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if content, isFound := f.files.Load(request.URL.Path[1:]); isFound {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content.([]byte)))
	} else {
		http.NotFound(writer, request)
	}
}

// testServer counts the requests that it receives.
type testServer struct {
	url          string
	requestCount atomic.Int64
}

func (f *fixture) startServer(handler http.Handler) *testServer {
	if f.network != nil {
		return f.serveListener(f.network.addListener(), handler)
	}
	return f.startServerAt("127.0.0.1", handler)
}

func (f *fixture) startServerAt(loopbackHost string, handler http.Handler) *testServer {
	listener, err := net.Listen("tcp", loopbackHost+":0")
	if err != nil {
		f.t.Fatal(err)
	}
	return f.serveListener(listener, handler)
}

func (f *fixture) serveListener(listener net.Listener, handler http.Handler) *testServer {
	started := &testServer{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		started.requestCount.Add(1)
		handler.ServeHTTP(writer, request)
	}))
	server.Listener.Close()
	server.Listener = listener
	server.Start()
	f.t.Cleanup(server.Close)
	started.url = server.URL
	return started
}

// startMirrors gives the pool one mirror for each of handlers, and the origin at originURL.
func (f *fixture) startMirrors(originURL string, handlers ...http.Handler) (mirrors []*testServer) {
	var mirrorURLs []string
	for _, handler := range handlers {
		mirror := f.startServer(handler)
		mirrors, mirrorURLs = append(mirrors, mirror), append(mirrorURLs, mirror.url)
	}
	f.pool.SetServers(mirrorURLs, strings.Fields(originURL))
	return mirrors
}

// rankFirst makes the pool prefer one mirror.
func (f *fixture) rankFirst(preferred *testServer) {
	for _, mirror := range f.pool.listServers(Mirrors) {
		f.pool.updateServers(func() { mirror.recordProgress(mirror.configuredURL != preferred.url) })
	}
}

// download is a published blob and its file in the store.
type download struct {
	fixture  *fixture
	blob     storetest.Blob
	location index.Location
	file     *store.File
}

func (f *fixture) publishBlob(size int) download {
	blob := storetest.GenerateBlob(index.BlobKey(f.lastKey.Add(1)), size)
	path := fmt.Sprintf("pool/g++ ~%%3a?#_%d.deb", blob.Key)
	f.files.Store(path, blob.Content)
	f.files.Store(index.FormatObjectPath(blob.SHA256), blob.Content)
	f.files.Store(index.FormatObjectPath(blob.PieceRoot), blob.PieceHashes)
	file, err := f.store.Acquire(blob.Blob)
	if err != nil {
		f.t.Fatal(err)
	}
	return download{f, blob, index.Location{Blob: blob.Blob, Paths: []string{path}, Generation: testGeneration}, file}
}

func (d download) fetchRange(ctx context.Context, source Source, firstPiece, pieceCount int) error {
	return d.fetchRequest(ctx, Request{Source: source, FirstPiece: firstPiece, PieceCount: pieceCount})
}

// fetchRequest calls FetchPieces for the blob of d, and checks the order, count and content of the reported pieces.
func (d download) fetchRequest(ctx context.Context, request Request) error {
	firstPiece, pieceCount := request.FirstPiece, request.PieceCount
	t, expectedIndex := d.fixture.t, firstPiece
	request.Location, request.File = d.location, d.file
	request.OnPiece = func(pieceIndex int) {
		if piece, err := d.file.ReadPiece(pieceIndex, nil); pieceIndex != expectedIndex ||
			!bytes.Equal(piece, d.blob.Piece(pieceIndex)) {
			t.Errorf("expected valid piece %d, actual piece %d with read error %v", expectedIndex, pieceIndex, err)
		}
		expectedIndex++
	}
	err := d.fixture.pool.FetchPieces(ctx, request)
	if err == nil && expectedIndex != firstPiece+pieceCount {
		t.Errorf("expected %d reported pieces, actual %d", pieceCount, expectedIndex-firstPiece)
	}
	return err
}

func (d download) fetchAll(source Source) error {
	return d.fetchRange(d.fixture.t.Context(), source, 0, d.blob.PieceCount())
}

// checkError checks errors.Is(actual, expected), where expected may be nil.
func checkError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("expected error %v, actual %v", expected, actual)
	}
}

func checkCount(t testing.TB, name string, actual, expected int64) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: expected %d, actual %d", name, expected, actual)
	}
}
