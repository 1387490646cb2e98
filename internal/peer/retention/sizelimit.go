package retention

import (
	"context"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/localstate"
)

// applySizeLimit evicts live files if the owner has lowered MaxStoreSize since it was last applied.
// Required indexes may exceed an unchanged limit, and that never costs a live file.
func (p *Policy) applySizeLimit(ctx context.Context) {
	limit := p.config.MaxStoreSize
	appliedLimit := p.config.Local.State().MaxStoreSize
	isLowered := limit > 0 && (appliedLimit == 0 || limit < appliedLimit)
	if isLowered && p.config.Store.UsedBytes() > limit {
		_ = p.changes.WaitUntil(ctx, func() bool { return p.config.Catalog.Generation() > 0 })
		retries := backoff.Policy{Initial: time.Second, Max: trimInterval}
		for failureCount := 1; ctx.Err() == nil && p.shrinkStore() != nil; failureCount++ {
			notify.WaitForDelay(ctx, retries.ComputeDelay(failureCount))
		}
	}
	if ctx.Err() == nil {
		p.config.Local.UpdateOrLog(func(state *localstate.State) { state.MaxStoreSize = limit })
	}
}

func (p *Policy) shrinkStore() error {
	p.isShrinking.Store(true)
	defer p.isShrinking.Store(false)
	result, err := p.config.Store.Shrink(p.isLiveIndex)
	if err != nil {
		p.config.Logger.Warn("cannot apply the lower max-store-size yet", "error", err)
	} else {
		p.config.Logger.Info("deleted files to apply the lower max-store-size",
			"file_count", result.RemovedCount, "bytes", result.RemovedBytes)
	}
	return err
}

// isLiveIndex reports whether content is an apt index, patch or index object of the current generation.
func (p *Policy) isLiveIndex(contentHash index.Hash) bool {
	record, isFile, _ := p.config.Catalog.LookupHash(contentHash)
	return p.config.Catalog.IsLive(contentHash) && (!isFile || debian.IsIndexPath(record.Path))
}
