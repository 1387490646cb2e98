package retention

import (
	"cmp"
	"context"
	"math"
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
	limit := cmp.Or(p.config.MaxStoreSize, math.MaxInt64)
	appliedLimit := p.config.Local.State().MaxStoreSize
	mayBeLowered := appliedLimit == 0 || limit < appliedLimit
	if mayBeLowered && p.config.Store.WaitForRebuild(ctx) == nil && p.config.Store.UsedBytes() > limit {
		_ = p.changes.WaitUntil(ctx, func() bool { return p.config.Catalog.Generation() > 0 })
		// A zero appliedLimit is unknown. Packages exceed a limit only if they were stored under a higher one.
		isLowered := appliedLimit > 0 || p.config.Store.SumDiskUsage(p.isPackage) > limit
		retries := backoff.Policy{Initial: time.Second, Max: trimInterval}
		for failureCount := 1; isLowered && ctx.Err() == nil && p.shrinkStore() != nil; failureCount++ {
			notify.WaitForDelay(ctx, retries.ComputeDelay(failureCount))
		}
	}
	if ctx.Err() == nil {
		p.config.Local.UpdateOrLog(func(state *localstate.State) { state.MaxStoreSize = limit })
	}
}

// isPackage reports whether the catalog lists content as a file that is no apt index.
func (p *Policy) isPackage(contentHash index.Hash) bool {
	record, isFile, _ := p.config.Catalog.LookupHash(contentHash)
	return isFile && !debian.IsIndexPath(record.Path)
}

// isKnownLive is [Policy.IsProtected] without the content that a generation that is not yet staged may contain.
func (p *Policy) isKnownLive(contentHash index.Hash) bool {
	staged, isStaged := p.config.Switcher.Staged()
	return isStaged && staged.IsLive(contentHash) || p.isCurrent(contentHash) || p.mayBeServed(contentHash)
}

func (p *Policy) shrinkStore() error {
	p.isShrinking.Store(true)
	defer p.isShrinking.Store(false)
	result, err := p.config.Store.Shrink(p.isKnownLive, p.isLiveIndex)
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
