package peer

import (
	"context"
	"os"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/prefetch"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// dpkgPollInterval is the time between two checks of dpkg's status file.
const dpkgPollInterval = 5 * time.Second

// prefetchInput summarizes everything that the result of a prefetch pass depends on.
type prefetchInput struct {
	// generation is zero if nothing is to be prefetched.
	generation        uint64
	usedIndexes       string
	dpkgStatusModTime int64
}

func (p *peer) readPrefetchInput() prefetchInput {
	if !p.isInRollout() || !p.restrictions.allowsBackgroundTraffic() {
		return prefetchInput{}
	}
	input := prefetchInput{generation: p.catalog.Generation()}
	input.usedIndexes = strings.Join(p.listUsedIndexes(), "\n")
	if info, err := os.Stat(p.config.DpkgStatusPath); err == nil {
		input.dpkgStatusModTime = info.ModTime().UnixNano()
	}
	return input
}

// runPrefetch runs one pass for each input, and cancels it when the input changes.
func (p *peer) runPrefetch(ctx context.Context) {
	if p.config.Prefetch != PrefetchInstalled {
		return
	}
	// The files of an outdated generation are not needed.
	_ = p.changes.WaitUntil(ctx, func() bool { return p.heads.IsFirstQueryDone() && !p.switcher.IsPending() })
	for ctx.Err() == nil {
		input := p.readPrefetchInput()
		passContext, cancel := context.WithCancel(ctx)
		var pass sync.WaitGroup
		if input.generation > 0 {
			pass.Go(func() { p.prefetchWithRetries(passContext) })
		}
		for isChanged := false; !isChanged && ctx.Err() == nil; {
			isChanged = p.changes.WaitWithTimeout(ctx, dpkgPollInterval, func() bool { return p.readPrefetchInput() != input })
		}
		cancel()
		pass.Wait()
	}
}

func (p *peer) prefetchWithRetries(ctx context.Context) {
	retries := backoff.Policy{Initial: time.Second, Max: 15 * time.Minute}
	for failureCount := 1; ; failureCount++ {
		err := p.prefetchUpgrades(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		if failureCount == 1 {
			p.logger.Warn("prefetch is incomplete and will be repeated", "error", err)
		}
		if !notify.WaitForDelay(ctx, retries.ComputeDelay(failureCount)) {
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
	return content.FetchEach(ctx, entries, func(ctx context.Context, entry index.Entry) error {
		return store.IgnoreWithdrawn(p.fetcher.FetchEntry(ctx, entry))
	})
}
