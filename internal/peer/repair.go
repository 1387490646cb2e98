package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
)

const (
	// maxQueuedRepairCount limits the lost files that wait for a refetch. Others are fetched on request.
	maxQueuedRepairCount = 4096
	// repairDelay batches the removals of one collection or verification.
	repairDelay = time.Second
)

// repairState collects the blobs that left the store.
type repairState struct {
	removalCount atomic.Uint64
	// settledRemovalCount follows removalCount once for each batch.
	settledRemovalCount atomic.Uint64

	mutex sync.Mutex
	// lostHashes lists removed contents of the current generation, which only corruption or withdrawal removes.
	lostHashes []index.Hash
}

// forgetBlob stops offering a blob that has left the store.
func (p *peer) forgetBlob(blob index.Blob) {
	// A rebuild of the store removes blobs without a key, possibly before p.exchange exists.
	if blob.Key != 0 {
		p.exchange.Forget(blob)
	}
}

// handleRemoval is the store's callback for a blob that was evicted, withdrawn or corrupt.
func (p *peer) handleRemoval(blob index.Blob) {
	p.forgetBlob(blob)
	if p.catalog.IsLive(blob.SHA256) {
		p.repair.mutex.Lock()
		if len(p.repair.lostHashes) < maxQueuedRepairCount {
			p.repair.lostHashes = append(p.repair.lostHashes, blob.SHA256)
		}
		p.repair.mutex.Unlock()
	}
	p.repair.removalCount.Add(1)
	p.changes.notifyAll()
}

// runRepairs fetches corrupt files again.
func (p *peer) runRepairs(ctx context.Context) {
	repair := &p.repair
	for p.changes.waitUntil(ctx, func() bool { return repair.removalCount.Load() > repair.settledRemovalCount.Load() }) == nil {
		select {
		case <-time.After(repairDelay):
		case <-ctx.Done():
			return
		}
		repair.settledRemovalCount.Store(repair.removalCount.Load())
		p.changes.notifyAll()
		repair.mutex.Lock()
		lostHashes := repair.lostHashes
		repair.lostHashes = nil
		repair.mutex.Unlock()
		if err := content.FetchEach(ctx, lostHashes, p.restoreContent); err != nil && ctx.Err() == nil {
			p.logger.Warn("cannot fetch a corrupt file again", "error", err)
		}
	}
}

// restoreContent fetches the file that has contentHash, if it is part of the current generation.
func (p *peer) restoreContent(ctx context.Context, contentHash index.Hash) error {
	record, isFound, err := p.catalog.LookupHash(contentHash)
	if err != nil || !isFound || record.Retired {
		return err
	}
	return p.fetchUnlessWithdrawn(ctx, record.Entry)
}
