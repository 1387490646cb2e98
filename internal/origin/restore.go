package origin

import (
	"context"
	"net"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/restore"
)

// createRestorer sets o.restorer and o.peerSource. listener is that of the HTTP server.
func (o *origin) createRestorer(listener net.Listener) {
	listenHost, _, _ := net.SplitHostPort(listener.Addr().String())
	o.peerSource = &restore.PeerSource{
		Store: o.store, States: o.states, Servers: o.mirrors, Logger: o.Logger, ListenHost: listenHost,
	}
	config := restore.Config{
		Store: o.store, Catalog: o.catalog, States: o.states, Logger: o.Logger, Requests: o.restoreRequests,
		TemporaryDirectory: o.StateDirectory,
		ArchiveMonitor:     &o.archive.Monitor, SelectArchivePath: o.archive.SelectSourcePath,
		Servers: o.mirrors, FetchFromPeers: o.peerSource.Fetch, FetchFromTrackers: o.proposer.FetchObject,
		ListIndexObjects: func(ctx context.Context) []index.Location {
			current, _ := o.collector.ListIndexObjects(ctx)
			return current
		},
		LoadRetiredLists: func(ctx context.Context) error {
			defer notify.SendSignal(o.collectionRequests)
			return o.withGenerationLock(ctx, func() error { return o.catalog.LoadRetired(ctx, o.openObject) })
		},
		FindLastExpired: o.findLastExpiredGeneration,
		OnPass: func(ctx context.Context) {
			if o.statistics.isSynchronized.Load() {
				_ = o.archive.Refresh(ctx) // The refresh loop reports and repeats a failure.
			}
		},
	}
	if o.DeltaThreadCount > 0 {
		config.RebuildDelta = o.deltas.RebuildResult
	}
	o.restorer = restore.New(config)
}
