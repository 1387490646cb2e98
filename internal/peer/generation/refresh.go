package generation

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// minRefreshInterval batches the removals of one collection or verification.
const minRefreshInterval = time.Second

// ErrIncomplete reports a replica that has not yet checked, fetched or exported all files of its generation.
var ErrIncomplete = errors.New("the replica is checking and fetching the files of its generation")

// replicaTarget determines the files that a replica must have.
type replicaTarget struct {
	// version has the number of the generation, and the version of the roster.
	version        index.StateVersion
	withdrawnCount int
	sectionCount   int
}

// replicaInput summarizes everything that the tree of a complete replica depends on.
type replicaInput struct {
	replicaTarget
	removalCount, lossCount uint64
}

type replicaState struct {
	// removalCount counts the blobs that left the store, and lossCount the live ones among them.
	removalCount, lossCount atomic.Uint64
	// complete is the input of the last pass that stored and exported every file, or nil.
	complete atomic.Pointer[replicaInput]
	// lastFailure is that of the last refresh, or nil.
	lastFailure atomic.Pointer[failure]
	// lacksOptionalFiles is set when the fetch of an index object, a patch or a package delta has failed.
	lacksOptionalFiles atomic.Bool
	// historyObjects maps a generation to the set of the index objects that its head or histories list.
	historyObjects sync.Map
}

// HandleRemoval records that the content with contentHash has left the store.
func (s *Switcher) HandleRemoval(contentHash index.Hash) {
	if s.config.Exporter != nil {
		s.config.Exporter.HandleRemoval(contentHash)
	}
	if s.Newest().IsLive(contentHash) || s.config.Catalog.IsLive(contentHash) {
		s.replica.lossCount.Add(1)
	}
	s.RequestRefresh()
}

// RequestRefresh makes a replica compare its export with its store.
func (s *Switcher) RequestRefresh() {
	s.replica.removalCount.Add(1)
	s.changes.NotifyAll()
}

// CheckReplica returns the generation whose files are all stored, and exported if there is an
// export directory. If that is not true of the current generation, it returns the reason.
func (s *Switcher) CheckReplica() (uint64, error) {
	s.detectDeletedExport()
	input := s.readReplicaInput(s.config.Catalog.Reader)
	if complete := s.replica.complete.Load(); complete != nil {
		// A switch completes the next generation just before it commits that.
		input.version.Generation = max(input.version.Generation, complete.version.Generation)
		input.removalCount = complete.removalCount
		if *complete == input {
			return input.version.Generation, nil
		}
	}
	if last := s.replica.lastFailure.Load(); last != nil && last.generation == s.config.Catalog.Generation() {
		return 0, last.err
	}
	return 0, ErrIncomplete
}

// readReplicaInput must be called before the replication and the export of generation.
func (s *Switcher) readReplicaInput(generation catalog.Reader) replicaInput {
	target := replicaTarget{
		version:        s.config.States.StateVersion(),
		withdrawnCount: len(s.config.States.Roster().Withdrawn),
		sectionCount:   len(generation.LoadedSections()),
	}
	target.version.Generation = generation.Generation()
	return replicaInput{target, s.replica.removalCount.Load(), s.replica.lossCount.Load()}
}

// readRefreshTarget returns zero unless the current generation has all its sections, which a switch loads.
func (s *Switcher) readRefreshTarget() replicaTarget {
	head, hasHead := s.config.Catalog.Head()
	target := s.readReplicaInput(s.config.Catalog.Reader).replicaTarget
	if !hasHead || !s.config.IsInRollout() || target.sectionCount < len(head.Sections) {
		return replicaTarget{}
	}
	return target
}

func (s *Switcher) needsRefresh() bool {
	complete := s.replica.complete.Load()
	input := s.readReplicaInput(s.config.Catalog.Reader)
	return complete == nil || complete.version.Generation <= input.version.Generation && *complete != input
}

// runRefreshes keeps the current generation complete. It runs beside a switch, which may not end for hours.
func (s *Switcher) runRefreshes(ctx context.Context) {
	// The files of an outdated generation are not needed, but an export must apply withdrawals.
	_ = s.changes.WaitUntil(ctx, func() bool {
		return s.config.IsFirstQueryDone() && (s.config.Exporter != nil || !s.IsPending())
	})
	notify.RunForEachInput(ctx, &s.changes, s.readRefreshTarget, s.refreshWithRetries)
}

func (s *Switcher) refreshWithRetries(ctx context.Context, target replicaTarget) {
	failureCount := 0
	for s.changes.WaitUntil(ctx, s.needsRefresh) == nil {
		lossCount := s.replica.lossCount.Load()
		err := s.refreshReplica(ctx)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			failureCount = 0
			s.replica.lastFailure.Store(nil)
			notify.WaitForDelay(ctx, minRefreshInterval)
			continue
		}
		failureCount++
		s.replica.lastFailure.Store(&failure{target.version.Generation, err})
		if failureCount == 1 {
			s.config.Logger.Warn("the replica is incomplete, and will try again", "error", err)
		}
		s.changes.NotifyAll() // The refresh may have found the catalog corrupt.
		s.changes.WaitWithTimeout(ctx, s.computeRetryDelay(failureCount), func() bool {
			return s.replica.lossCount.Load() != lossCount
		})
	}
}

// refreshReplica restores the missing files of the current generation, and applies
// removals and roster changes to the export.
func (s *Switcher) refreshReplica(ctx context.Context) error {
	current := s.config.Catalog.Reader
	// Withdrawn and corrupt files must leave the export before any download. A first export must wait.
	var exportErr error
	if s.isCurrentGenerationExported() {
		s.config.ApplyWithdrawals()
		exportErr = s.exportStoredFiles(ctx)
	}
	input, err := s.storeRequiredFiles(ctx, current)
	if err := errors.Join(exportErr, err); err != nil {
		return err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if current.Generation() != input.version.Generation {
		return nil
	}
	if err := s.exportGeneration(ctx, current, nil, false); err != nil {
		return err
	}
	s.replica.complete.Store(&input)
	return nil
}
