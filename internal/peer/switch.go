package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

var errHoldChanged = errors.New("the peer was put on hold during the switch")

// switchFailure is a failed attempt to switch to generation.
type switchFailure struct {
	generation uint64
	err        error
}

// switchState is the progress of the generation switches, which runSwitches performs one at a time.
type switchState struct {
	// incoming is the staged generation, or nil.
	incoming atomic.Pointer[catalog.Incoming]
	// lastFailure is the error of the last finished attempt, or nil. Each failure has its own pointer.
	lastFailure      atomic.Pointer[switchFailure]
	isRetryRequested atomic.Bool
	// lastExport is the input of the last switch that reached its commit.
	lastExport atomic.Pointer[exportInput]

	// commitMutex orders commits, exports and holds. It guards cancelAttempt.
	commitMutex   sync.Mutex
	cancelAttempt context.CancelCauseFunc
}

// getNewestCatalog returns the staged generation if there is one, and otherwise the current one.
func (p *peer) getNewestCatalog() catalog.Reader {
	if incoming := p.switcher.incoming.Load(); incoming != nil {
		return incoming.Reader
	}
	return p.catalog.Reader
}

// selectTargetHead returns the head that the peer should show, given state. Its generation is zero if there is none.
func (p *peer) selectTargetHead(state *index.SignedState) index.Head {
	current, _ := p.catalog.Head()
	target := current
	if heldHead := p.local.getState().HeldHead; heldHead != nil {
		target = *heldHead
	} else if state != nil && state.Head != nil && p.isInRollout() {
		target = state.Head.Head
	}
	// After the loss of the catalog and the signed state, only ServedGeneration identifies a stale head.
	if target.Generation <= current.Generation || target.Generation < p.local.getState().ServedGeneration {
		return current
	}
	return target
}

func (p *peer) usesSection(name string) bool {
	return p.config.Prefetch == PrefetchAll || slices.Contains(p.config.Architectures, name) || slices.Contains(p.local.getState().RequestedSections, name)
}

func (p *peer) needsSwitch() bool {
	target := p.selectTargetHead(p.states.State())
	return target.Generation > 0 && p.catalog.NeedsCatchUp(target, p.usesSection)
}

// requestSwitchRetry ends the backoff after a failed switch.
func (p *peer) requestSwitchRetry() {
	p.switcher.isRetryRequested.Store(true)
	p.changes.notifyAll()
}

func (p *peer) runSwitches(ctx context.Context) {
	p.storeHeldSnapshots()
	failureCount := 0
	for ctx.Err() == nil && p.changes.waitUntil(ctx, p.needsSwitch) == nil {
		state, startTime := p.states.State(), time.Now()
		head := p.selectTargetHead(state)
		p.switcher.isRetryRequested.Store(false)
		switch err := p.switchGeneration(ctx, head, state); {
		case err == nil:
			failureCount = 0
			p.switcher.lastFailure.Store(nil)
			p.changes.notifyAll()
			p.storeHeldSnapshots()
			p.offerDerivedObjects()
			p.tracker.NotifyStateChanged()
			p.logger.Info("switched generation", "generation", head.Generation, "duration", time.Since(startTime).Round(time.Millisecond))
		case ctx.Err() == nil && !errors.Is(err, errHoldChanged):
			failureCount++
			err = fmt.Errorf("switch to generation %d: %w", head.Generation, err)
			p.switcher.lastFailure.Store(&switchFailure{head.Generation, err})
			p.changes.notifyAll()
			p.logger.Warn("staying on the current generation", "generation", p.catalog.Generation(), "error", err)
			p.changes.waitWithTimeout(ctx, min(computeRetryDelay(failureCount), time.Duration(p.config.PollInterval)), func() bool {
				return p.switcher.isRetryRequested.Load() || p.states.State() != state
			})
		}
	}
}

// switchGeneration stages head, stores the files that must be present when it is
// shown, and commits it. A crash at any step leaves the previous generation current.
func (p *peer) switchGeneration(ctx context.Context, head index.Head, state *index.SignedState) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p.switcher.commitMutex.Lock()
	p.switcher.cancelAttempt = cancel
	p.switcher.commitMutex.Unlock()

	incoming, err := p.catalog.CatchUp(ctx, head, p.usesSection, p.fetcher.OpenObject)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer incoming.Abort()
	p.switcher.incoming.Store(incoming)
	defer p.switcher.incoming.Store(nil)
	p.changes.notifyAll()
	p.logger.Debug("staged generation", "generation", head.Generation)

	input := p.readExportInput(head.Generation)
	if p.config.Prefetch == PrefetchAll {
		err = p.replicateGeneration(ctx, incoming.Reader)
	} else {
		err = p.fetchRequiredIndexes(ctx, incoming.Reader)
	}
	if err != nil {
		return err
	}

	p.switcher.commitMutex.Lock()
	defer p.switcher.commitMutex.Unlock()
	if heldHead := p.local.getState().HeldHead; heldHead != nil && head.Generation > max(heldHead.Generation, p.catalog.Generation()) {
		return errHoldChanged
	}
	if serial := p.states.StateVersion().CertificateSerial; serial != state.Version().CertificateSerial {
		return fmt.Errorf("certificate %d replaced the head's signing key", serial)
	}
	// The export comes first, so that it is in place when status shows the generation.
	if err := p.exportGeneration(ctx, incoming.Reader, state); err != nil {
		return err
	}
	p.switcher.lastExport.Store(&input)
	return incoming.Commit()
}

// fetchRequiredIndexes fetches all required indexes in one round.
func (p *peer) fetchRequiredIndexes(ctx context.Context, generation catalog.Reader) error {
	entries, err := p.listRequiredIndexes(generation)
	if err != nil {
		return err
	}
	if err := p.collectExpiredVersions(entries); err != nil {
		p.logger.Warn("cannot delete expired apt indexes", "error", err)
	}
	return content.FetchEach(ctx, entries, p.fetchUnlessWithdrawn)
}

// listRequiredIndexes returns the apt indexes that clients or the prefetch use.
func (p *peer) listRequiredIndexes(generation catalog.Reader) ([]index.Entry, error) {
	entries, lookupErr := lookupLiveEntries(generation, p.listUsedIndexes())
	suites, selectErr := p.selectPrefetchSuites(generation)
	for _, suite := range suites {
		entries = append(append(entries, suite.Release), suite.Packages...)
	}
	return entries, errors.Join(lookupErr, selectErr)
}

func (p *peer) fetchUnlessWithdrawn(ctx context.Context, entry index.Entry) error {
	if err := p.fetcher.FetchEntry(ctx, entry); !errors.Is(err, store.ErrWithdrawn) {
		return err
	}
	return nil
}

// lookupLiveEntries returns the entries at those paths that are part of generation.
func lookupLiveEntries(generation catalog.Reader, paths []string) ([]index.Entry, error) {
	var entries []index.Entry
	for _, path := range paths {
		record, isFound, err := generation.Lookup(path)
		if err != nil {
			return nil, err
		}
		if isFound && !record.Retired {
			entries = append(entries, record.Entry)
		}
	}
	return entries, nil
}

// waitForSwitch waits until isReached holds or no switch is pending. It returns
// the error of an attempt that fails meanwhile, unless its head was already superseded.
func (p *peer) waitForSwitch(ctx context.Context, isReached func() bool) error {
	isDone := func() bool { return isReached() || !p.needsSwitch() }
	if isDone() {
		return nil
	}
	earlierFailure, target := p.switcher.lastFailure.Load(), p.selectTargetHead(p.states.State())
	p.requestSwitchRetry()
	var switchErr error
	waitErr := p.changes.waitUntil(ctx, func() bool {
		if isDone() {
			return true
		}
		if failure := p.switcher.lastFailure.Load(); failure != nil && failure != earlierFailure && failure.generation >= target.Generation {
			switchErr = failure.err
		}
		return switchErr != nil
	})
	return errors.Join(switchErr, waitErr)
}

// handleHold durably pins the peer to its current generation, or releases it.
func (p *peer) handleHold(_ context.Context, request HoldRequest, _ control.ProgressFunc) (HoldResponse, error) {
	p.switcher.commitMutex.Lock()
	defer p.switcher.commitMutex.Unlock()
	head, _ := p.catalog.Head()
	err := p.local.updateState(func(state *localState) {
		if !request.OnHold {
			state.HeldHead = nil
		} else if state.HeldHead == nil {
			state.HeldHead = &head
		}
	})
	if err == nil && request.OnHold && p.switcher.cancelAttempt != nil {
		p.switcher.cancelAttempt(errHoldChanged)
	}
	p.requestSwitchRetry()
	p.storeHeldSnapshots()
	return HoldResponse{head.Generation}, err
}
