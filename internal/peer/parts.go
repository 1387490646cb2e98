package peer

import (
	"context"
	"io"
	"slices"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/peer/generation"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/peer/retention"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/transfer/demand"
	"pkgswarm/internal/transfer/mirror"
)

func (p *peer) createHeadSource() *headsource.Source {
	return headsource.New(headsource.Config{
		States: p.states, Contacts: p.local.State().Contacts, Logger: p.logger,
		ReplicaKey:         p.replicaKey,
		HasExport:          p.exporter != nil,
		PollInterval:       time.Duration(p.config.PollInterval),
		SynchronizeTracker: func(ctx context.Context) error { return p.tracker.Synchronize(ctx) },
		FetchStates: func(ctx context.Context, serverURLs []string, onState func([]byte)) {
			pool := p.newTemporaryPool(serverURLs)
			defer pool.Close()
			pool.FetchStates(ctx, onState)
		},
		LacksExport: func(ctx context.Context, mirrorURL string) bool {
			pool := p.newTemporaryPool([]string{mirrorURL})
			defer pool.Close()
			return pool.IsAbsentEverywhere(ctx, export.MarkerPath)
		},
		EstimateSwarmSize: p.estimateSwarmSize,
		ConnectNeighbors:  p.connectNeighbors,
		OnProgress:        p.handleHeadProgress,
		OnStateChange: func() {
			p.handleHeadProgress()
			p.tracker.NotifyStateChanged()
		},
	})
}

func (p *peer) createSwitcher() *generation.Switcher {
	return generation.New(generation.Config{
		Swarm: p.swarm, States: p.states, Local: p.local, Catalog: p.catalog, Store: p.store,
		Exporter: p.exporter, Fetcher: p.fetcher, Logger: p.logger,
		ExportStatePath:  p.formatStatePath(exportStateName),
		IsReplica:        p.config.Prefetch == PrefetchAll,
		Selection:        p.config.ExportArchitectures,
		Architectures:    p.config.Architectures,
		MaxRetryDelay:    time.Duration(p.config.PollInterval),
		IsInRollout:      p.isInRollout,
		IsFirstQueryDone: p.heads.IsFirstQueryDone,
		IsStateCurrent:   p.heads.WasConfirmedByAuthority,
		ApplyWithdrawals: p.applyPolicy,
		ListExpectedIndexes: func() []string {
			return p.usedIndexes.ListExpectedPaths(p.archive.ListAwaitedReleases())
		},
		ListRequiredFiles: func(incoming catalog.Reader) ([]index.Entry, error) {
			entries, err := p.listRequiredIndexes(incoming)
			p.retention.CollectEarlierVersions(entries)
			return entries, err
		},
		ReadProgress: func() (int, int64) { return p.exchange.Stats().DownloadCount, p.exchange.ReceivedBytes() },
		OnAbort:      func(staged catalog.Reader) { p.retention.HandleAbort(staged) },
		OnSwitch:     p.handleSwitch,
	})
}

func (p *peer) createRetentionPolicy() *retention.Policy {
	config := retention.Config{
		Local: p.local, Catalog: p.catalog, Store: p.store, Switcher: p.switcher, Logger: p.logger,
		RetainedGenerations: p.selectRetainedGenerations, FetchEntry: p.refetchEntry,
		OpenObject: p.fetcher.OpenObject, IsLateDelta: p.lateDeltas.IsLive,
	}
	// The export must stay one complete generation, so no limit deletes its live files.
	if p.exporter == nil {
		config.MaxStoreSize = int64(p.config.MaxStoreSize)
	}
	return retention.New(config)
}

func (p *peer) createRegenerator() *retention.Regenerator {
	return retention.NewRegenerator(retention.RegeneratorConfig{
		Local: p.local, Catalog: p.catalog, Store: p.store, Logger: p.logger,
		ListRequiredIndexes: p.listRequiredIndexes, StoreGenerated: p.storeGeneratedObject,
		FetchObject: p.fetcher.FetchObject, Announce: p.tracker.Announce, Forget: p.exchange.Forget,
	})
}

// storeGeneratedObject lets the snapshots of a held head exceed the store's limits, as those of a switch do.
func (p *peer) storeGeneratedObject(object index.Blob, writeContent func(io.Writer) error) error {
	isSnapshot := func(section index.Section) bool { return section.Snapshot == object }
	if held := p.local.State().HeldHead; held != nil && slices.ContainsFunc(held.Sections, isSnapshot) {
		reservation, err := p.store.AcquireRequired(object)
		if err != nil {
			return err
		}
		defer reservation.Release()
	}
	return p.fetcher.StoreGenerated(object, writeContent)
}

// recordTLSUse remembers that a client has an https source, if ctx says so.
func (p *peer) recordTLSUse(ctx context.Context) {
	if demand.RequiresTLS(ctx) && !p.local.State().HasTLSSource {
		p.local.UpdateOrLog(func(state *localstate.State) { state.HasTLSSource = true })
	}
}

// refetchEntry fetches a lost file without a client. A replica fetches every file, and so reveals no selection.
func (p *peer) refetchEntry(ctx context.Context, entry index.Entry) error {
	if p.local.State().HasTLSSource && p.config.Prefetch != PrefetchAll && !debian.IsIndexPath(entry.Path) {
		ctx = demand.WithTLS(ctx)
	}
	// The file takes back its own space, even if indexes have grown meanwhile.
	reservation, err := p.store.AcquireRequired(entry.Blob)
	if err != nil {
		return err
	}
	defer reservation.Release()
	return p.fetcher.FetchEntry(ctx, entry)
}

// newTemporaryPool returns a pool whose mirrors are serverURLs. The caller closes it.
func (p *peer) newTemporaryPool(serverURLs []string) *mirror.Pool {
	pool := mirror.NewPool(mirror.Options{Logger: p.logger})
	pool.SetServers(serverURLs, nil)
	return pool
}

// connectNeighbors queries the LAN, and dials contacts if there is no session. It reports whether it dialed any.
func (p *peer) connectNeighbors(contacts []discovery.Contact) bool {
	p.queryLAN()
	if len(contacts) == 0 || p.exchange.Stats().NeighborCount > 0 || !p.isInRollout() {
		return false
	}
	for _, contact := range contacts {
		p.endpoint.Reconnect(contact)
	}
	return true
}

func (p *peer) handleHeadProgress() {
	p.applyPolicy()
	p.switcher.NotifyChange()
	p.changes.NotifyAll()
	p.exchange.NotifyStateChanged()
}

func (p *peer) handleSwitch() {
	p.lateDeltas.HandleSwitch()
	p.changes.NotifyAll()
	p.keyChanges.NotifyAll()
	p.retention.HandleSwitch()
	p.regenerator.StoreHeldSnapshots()
	p.regenerator.OfferObjects()
	p.tracker.NotifyStateChanged()
}

func (p *peer) handleTrackerConnect(self discovery.Contact) {
	p.network.HandleTrackerConnect(self)
	p.endpoint.SetSelf(self)
	p.exchange.SetSelf(self)
	p.exchange.SetTrackerConnected(true)
	network := localstate.DeriveNetwork(self.Address.Addr())
	p.exchange.SetNetwork(network, p.local.State().FindUplinkRate(network))
	p.siteCache.RequestSession()
	p.lateDeltas.HandleConnect()
	p.usage.HandleConnect()
	p.heads.SetTrackerReliable(true)
	p.changes.NotifyAll()
	p.switcher.RequestRetry()
}

func (p *peer) handleTrackerDisconnect() {
	p.exchange.SetTrackerConnected(false)
	p.network.HandleTrackerDisconnect()
	p.heads.SetTrackerReliable(false)
	p.changes.NotifyAll()
}

func (p *peer) handleTrackerPong(isConfirmed bool) {
	isChanged := p.heads.IsTrackerUnreliable() == isConfirmed
	if p.heads.HandlePong(isConfirmed); isChanged {
		p.changes.NotifyAll()
	}
}

// isProtected is the store's callback. A rebuild of the store may call it before the parts exist.
func (p *peer) isProtected(contentHash index.Hash) bool {
	return !p.hasParts.Load() || p.retention.IsProtected(contentHash) || p.isPinned(contentHash)
}

// removeExportedLinks is the store's callback for content that it is about to delete.
func (p *peer) removeExportedLinks(contentHash index.Hash) {
	if p.hasParts.Load() && p.exporter != nil {
		p.exporter.RemoveLinks(p.catalog.Reader, contentHash)
	}
}

// removeUnusedStagingTree deletes the hard links with which a former export would keep evicted and withdrawn content.
// It precedes every deletion from the store, because only a stored file identifies its links.
func (p *peer) removeUnusedStagingTree() {
	if p.exporter != nil {
		return
	}
	trees := export.ListStagingTrees(p.formatStatePath(stagingTreeName))
	if remaining, err := export.RemoveTrees(p.formatStatePath(storeName), trees); err != nil {
		p.logger.Warn("cannot delete the staging tree of a former export", "error", err)
	} else if len(remaining) > 0 {
		p.logger.Warn("a former export had files that are not the peer's; delete them if you do not need them",
			"directories", remaining)
	}
}

// forgetBlob stops offering a blob that has left the store.
func (p *peer) forgetBlob(blob index.Blob) {
	if p.hasParts.Load() && blob.Key != 0 {
		p.exchange.Forget(blob)
	}
}

// handleRemoval is the store's callback for a blob that was evicted, withdrawn or corrupt.
func (p *peer) handleRemoval(blob index.Blob) {
	if p.hasParts.Load() {
		p.forgetBlob(blob)
		p.switcher.HandleRemoval(blob.SHA256)
		if p.replica != nil {
			p.replica.HandleRemoval(blob)
		}
		// After an undo, a repair of withdrawn content would count as that of a corrupt file.
		if !p.store.IsWithdrawn(blob.SHA256) {
			p.retention.HandleRemoval(blob.SHA256)
		}
	}
}

// handleRestore is the store's callback for a blob that is readable again.
func (p *peer) handleRestore(blob index.Blob) {
	if p.hasParts.Load() {
		p.offerBlob(blob)
		p.switcher.RequestRefresh()
	}
}
