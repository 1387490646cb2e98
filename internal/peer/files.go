package peer

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/importer"
	"pkgswarm/internal/peer/listing"
	"pkgswarm/internal/peer/resolver"
	"pkgswarm/internal/peer/storedkeys"
	"pkgswarm/internal/peer/usedindexes"
	"pkgswarm/internal/peer/verification"
)

// ImportRequest names an absolute directory whose files the daemon reads.
type ImportRequest struct {
	Directory string `json:"directory"`
}

// createFileParts creates the parts that maintain the stored files. It follows the switcher and the retention.
func (p *peer) createFileParts() {
	p.usedIndexes = &usedindexes.Record{
		Local: p.local, Catalog: p.catalog.Reader, Architectures: p.config.Architectures, OnChange: p.changes.NotifyAll,
	}
	p.verifier = &verification.Verifier{Store: p.store, Export: p.switcher, Repairer: p.retention, Logger: p.logger}
	p.storedKeys = &storedkeys.Reconciler{
		Catalog: p.catalog.Reader, Store: p.store, Logger: p.logger, Changes: &p.keyChanges,
		RetryInterval: time.Duration(p.config.PollInterval), Newest: p.switcher.Newest,
		IsReplicatedObject: p.switcher.IsReplicatedObject, OfferBlob: p.offerBlob, ForgetBlob: p.forgetBlob,
		CountRebuilds: p.storeRebuildCount.Load,
	}
}

// handleStoreRebuild is the store's callback for a database that has lost its keys.
func (p *peer) handleStoreRebuild() {
	p.storeRebuildCount.Add(1)
	p.keyChanges.NotifyAll()
}

// hasKeyConflict is the store's callback. A rebuild of the store may call it before the parts exist.
func (p *peer) hasKeyConflict(blob index.Blob) bool {
	return p.hasParts.Load() && p.storedKeys.HasConflict(blob)
}

// offerBlob announces a blob that was stored without a download.
func (p *peer) offerBlob(blob index.Blob) {
	if p.hasParts.Load() && blob.Key != 0 {
		p.exchange.AddComplete(blob)
	}
}

func (p *peer) handleList(ctx context.Context, _ control.Empty, sendItem func(json.RawMessage) error) error {
	p.waitForFirstSwitch(ctx)
	lister := listing.Lister{
		Catalog: p.catalog.Reader, SpoolDirectory: p.config.StateDirectory, IsStored: p.store.IsComplete,
	}
	err := lister.SendFiles(sendItem)
	if p.catalog.IsCorrupt() {
		p.switcher.RequestRetry() // The switch rebuilds the catalog.
	}
	return err
}

func (p *peer) handleVerify(
	ctx context.Context, _ control.Empty, reportProgress control.ProgressFunc,
) (verification.Result, error) {
	return p.verifier.VerifyFiles(ctx, reportProgress)
}

func (p *peer) runScrubs(ctx context.Context) {
	p.verifier.RunScrubs(ctx, verification.ScrubConfig{
		StateDirectory: p.config.StateDirectory, HasExport: p.exporter != nil, WaitForFirstSwitch: p.waitForFirstSwitch,
		IsVerified: p.isStoreNew && (p.exporter == nil || !p.exporter.IsPresent()),
	})
}

func (p *peer) handleImport(
	ctx context.Context, request ImportRequest, reportProgress control.ProgressFunc,
) (importer.Result, error) {
	root, err := os.OpenRoot(request.Directory)
	if err != nil {
		return importer.Result{}, err
	}
	defer root.Close()
	if err := p.waitForImportIndex(ctx); err != nil {
		return importer.Result{}, err
	}
	return (&importer.Importer{
		Index: p.switcher, Logger: p.logger, HasAllSections: p.config.Prefetch == PrefetchAll,
		IsStored: p.store.IsComplete, StoreEntry: p.fetcher.StoreEntry,
		IsWithdrawn: func(contentHash index.Hash) bool { return p.archive.CheckWithdrawal(contentHash) != nil },
	}).ImportFiles(ctx, root, reportProgress)
}

// waitForImportIndex waits for an index to match against. A replica uses the staged one, because it commits
// a generation only when it has every file. Other peers can load further sections only after the commit.
func (p *peer) waitForImportIndex(ctx context.Context) error {
	headErr := p.heads.Refresh(ctx)
	waitForIndex := p.switcher.WaitForTarget
	if p.config.Prefetch == PrefetchAll {
		waitForIndex = p.switcher.WaitUntilStaged
	}
	err := waitForIndex(ctx)
	if p.switcher.Newest().Generation() > 0 {
		return nil
	}
	return cmp.Or(err, headErr, resolver.ErrNoGeneration)
}
