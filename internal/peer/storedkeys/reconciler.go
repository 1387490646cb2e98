// Package storedkeys keeps the piece numbers of stored files equal to those of the index.
package storedkeys

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

const (
	// After a reconciliation the next one waits for minReconcileInterval plus reconcilePauseFactor times its duration.
	minReconcileInterval = time.Second
	reconcilePauseFactor = 5
)

// Reconciler holds the dependencies of the reconciliation. All are required.
type Reconciler struct {
	Catalog catalog.Reader
	Store   *store.Store
	Logger  *slog.Logger
	// Changes is notified when stored content may have other keys than the catalog gives it.
	Changes       *notify.Broadcast
	RetryInterval time.Duration

	// Newest returns the staged generation if there is one, and otherwise the current one.
	Newest func() catalog.Reader
	// IsReplicatedObject reports whether content is an index object that a replica must store.
	IsReplicatedObject func(index.Hash) bool
	// OfferBlob and ForgetBlob start and end the uploads of a blob under its key.
	OfferBlob, ForgetBlob func(index.Blob)
	// CountRebuilds returns the number of finished rebuilds of the store's database, each of which loses all keys.
	CountRebuilds func() uint64

	// position and rebuildCount are those of the last pass that succeeded.
	position     catalog.Position
	rebuildCount uint64
}

// HasConflict reports whether the newest index gives the number of blob to other content, as it can after a fork.
func (r *Reconciler) HasConflict(blob index.Blob) bool {
	if !blob.Key.IsNumbered() {
		return false
	}
	record, isFound, _ := r.Newest().LookupKey(blob.Key)
	return isFound && record.SHA256 != blob.SHA256
}

// Run calls reconcileKeys at the start and after each change, until ctx is canceled.
func (r *Reconciler) Run(ctx context.Context) {
	for {
		changed, startTime := r.Changes.Changed(), time.Now()
		var retry <-chan time.Time
		if err := r.reconcileKeys(ctx); err != nil && ctx.Err() == nil {
			r.Logger.Warn("cannot update the piece numbers of stored files", "error", err)
			retry = time.After(r.RetryInterval)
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
func (r *Reconciler) reconcileKeys(ctx context.Context) error {
	var conflicting, unbound []index.Blob
	position, rebuildCount := r.Catalog.Position(), r.CountRebuilds()
	blobs, err := r.selectChangedBlobs(rebuildCount)
	if err != nil {
		return err
	}
	for blob := range blobs {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if r.HasConflict(blob) {
			conflicting = append(conflicting, blob)
		}
		expected := blob
		if record, isFile, _ := r.Catalog.LookupHash(blob.SHA256); isFile {
			expected = record.Blob
		} else if blob.Key == 0 && (r.Catalog.IsReferenced(blob.SHA256) || r.IsReplicatedObject(blob.SHA256)) {
			expected.Key = index.DeriveUnnumberedKey(blob.SHA256)
		}
		if stored, _ := r.Store.LookupComplete(expected.Key); expected.Key != 0 && stored != expected &&
			!r.HasConflict(expected) {
			unbound = append(unbound, expected)
		}
	}
	err = errors.Join(r.Store.UnbindKeys(conflicting), r.Store.BindKeys(unbound))
	for _, blob := range conflicting {
		r.ForgetBlob(blob)
	}
	for _, blob := range unbound {
		if stored, isComplete := r.Store.LookupComplete(blob.Key); isComplete {
			r.OfferBlob(stored)
		}
	}
	if r.position, r.rebuildCount = position, rebuildCount; err != nil {
		r.position = catalog.Position{}
	}
	return err
}

// selectChangedBlobs returns the stored blobs that have the content or the key of an entry that was added since the
// last pass. It returns all blobs if there was none, or if the catalog or the store's database has been rebuilt.
func (r *Reconciler) selectChangedBlobs(rebuildCount uint64) (iter.Seq[index.Blob], error) {
	records, isKnown := r.Catalog.AddedRecords(r.position)
	if !isKnown || rebuildCount != r.rebuildCount {
		return r.Store.Blobs(), nil
	}
	blobs := map[index.Blob]bool{}
	addIfStored := func(blob index.Blob, isStored bool) {
		if isStored {
			blobs[blob] = true
		}
	}
	for record, err := range records {
		if err != nil {
			return nil, err
		}
		addIfStored(r.Store.LookupHash(record.SHA256))
		addIfStored(r.Store.LookupComplete(record.Key))
		if deltapath.IsDelta(record.Path) {
			// A used delta is found only by its key.
			addIfStored(r.Store.LookupComplete(index.DeriveLateKey(record.SHA256)))
		}
		for _, patch := range record.Patches {
			addIfStored(r.Store.LookupHash(patch.SHA256))
		}
	}
	return maps.Keys(blobs), nil
}
