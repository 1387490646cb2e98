package exchange

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/mirror"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNode is a running exchange whose tracker never replies.
type testNode struct {
	*Exchange
	identity *transport.Identity
	url      string
	// completedKeys holds the keys that the node has announced as complete.
	completedKeys *sync.Map
	// diskLock blocks every mutation of the store while it is locked.
	diskLock *sync.RWMutex
	// beforeMutation, if set, can delay or fail a mutation of the store.
	beforeMutation *atomic.Pointer[func(kind store.Operation, path string) error]
}

func startNode(t *testing.T, isOrigin bool, originURL string, blobs ...storetest.Blob) *testNode {
	t.Helper()
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	diskLock := new(sync.RWMutex)
	beforeMutation := new(atomic.Pointer[func(store.Operation, string) error])
	blobStore, err := store.Open(
		t.TempDir(),
		store.Options{
			Logger: logger,
			InterceptOperation: func(kind store.Operation, path string, perform func() error) error {
				if hook := beforeMutation.Load(); hook != nil {
					if err := (*hook)(kind, path); err != nil {
						return err
					}
				}
				diskLock.RLock()
				defer diskLock.RUnlock()
				return perform()
			},
		},
	)
	testcheck.RequireNoError(t, err)
	for _, blob := range blobs {
		file, err := blobStore.Acquire(blob.Blob)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, errors.Join(file.WriteAll(bytes.NewReader(blob.Content)), file.Commit()))
		file.Release()
	}
	identity, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	servers := mirror.NewPool(mirror.Options{Logger: logger})
	completedKeys := new(sync.Map)
	recordAnnounce := func(announce discovery.Announce) {
		for _, key := range announce.Completed {
			completedKeys.Store(key, true)
		}
	}
	node := &testNode{identity: identity, completedKeys: completedKeys, diskLock: diskLock, Exchange: New(Config{
		ID: identity.ID(), Store: blobStore, Logger: logger, IsOrigin: isOrigin, Servers: servers,
		Announce: recordAnnounce, Connect: func(discovery.Contact) {},
		DialContentServer: func(ctx context.Context, _ index.ContentServer) (*transport.Conn, error) {
			return transport.DialUpgrade(ctx, identity, originURL)
		},
	})}
	node.beforeMutation = beforeMutation
	node.SetTrackerConnected(!isOrigin)
	server := httptest.NewServer(transport.UpgradeHandler(identity, node.AddSession))
	node.url = server.URL
	var running sync.WaitGroup
	running.Go(func() { _ = node.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		server.Close()
		servers.Close()
		testcheck.RequireNoError(t, blobStore.Close())
	})
	return node
}

func (n *testNode) dialNode(t *testing.T, other *testNode) *transport.Conn {
	t.Helper()
	conn, err := transport.DialUpgrade(t.Context(), n.identity, other.url)
	testcheck.RequireNoError(t, err)
	return conn
}

func (n *testNode) fetchWithTimeout(ctx context.Context, location index.Location) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return n.Fetch(ctx, location)
}

func (n *testNode) fetchAndCompare(t *testing.T, blob storetest.Blob) {
	if err := n.fetchWithTimeout(t.Context(), index.Location{Blob: blob.Blob, Paths: []string{"file"}}); err != nil {
		t.Errorf("blob %d: %v", blob.Key, err)
		return
	}
	file, isComplete := n.config.Store.AcquireHash(blob.SHA256)
	if !isComplete {
		t.Errorf("blob %d is incomplete after Fetch", blob.Key)
		return
	}
	defer file.Release()
	if content, err := io.ReadAll(file.NewReader()); err != nil || !bytes.Equal(content, blob.Content) {
		t.Errorf("blob %d: content differs, error %v", blob.Key, err)
	}
}

func TestBothEndsOfOneSessionUpload(t *testing.T) {
	var blobs [2][]storetest.Blob
	for blobIndex, size := range []int{1, index.MinPieceSize, index.MinPieceSize + 1, 100_000, 1 << 20, 3 << 20} {
		blobs[blobIndex%2] = append(blobs[blobIndex%2], storetest.GenerateBlob(index.BlobKey(1+1000*blobIndex), size))
	}
	nodes := [2]*testNode{startNode(t, false, "", blobs[0]...), startNode(t, false, "", blobs[1]...)}
	nodes[0].AddSession(nodes[0].dialNode(t, nodes[1]))
	var fetches sync.WaitGroup
	var expectedBytes [2]int64
	for nodeIndex, node := range nodes {
		for _, blob := range blobs[1-nodeIndex] {
			expectedBytes[nodeIndex] += blob.Size
			fetches.Go(func() { node.fetchAndCompare(t, blob) })
			fetches.Go(func() { node.fetchAndCompare(t, blob) })
		}
	}
	fetches.Wait()
	if actual := [2]int64{nodes[0].Stats().BytesFromPeers, nodes[1].Stats().BytesFromPeers}; actual != expectedBytes {
		t.Errorf("bytes from peers: expected %v, actual %v", expectedBytes, actual)
	}
}

func TestDownloadersShareWhatTheOriginSends(t *testing.T) {
	blob := storetest.GenerateBlob(1, 2<<20)
	origin := startNode(t, true, "", blob)
	var nodes []*testNode
	var fetches sync.WaitGroup
	for range 4 {
		node := startNode(t, false, origin.url)
		for _, other := range nodes {
			// Both ends dial, so that one of the two sessions must be dropped.
			node.AddSession(node.dialNode(t, other))
			other.AddSession(other.dialNode(t, node))
		}
		nodes = append(nodes, node)
	}
	for _, node := range nodes {
		fetches.Go(func() { node.fetchAndCompare(t, blob) })
		testcheck.WaitUntil(t, "the download starts", func() bool { return node.Stats().DownloadCount == 1 })
	}
	for _, node := range nodes {
		node.HandleReply(
			discovery.Reply{Files: []discovery.FileReply{{Key: blob.Key, DownloaderCount: 3, OriginAccess: true}}},
		)
	}
	fetches.Wait()
	if actual := origin.Stats().BytesUploaded; actual < blob.Size || actual > 2*blob.Size {
		t.Errorf("origin uploads: expected one to two copies of %d bytes, actual %d", blob.Size, actual)
	}
}

func TestCorruptPieceBansItsSenderAndTheMirrorDelivers(t *testing.T) {
	// A worker verifies a piece of the largest size.
	for _, pieceSize := range []int{1000, index.MaxPieceSize} {
		checkCorruptPiece(t, pieceSize)
	}
}

func checkCorruptPiece(t *testing.T, pieceSize int) {
	blob := storetest.GenerateBlob(1, 1000)
	node := startNode(t, false, "")
	server := httptest.NewServer(
		http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(blob.Content) }),
	)
	defer server.Close()
	conn := startNode(t, false, "").dialNode(t, node)
	defer conn.Close()
	var fetch sync.WaitGroup
	defer fetch.Wait()
	fetch.Go(func() { node.fetchAndCompare(t, blob) })
	testcheck.WaitUntil(t, "the download starts", func() bool { return node.Stats().DownloadCount == 1 })

	_, err := conn.Write(appendPieceFrame(nil, pieceID{blob.Key, 0}, make([]byte, pieceSize)))
	testcheck.RequireNoError(t, err)
	testcheck.WaitUntil(t, "the sender is banned", func() bool { return node.Stats().BannedCount == 1 })
	node.config.Servers.SetServers([]string{server.URL}, nil)
	node.SetTrackerConnected(false)
}

func TestCanceledFetchEndsItsDownload(t *testing.T) {
	node := startNode(t, false, "")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := node.Fetch(ctx, index.Location{Blob: storetest.GenerateBlob(1, 1000).Blob}); !errors.Is(
		err,
		context.DeadlineExceeded,
	) {
		t.Errorf("expected %v, actual %v", context.DeadlineExceeded, err)
	}
	testcheck.WaitUntil(t, "the download ends", func() bool { return node.Stats().DownloadCount == 0 })
}

func FuzzReadFrame(f *testing.F) {
	message, _ := appendMessageFrame(nil, &sessionpb.Message{ReceiptCount: 1})
	f.Add(message)
	f.Add(appendPieceFrame(nil, pieceID{7, -1}, []byte("data")))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x7f, 1, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		frames, _ := readAllFrames(bytes.NewReader(input), 0)
		for _, frame := range frames {
			_, _ = decodeMessage(frame.body)
			if !bytes.Contains(input, frame.body) {
				t.Errorf("body %x is not part of the input %x", frame.body, input)
			}
			if frame.piece.index < -1 || frame.piece.index >= maxPieceIndex {
				t.Errorf("piece index %d is out of range", frame.piece.index)
			}
		}
	})
}

// The gateway cancels a fetch as soon as the store reports the file complete.
func TestBlobIsAnnouncedIfItsFetchIsCanceledAfterTheCommit(t *testing.T) {
	blob, node := storetest.GenerateBlob(1, 1000), startNode(t, false, "")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var fetch sync.WaitGroup
	fetch.Go(func() { _ = node.Fetch(ctx, index.Location{Blob: blob.Blob}) })
	testcheck.WaitUntil(t, "the download starts", func() bool { return node.Stats().DownloadCount == 1 })
	file, err := node.config.Store.Acquire(blob.Blob)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, errors.Join(file.WriteAll(bytes.NewReader(blob.Content)), file.Commit()))
	cancel()
	fetch.Wait()
	testcheck.WaitUntil(t, "the blob is announced", func() bool {
		_, isAnnounced := node.completedKeys.Load(blob.Key)
		return isAnnounced
	})
}
