package exchange

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/demand"
	"pkgswarm/internal/transfer/scheduler"
)

// startFetch returns a function that waits for the result of the fetch.
func (n *testNode) startFetch(ctx context.Context, blob storetest.Blob) (wait func() error) {
	wait = sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
		defer cancel()
		return n.Fetch(ctx, index.Location{Blob: blob.Blob})
	})
	go func() { _ = wait() }()
	return wait
}

func TestFirstFileOfAClientAndIndexesGetASlotDuringALargeUpgrade(t *testing.T) {
	t.Parallel()
	const urgentCount, upgradeCount = 3, scheduler.MaxDownloads + 10
	blobs := generateBlobs(urgentCount+upgradeCount, 100)
	node := startLoneNode(t, startServer(t, blobs, nil))
	upgrade, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := demand.NewClient()
	for blobIndex, blob := range blobs[urgentCount:] {
		// A reserved download keeps its slot.
		node.SetReservedPieces(blob.Key, bitset.New(1).Set(0))
		node.startFetch(demand.WithClient(upgrade, client, uint64(1+blobIndex)), blob)
		if blobIndex == leadingDownloadCount {
			testcheck.WaitUntil(t, "the leading downloads", func() bool {
				return node.Stats().DownloadCount > blobIndex
			})
		}
	}
	testcheck.WaitUntil(t, "the upgrade's downloads", func() bool { return node.Stats().DownloadCount == upgradeCount })
	for blobIndex, ctx := range [urgentCount]context.Context{
		demand.WithClient(upgrade, client, 0), demand.WithClient(upgrade, demand.NewClient(), 5000),
		demand.WithIndex(upgrade),
	} {
		testcheck.RequireNoError(t, node.startFetch(ctx, blobs[blobIndex])())
	}
	cancel()
	for _, blob := range blobs {
		node.SetReservedPieces(blob.Key, nil)
	}
	node.waitUntilIdle(t)
}

func TestLocalSourceAndMirrorShareOneDownload(t *testing.T) {
	t.Parallel()
	blobs := generateBlobs(1, 10*index.MinPieceSize)
	blob := blobs[0]
	node := startLoneNode(t, startServer(t, blobs, nil))
	file, err := node.config.Store.Acquire(blob.Blob)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	node.SetReservedPieces(blob.Key, bitset.New(6).SetAll())
	wait := node.startFetch(t.Context(), blob)
	testcheck.WaitUntil(t, "the last piece", func() bool { return file.HasPiece(9) })
	for pieceIndex := range 4 {
		testcheck.RequireNoError(t, file.WritePiece(pieceIndex, blob.Piece(pieceIndex)))
		node.NotifyStored(blob.Key, pieceIndex)
	}
	node.SetReservedPieces(blob.Key, nil)
	testcheck.RequireNoError(t, wait())
	if actual := node.ReceivedBytes(); actual != 6*index.MinPieceSize {
		t.Errorf("received bytes: expected %d, actual %d", 6*index.MinPieceSize, actual)
	}
	node.waitUntilIdle(t)
}

func TestAddCompleteEndsARunningDownload(t *testing.T) {
	t.Parallel()
	blob, node := storetest.GenerateBlob(1, 1000), startNode(t, false, "")
	node.SetReservedPieces(blob.Key, bitset.New(1).Set(0))
	wait := node.startFetch(t.Context(), blob)
	testcheck.WaitUntil(t, "the download starts", func() bool { return node.Stats().DownloadCount == 1 })
	file, err := node.config.Store.Acquire(blob.Blob)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, errors.Join(file.WriteAll(bytes.NewReader(blob.Content)), file.Commit()))
	node.AddComplete(blob.Blob)
	testcheck.RequireNoError(t, wait())
}

func TestDownloadLimitSlowsASessionAndBansNobody(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 100_000
	blob, node := storetest.GenerateBlob(1, 5*bytesPerSecond), startNode(t, false, "")
	node.SetMaxDownloadRate(bytesPerSecond)
	node.AddSession(node.dialNode(t, startNode(t, false, "", blob)))
	startTime := time.Now()
	node.fetchAndCompare(t, blob)
	elapsed := time.Since(startTime)
	t.Logf("the download took %v", elapsed)
	if elapsed < 4*time.Second || node.Stats().BannedCount > 0 {
		t.Errorf("expected at least 4s and no ban, actual %v and %d", elapsed, node.Stats().BannedCount)
	}
}

func TestStallNamesABlockedDiskAndEndsWithIt(t *testing.T) {
	t.Parallel()
	blobs := generateBlobs(1, 1000)
	node := startLoneNode(t, startServer(t, blobs, nil))
	node.diskLock.Lock()
	unlockDisk := sync.OnceFunc(node.diskLock.Unlock)
	defer unlockDisk()
	wait := node.startFetch(t.Context(), blobs[0])
	testcheck.WaitUntil(t, "a stall because of the disk", func() bool {
		stalls := node.Stats().Stalls
		return len(stalls) == 1 && stalls[0].Cause == StallDiskBlocked
	})
	unlockDisk()
	testcheck.RequireNoError(t, wait())
	node.waitUntilIdle(t)
}

func TestStallNamesASilentServer(t *testing.T) {
	t.Parallel()
	blob := storetest.GenerateBlob(1, 1000)
	node := startLoneNode(t, startServer(t, nil, func(request *http.Request) { <-request.Context().Done() }))
	node.startFetch(t.Context(), blob)
	testcheck.WaitUntil(t, "a stall because of the mirror", func() bool {
		stalls := node.Stats().Stalls
		return len(stalls) == 1 && stalls[0].Cause == scheduler.StallServersSilent
	})
}
