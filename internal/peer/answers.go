package peer

import (
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/answer"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/resolver"
)

func (p *peer) createResolver() *resolver.Resolver {
	return &resolver.Resolver{
		Catalog: p.catalog, States: p.states, Heads: p.heads, Switcher: p.switcher, OpenObject: p.fetcher.OpenObject,
		IsOnHold: p.isOnHold, IsInRollout: p.isInRollout, IsTrackerDisconnected: p.network.IsTrackerDisconnected,
		IsStored: p.store.IsComplete, CheckEpoch: p.checkEpoch, SynchronizeTracker: p.tracker.Synchronize,
		QueryLAN: p.queryLAN, HasCaughtUp: &p.hasCaughtUp,
	}
}

func (p *peer) pollRebuild(contentHash index.Hash) gateway.RebuildProgress {
	return gateway.RebuildProgress{
		DoneBytes: p.rebuilder.PollProgress(contentHash), StepCount: p.rebuilder.CountProgress(contentHash),
	}
}

func (p *peer) createArchive() *answer.Archive {
	return answer.NewArchive(answer.Config{
		StateDirectory: p.config.StateDirectory, MaxDownloadRate: int64(p.config.MaxDownloadRate),
		MirrorCheckInterval: time.Duration(p.config.MirrorCheckInterval),
		StoresEveryFile:     p.config.Prefetch == PrefetchAll,

		Logger: p.logger, Resolver: p.resolver, States: p.states, Local: p.local, Store: p.store, Fetcher: p.fetcher,
		Heads: p.heads, Exchange: p.exchange,

		NewTemporaryPool:     p.newTemporaryPool,
		CountRebuildProgress: p.rebuilder.CountProgress, CancelEarlyFetch: p.switcher.CancelEarlyFetch,
		FindWithdrawal: p.findWithdrawal, FetchPlain: p.rebuilder.FetchPlain,
		RecordIndexUse: p.usedIndexes.AddRequest, RecordTLSUse: p.recordTLSUse, OnServedGeneration: p.changes.NotifyAll,
	})
}
