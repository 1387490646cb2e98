package retention

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/store"
)

const (
	// maxQueuedRepairCount limits the lost files that wait for a refetch. Others are fetched on request.
	maxQueuedRepairCount = 4096
	// repairDelay batches the removals of one verification.
	repairDelay = time.Second
)

var repairRetries = backoff.Policy{Initial: 5 * time.Second, Max: time.Hour}

// HandleRemoval queues the refetch of content that has left the store, if that is live.
func (p *Policy) HandleRemoval(contentHash index.Hash) {
	if p.isShrinking.Load() || !p.config.Catalog.IsLive(contentHash) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.lostHashes) < maxQueuedRepairCount && len(p.unrepairedHashes) < 2*maxQueuedRepairCount {
		p.lostHashes, p.unrepairedHashes[contentHash] = append(p.lostHashes, contentHash), true
		p.changes.NotifyAll()
	}
}

// runRepairs fetches corrupt files again.
func (p *Policy) runRepairs(ctx context.Context) {
	hasLostFiles := func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.lostHashes) > 0
	}
	for p.changes.WaitUntil(ctx, hasLostFiles) == nil && notify.WaitForDelay(ctx, repairDelay) {
		p.mutex.Lock()
		lostHashes := p.lostHashes
		p.lostHashes = nil
		p.mutex.Unlock()
		if err := content.FetchEach(ctx, lostHashes, p.RefetchContent); err != nil && ctx.Err() == nil {
			p.config.Logger.Warn("cannot fetch a corrupt file again", "error", err)
		}
	}
}

// runRepairRetries repeats failed refetches. Its backoff does not delay the first attempts of runRepairs.
func (p *Policy) runRepairRetries(ctx context.Context) {
	hasFailures := func() bool { return len(p.ListFailedRepairs()) > 0 }
	for p.changes.WaitUntil(ctx, hasFailures) == nil {
		for attempt := 1; hasFailures(); attempt++ {
			if !notify.WaitForDelay(ctx, repairRetries.ComputeDelay(attempt)) {
				return
			}
			if err := content.FetchEach(ctx, p.ListFailedRepairs(), p.RefetchContent); err != nil {
				p.config.Logger.Debug("repeated refetch failed", "attempt", attempt, "error", err)
			}
		}
	}
}

// runRepairSaves records unrepairedHashes, so that the next process continues their repair.
func (p *Policy) runRepairSaves(ctx context.Context) {
	var hashes []index.Hash
	hasChanged := func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		hashes = slices.SortedFunc(maps.Keys(p.unrepairedHashes),
			func(a, b index.Hash) int { return bytes.Compare(a[:], b[:]) })
		return !slices.Equal(hashes, p.config.Local.State().LostHashes)
	}
	for p.changes.WaitUntil(ctx, hasChanged) == nil || hasChanged() {
		p.config.Local.UpdateOrLog(func(state *localstate.State) { state.LostHashes = hashes })
		notify.WaitForDelay(ctx, repairDelay)
	}
}

// ListFailedRepairs returns the hashes for which the last [Policy.RefetchContent] failed.
func (p *Policy) ListFailedRepairs() []index.Hash {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Collect(maps.Keys(p.failedHashes))
}

// RefetchContent fetches the file that has contentHash, if it is part of the current generation.
// After an error the fetch is repeated in the background.
func (p *Policy) RefetchContent(ctx context.Context, contentHash index.Hash) error {
	err := p.fetchLiveContent(ctx, contentHash)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		delete(p.failedHashes, contentHash)
		delete(p.unrepairedHashes, contentHash)
		p.changes.NotifyAll()
	} else if !p.failedHashes[contentHash] && len(p.failedHashes) < maxQueuedRepairCount {
		p.failedHashes[contentHash], p.unrepairedHashes[contentHash] = true, true
		p.changes.NotifyAll()
	}
	return err
}

func (p *Policy) fetchLiveContent(ctx context.Context, contentHash index.Hash) error {
	record, isFound, err := p.config.Catalog.LookupHash(contentHash)
	if err != nil || !isFound || record.Retired {
		return err
	}
	return store.IgnoreWithdrawn(p.config.FetchEntry(ctx, record.Entry))
}
