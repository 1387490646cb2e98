package peer

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

const (
	// After a reconciliation the next one waits for minReconcileInterval plus reconcilePauseFactor times its duration.
	minReconcileInterval = time.Second
	reconcilePauseFactor = 5
)

// hasKeyConflict reports whether the newest index gives the number of blob to other content, as it can after a fork.
func (p *peer) hasKeyConflict(blob index.Blob) bool {
	if !blob.Key.IsNumbered() || !p.hasParts.Load() {
		return false
	}
	record, isFound, _ := p.switcher.Newest().LookupKey(blob.Key)
	return isFound && record.SHA256 != blob.SHA256
}

// offerBlob announces a blob that was stored without a download.
func (p *peer) offerBlob(blob index.Blob) {
	if p.hasParts.Load() && blob.Key != 0 {
		p.exchange.AddComplete(blob)
	}
}

// runKeyReconciliation runs reconcileKeys at the start, and after each switch or rebuild of the store's database.
func (p *peer) runKeyReconciliation(ctx context.Context) {
	for {
		changed, startTime := p.keyChanges.Changed(), time.Now()
		var retry <-chan time.Time
		if err := p.reconcileKeys(ctx); err != nil && ctx.Err() == nil {
			p.logger.Warn("cannot update the piece numbers of stored files", "error", err)
			retry = time.After(time.Duration(p.config.PollInterval))
		}
		notify.WaitForDelay(ctx, minReconcileInterval+reconcilePauseFactor*time.Since(startTime))
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			return
		}
	}
}

// reconcileKeys offers each stored content under the key that the catalog gives it, and under no key of other content.
func (p *peer) reconcileKeys(ctx context.Context) error {
	var conflicting, unbound []index.Blob
	for blob := range p.store.Blobs() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if p.hasKeyConflict(blob) {
			conflicting = append(conflicting, blob)
		}
		expected := blob
		if record, isFile, _ := p.catalog.LookupHash(blob.SHA256); isFile {
			expected = record.Blob
		} else if blob.Key == 0 && (p.catalog.IsReferenced(blob.SHA256) || p.switcher.IsReplicatedObject(blob.SHA256)) {
			expected.Key = index.DeriveUnnumberedKey(blob.SHA256)
		}
		if stored, _ := p.store.LookupComplete(expected.Key); expected.Key != 0 && stored != expected &&
			!p.hasKeyConflict(expected) {
			unbound = append(unbound, expected)
		}
	}
	err := errors.Join(p.store.UnbindKeys(conflicting), p.store.BindKeys(unbound))
	for _, blob := range conflicting {
		p.forgetBlob(blob)
	}
	for _, blob := range unbound {
		if stored, isComplete := p.store.LookupComplete(blob.Key); isComplete {
			p.offerBlob(stored)
		}
	}
	return err
}
