package peer

import (
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/prefetch"
	"pkgswarm/internal/storage/catalog"
)

// dpkgPollInterval is the time between two checks of dpkg's status file.
const dpkgPollInterval = 5 * time.Second

// prefetchInput summarizes everything that the result of a prefetch pass depends on.
type prefetchInput struct {
	// generation is zero if nothing is to be prefetched.
	generation uint64

	// For PrefetchInstalled.
	usedIndexes       string
	dpkgStatusModTime int64

	// For PrefetchAll.
	roster       index.StateVersion
	removalCount uint64
}

func (p *peer) readPrefetchInput() prefetchInput {
	// A full replica is never paused, because it shows a generation only once it has every file.
	if !p.isInRollout() || p.config.Prefetch != PrefetchAll && !p.restrictions.allowsBackgroundTraffic() {
		return prefetchInput{}
	}
	input := prefetchInput{generation: p.catalog.Generation()}
	if p.config.Prefetch == PrefetchAll {
		input.roster, input.removalCount = p.getRosterVersion(), p.repair.settledRemovalCount.Load()
		return input
	}
	input.usedIndexes = strings.Join(p.listUsedIndexes(), "\n")
	if info, err := os.Stat(p.config.DpkgStatusPath); err == nil {
		input.dpkgStatusModTime = info.ModTime().UnixNano()
	}
	return input
}

// runPrefetch runs one pass for each input, and cancels it when the input changes.
func (p *peer) runPrefetch(ctx context.Context) {
	if p.config.Prefetch == PrefetchOff {
		return
	}
	// The files of an outdated generation are not worth fetching, but an export must apply withdrawals.
	_ = p.changes.waitUntil(ctx, func() bool {
		return p.headQuery.isFirstQueryDone.Load() && (p.exporter != nil || !p.needsSwitch())
	})
	for ctx.Err() == nil {
		input := p.readPrefetchInput()
		passContext, cancel := context.WithCancel(ctx)
		var pass sync.WaitGroup
		if input.generation > 0 {
			pass.Go(func() { p.prefetchWithRetries(passContext) })
		}
		for isChanged := false; !isChanged && ctx.Err() == nil; {
			isChanged = p.changes.waitWithTimeout(ctx, dpkgPollInterval, func() bool { return p.readPrefetchInput() != input })
		}
		cancel()
		pass.Wait()
	}
}

func (p *peer) prefetchWithRetries(ctx context.Context) {
	runPass := p.prefetchUpgrades
	if p.config.Prefetch == PrefetchAll {
		runPass = p.refreshReplica
	}
	for failureCount := 1; ; failureCount++ {
		err := runPass(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		if failureCount == 1 {
			p.logger.Warn("prefetch is incomplete and will be repeated", "error", err)
		}
		select {
		case <-time.After(computeRetryDelay(failureCount)):
		case <-ctx.Done():
			return
		}
	}
}

// selectPrefetchSuites returns the indexes that prefetchUpgrades reads, if it is enabled.
func (p *peer) selectPrefetchSuites(generation catalog.Reader) ([]prefetch.Suite, error) {
	if p.config.Prefetch != PrefetchInstalled {
		return nil, nil
	}
	return prefetch.SelectSuites(generation, p.listUsedIndexes())
}

// prefetchUpgrades stores the newer versions of the installed packages.
func (p *peer) prefetchUpgrades(ctx context.Context) error {
	suites, err := p.selectPrefetchSuites(p.catalog.Reader)
	if err != nil {
		return err
	}
	paths, err := prefetch.ListUpgrades(ctx, p.config.DpkgStatusPath, suites, p.fetcher.ReadEntry)
	if err != nil {
		return err
	}
	entries, err := lookupLiveEntries(p.catalog.Reader, paths)
	if err != nil {
		return err
	}
	return content.FetchEach(ctx, entries, p.fetchUnlessWithdrawn)
}
