package generation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

// supersededStallTimeout is the time without a received byte after which a newer head ends an attempt.
// An attempt that progresses continues, so that frequent publishes cannot prevent every commit.
const supersededStallTimeout = 3 * time.Second

var errTargetChanged = errors.New("a hold or a newer head has replaced the target of the switch")

func (s *Switcher) runSwitches(ctx context.Context) {
	defer s.stopEarlyFetches()
	failureCount, isFirstAttempt := 0, true
	for ctx.Err() == nil && s.changes.WaitUntil(ctx, s.IsPending) == nil {
		startTime := time.Now()
		state := s.config.States.State()
		newestState := state
		head := s.selectTarget(state)
		// The exported generation needs no source, so it precedes any later one.
		if exported := s.selectExportedTarget(); exported != nil && (isFirstAttempt || hasHead(exported, head)) {
			head, state = exported.Head.Head, exported
		}
		isFirstAttempt = false
		s.isRetryRequested.Store(false)
		switch err := s.attemptSwitch(ctx, head, state); {
		case err == nil:
			failureCount = 0
			s.lastFailure.Store(nil)
			s.changes.NotifyAll()
			s.config.OnSwitch()
			duration := time.Since(startTime).Round(time.Millisecond)
			s.config.Logger.Info("switched generation", "generation", head.Generation, "duration", duration)
		case ctx.Err() == nil && !errors.Is(err, errTargetChanged):
			failureCount++
			err = fmt.Errorf("switch to generation %d: %w", head.Generation, err)
			s.lastFailure.Store(&failure{head.Generation, err})
			s.dropUnavailableSections()
			s.changes.NotifyAll()
			s.config.Logger.Warn("staying on the current generation",
				"generation", s.config.Catalog.Generation(), "error", err)
			s.changes.WaitWithTimeout(ctx, s.computeRetryDelay(failureCount), func() bool {
				return s.isRetryRequested.Load() || s.config.States.State() != newestState
			})
		}
	}
}

func (s *Switcher) computeRetryDelay(failureCount int) time.Duration {
	return backoff.Policy{Initial: time.Second, Max: s.config.MaxRetryDelay}.ComputeDelay(failureCount)
}

// attemptSwitch runs switchGeneration until it ends, or until a hold or a newer head cancels it.
func (s *Switcher) attemptSwitch(ctx context.Context, head index.Head, state *index.SignedState) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	s.commitMutex.Lock()
	s.cancelAttempt = cancel
	s.commitMutex.Unlock()
	watcher.Go(func() {
		s.waitUntilSupersededAndStalled(ctx, head)
		cancel(errTargetChanged)
	})
	if err := s.switchGeneration(ctx, head, state); err != nil {
		s.stopEarlyFetches()
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (s *Switcher) waitUntilSupersededAndStalled(ctx context.Context, head index.Head) {
	_ = s.changes.WaitUntil(ctx, func() bool {
		return s.selectTarget(s.config.States.State()).Generation > head.Generation
	})
	for {
		earlierCount, earlierBytes := s.config.ReadProgress()
		if !notify.WaitForDelay(ctx, supersededStallTimeout) {
			return
		}
		downloadCount, receivedBytes := s.config.ReadProgress()
		if min(earlierCount, downloadCount) > 0 && receivedBytes == earlierBytes {
			return
		}
	}
}

// switchGeneration stages head, stores the files that must be present when it is
// shown, and commits it. A crash at any step leaves the previous generation current.
func (s *Switcher) switchGeneration(ctx context.Context, head index.Head, state *index.SignedState) error {
	// An architecture that leaves the archive later does not stop the export.
	if err := s.config.Selection.CheckArchitectures(head); err != nil && s.config.Catalog.Generation() == 0 {
		return err
	}
	incoming, err := s.config.Catalog.CatchUp(s.markIfAwaited(ctx), head, s.usesSection, s.startEarlyFetches(ctx, head))
	if err != nil {
		s.config.OnAbort(s.config.Catalog.Reader)
		return err
	}
	defer incoming.Abort()
	s.incoming.Store(incoming)
	defer s.incoming.Store(nil)
	s.changes.NotifyAll()
	s.config.Logger.Debug("staged generation", "generation", head.Generation)
	// A removal that began earlier may delete a file that the staged generation has made live again.
	s.config.Store.WaitForRemovals()

	if s.isExportAhead() {
		err = s.adoptExportedFiles(ctx, incoming)
	}
	var input replicaInput
	if err == nil {
		input, err = s.storeRequiredFiles(ctx, incoming.Reader)
	}
	if err == nil {
		err = s.commitGeneration(ctx, incoming, state, input)
	}
	if err != nil {
		s.config.OnAbort(incoming.Reader)
	}
	return err
}

// storeRequiredFiles repeats its pass until the store has lost no live file during one.
// It returns the input of that pass.
func (s *Switcher) storeRequiredFiles(ctx context.Context, generation catalog.Reader) (replicaInput, error) {
	storeFiles := s.fetchRequiredIndexes
	if s.config.IsReplica {
		storeFiles = s.replicateGeneration
	}
	for {
		input := s.readReplicaInput(generation)
		err := storeFiles(ctx, generation)
		if err != nil || s.replica.lossCount.Load() == input.lossCount {
			return input, err
		}
	}
}

func (s *Switcher) commitGeneration(
	ctx context.Context, incoming *catalog.Incoming, state *index.SignedState, input replicaInput,
) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	heldHead := s.config.Local.State().HeldHead
	if heldHead != nil && incoming.Generation() > max(heldHead.Generation, s.config.Catalog.Generation()) {
		return errTargetChanged
	}
	if serial := s.config.States.StateVersion().CertificateSerial; serial != state.Version().CertificateSerial &&
		state != s.initialExport {
		return fmt.Errorf("certificate %d replaced the head's signing key", serial)
	}
	// The export comes first, so that it is in place when status shows the generation.
	switch err := s.exportGeneration(ctx, incoming.Reader, state, false); {
	case err == nil:
		s.replica.complete.Store(&input)
	case !errors.Is(err, errExportAhead) && !errors.Is(err, export.ErrCleanup): // The next refresh reports those.
		return err
	}
	return incoming.Commit()
}

// fetchRequiredIndexes fetches all required indexes in one round, whatever the store's limits.
func (s *Switcher) fetchRequiredIndexes(ctx context.Context, generation catalog.Reader) error {
	// The peer has already shown a held generation, and no other node may have its indexes any more.
	if held := s.config.Local.State().HeldHead; held != nil && held.Generation == generation.Generation() {
		return nil
	}
	entries, err := s.config.ListRequiredFiles(generation)
	if err != nil {
		return err
	}
	return content.FetchEach(s.markIfAwaited(ctx), entries, func(ctx context.Context, entry index.Entry) error {
		reservation, err := s.config.Store.AcquireRequired(entry.Blob)
		if err != nil {
			return store.IgnoreWithdrawn(fmt.Errorf("%s: %w", entry.Path, err))
		}
		defer reservation.Release()
		return s.fetchUnlessWithdrawn(ctx, entry)
	})
}

func (s *Switcher) fetchUnlessWithdrawn(ctx context.Context, entry index.Entry) error {
	return store.IgnoreWithdrawn(s.config.Fetcher.FetchEntry(ctx, entry))
}

// markIfAwaited gives the fetches of ctx a client's priority if a client waits for the switch.
// Without a generation, the next client will.
func (s *Switcher) markIfAwaited(ctx context.Context) context.Context {
	if s.waiterCount.Load() == 0 && s.config.Catalog.Generation() > 0 {
		return ctx
	}
	return demand.WithClient(ctx, demand.NewClient(), 0)
}
