package exchange

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/scheduler"
)

func TestFailedWritesReleaseTheirServerRequests(t *testing.T) {
	t.Parallel()
	blobs := generateBlobs(60, 1000)
	node := startLoneNode(t, startServer(t, blobs, nil))
	node.beforeMutation.Store(new(func(kind store.Operation, _ string) error {
		if kind == "write" {
			return syscall.ENOSPC
		}
		return nil
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for _, blob := range blobs {
		testcheck.RequireError(t, node.Fetch(ctx, index.Location{Blob: blob.Blob}), store.ErrNoSpace)
	}
	node.beforeMutation.Store(nil)
	testcheck.RequireNoError(t, node.Fetch(ctx, index.Location{Blob: blobs[0].Blob}))
}

// The rename holds the file's lock, so an upload's read of that file blocks too.
func TestBlockedRenameAndReadStopNoOtherSession(t *testing.T) {
	t.Parallel()
	blobs := generateBlobs(2, 1000)
	blockedBlob, otherBlob := blobs[0], blobs[1]
	node := startNode(t, false, "", otherBlob)
	var isBlocked atomic.Bool
	node.beforeMutation.Store(new(func(kind store.Operation, _ string) error {
		if kind == "rename" {
			isBlocked.Store(true)
			<-t.Context().Done()
		}
		return nil
	}))
	var fetches sync.WaitGroup
	t.Cleanup(fetches.Wait)
	node.AddSession(node.dialNode(t, startNode(t, false, "", blockedBlob)))
	fetches.Go(func() { _ = node.fetchWithTimeout(t.Context(), index.Location{Blob: blockedBlob.Blob}) })
	testcheck.WaitUntil(t, "the rename blocks", isBlocked.Load)

	observer := &uploadObserver{Effects: effects{node.Exchange}}
	node.postEvent(func() { node.scheduler.Effects = observer })
	blockedNeighbor := startNode(t, false, "")
	blockedNeighbor.AddSession(blockedNeighbor.dialNode(t, node))
	fetches.Go(func() { _ = blockedNeighbor.fetchWithTimeout(t.Context(), index.Location{Blob: blockedBlob.Blob}) })
	testcheck.WaitUntil(t, "the upload starts", observer.hasSent.Load)
	otherNeighbor := startNode(t, false, "")
	otherNeighbor.AddSession(otherNeighbor.dialNode(t, node))
	otherNeighbor.fetchAndCompare(t, otherBlob)

	testcheck.WaitUntil(t, "the blocked session ends", func() bool {
		return blockedNeighbor.Stats().NeighborCount == 0
	})
	if blockedNeighbor.Stats().BannedCount > 0 {
		t.Error("expected no ban of the node whose disk is blocked")
	}
}

// uploadObserver records that the scheduler has sent a piece.
type uploadObserver struct {
	scheduler.Effects
	hasSent atomic.Bool
}

func (o *uploadObserver) SendPiece(id discovery.PeerID, key index.BlobKey, pieceIndex, size int) {
	o.Effects.SendPiece(id, key, pieceIndex, size)
	o.hasSent.Store(true)
}
