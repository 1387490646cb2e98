package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/prefetch"
	"pkgswarm/internal/peer/usedindexes"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

// dpkgPollInterval is the time between two checks of dpkg's status file and apt's configuration.
const dpkgPollInterval = 5 * time.Second

// prefetchInput summarizes everything that the result of a prefetch pass depends on.
type prefetchInput struct {
	// generation is zero if nothing is to be prefetched.
	generation        uint64
	usedIndexes       string
	dpkgStatusModTime int64
	aptModTime        int64
	rosterSequence    uint64
	// aheadTime is when apt last got lists that are ahead of its mirror.
	aheadTime time.Time
}

func (p *peer) readPrefetchInput() prefetchInput {
	if !p.isInRollout() || !p.restrictions.allowsBackgroundTraffic() {
		return prefetchInput{}
	}
	input := prefetchInput{generation: p.catalog.Generation(), rosterSequence: p.states.StateVersion().RosterSequence}
	input.usedIndexes = strings.Join(p.usedIndexes.ListPaths(), "\n")
	if info, err := os.Stat(p.config.DpkgStatusPath); err == nil {
		input.dpkgStatusModTime = info.ModTime().UnixNano()
	}
	if system, isFound := aptconfig.FindSystem(p.config.DpkgStatusPath); isFound {
		input.aptModTime, input.aheadTime = system.ReadChangeTime().UnixNano(), system.ReadAheadTime()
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
	var pacer prefetch.Pacer
	var previous prefetchInput
	var startTime time.Time
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	downloads := prefetch.Pass{
		FetchEntry: p.prefetchEntry, ListPendingDeltas: p.rebuilder.ListAwaitedDeltas, Deltas: p.lateDeltas,
		ReadUrgencies: p.readUrgencies,
	}
	for ctx.Err() == nil {
		input := p.readPrefetchInput()
		passContext, cancel := context.WithCancel(ctx)
		var pass sync.WaitGroup
		if input.generation > 0 {
			if input.generation != previous.generation {
				head, _ := p.catalog.Head()
				downloads.HeadTime, downloads.SwitchTime = head.Time, time.Now()
			}
			if input.generation != previous.generation || input.rosterSequence != previous.rosterSequence {
				downloads.Delay = prefetch.DrawDelay(p.tracker.SwarmSize(), random)
				startTime = pacer.HandlePublish(time.Now(), downloads.Delay)
			}
			if input.aheadTime.After(previous.aheadTime) {
				downloads.Delay, startTime = 0, pacer.StartNow(time.Now())
			}
			previous = input
			pass.Go(func() {
				if notify.WaitForDelay(passContext, time.Until(startTime)) {
					p.prefetchWithRetries(passContext, downloads, pacer.FinishPass)
				}
			})
		}
		for isChanged := false; !isChanged && ctx.Err() == nil; {
			isChanged = p.changes.WaitWithTimeout(ctx, dpkgPollInterval, func() bool {
				return p.readPrefetchInput() != input
			})
		}
		cancel()
		pass.Wait()
	}
}

func (p *peer) prefetchWithRetries(ctx context.Context, downloads prefetch.Pass, onAttempt func()) {
	retries := backoff.Policy{Initial: time.Second, Max: 15 * time.Minute}
	for failureCount := 1; ; failureCount++ {
		err := p.prefetchUpgrades(ctx, downloads)
		if ctx.Err() != nil {
			return
		}
		if onAttempt(); err == nil {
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
	usedPaths := p.usedIndexes.ListPaths()
	if p.config.Prefetch != PrefetchInstalled ||
		!slices.ContainsFunc(usedPaths, prefetch.IsPackagesPath) && p.followsHostApt() {
		return nil, nil
	}
	return prefetch.SelectSuites(generation, usedPaths)
}

// prefetchUpgrades stores the packages of the next upgrade.
func (p *peer) prefetchUpgrades(ctx context.Context, downloads prefetch.Pass) error {
	plan, err := p.planUpgrades(ctx)
	if err != nil {
		return err
	}
	entries, err := usedindexes.LookupLiveEntries(p.catalog.Reader, plan.Paths)
	if err != nil {
		return err
	}
	var totalSize, missingSize int64
	var missing []index.Entry
	for _, entry := range entries {
		totalSize += entry.Size
		if !p.store.IsComplete(entry.SHA256) {
			missing, missingSize = append(missing, entry), missingSize+entry.Size
		}
	}
	if missingSize > 0 {
		requiredSpace := aptprotocol.EstimateInstallationSpace(totalSize, plan.InstalledSize)
		if err := p.archive.CheckFreeSpace(requiredSpace - (totalSize - missingSize)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if plan.MaxRate > 0 {
		p.archive.AddClientLimit(ctx, plan.MaxRate)
	}
	if plan.RequiresTLS {
		ctx = demand.WithTLS(ctx)
		p.recordTLSUse(ctx)
	}
	return downloads.Run(ctx, missing)
}

// readUrgencies returns nil after a failure, because the order is only a preference.
func (p *peer) readUrgencies(ctx context.Context, entries []index.Entry) (urgencies map[string]prefetch.Urgency) {
	suites, err := p.selectPrefetchSuites(p.catalog.Reader)
	if err == nil {
		urgencies, err = prefetch.ReadUrgencies(ctx, entries, suites, p.fetcher.ReadEntry)
	}
	if err != nil {
		p.logger.Debug("prefetch has no order", "error", err)
	}
	return urgencies
}

func (p *peer) prefetchEntry(ctx context.Context, entry index.Entry) error {
	return store.IgnoreWithdrawn(p.fetcher.FetchEntry(ctx, entry))
}

// listRequiredIndexes returns the apt indexes that clients or the prefetch use.
func (p *peer) listRequiredIndexes(generation catalog.Reader) ([]index.Entry, error) {
	entries, lookupErr := p.usedIndexes.ListRequiredEntries(generation)
	suites, selectErr := p.selectPrefetchSuites(generation)
	for _, suite := range suites {
		entries = append(append(entries, suite.Release), suite.Packages...)
	}
	return entries, errors.Join(lookupErr, selectErr)
}
