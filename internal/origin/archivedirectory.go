package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/mirrormetadata"
)

// Only a publish waits for a stalled archive. Every other access treats it like an unmounted one.

// archivePollInterval is how often the origin compares the archive's state with its own.
const archivePollInterval = 5 * time.Second

// errUnknownArchive reports that neither the configuration nor the publish log names a directory.
var errUnknownArchive = errors.New("this origin does not know the archive directory")

// runningPublish describes the publish that holds generationLock.
type runningPublish struct {
	directory string
	// startGeneration was the committed generation when the publish began.
	startGeneration uint64
}

// archiveSigner is the origin as a [mirrormetadata.Signer].
type archiveSigner struct{ origin *origin }

func (s archiveSigner) State() *index.SignedState { return s.origin.states.State() }

func (s archiveSigner) SignHead(state *index.SignedState, head index.Head) (*index.SignedState, error) {
	return s.origin.swarm.SignState(s.origin.key, state.Certificate, state.Roster.Roster, &head)
}

func (s archiveSigner) MergeArchivedState(archived *index.SignedState) {
	s.origin.mergeArchivedState(archived)
}

func (o *origin) newExporter() *mirrormetadata.Exporter {
	return &mirrormetadata.Exporter{
		Swarm: o.swarm, Signer: archiveSigner{o}, Catalog: o.catalog, Store: o.store,
		ListIndexObjects: func(ctx context.Context) []index.Blob {
			_, kept := o.listIndexObjects(ctx)
			return kept
		},
	}
}

// selectArchiveDirectory returns the directory that mirrors copy, or "" if it is unknown.
func (o *origin) selectArchiveDirectory() string {
	running := cmp.Or(o.runningPublish.Load(), &runningPublish{})
	return cmp.Or(o.ArchiveDirectory, o.log.Content().ArchiveDirectory, running.directory)
}

// markPublishRunning sets o.runningPublish until markEnded is called. The caller holds generationLock.
func (o *origin) markPublishRunning(directory string) (markEnded func()) {
	o.runningPublish.Store(&runningPublish{directory, o.getCommittedGeneration()})
	return func() { o.runningPublish.Store(nil) }
}

func (o *origin) getCommittedGeneration() uint64 {
	return max(o.states.StateVersion().Generation, o.catalog.Generation())
}

// readArchiveState returns the state of the archive directory, or nil if it has no valid one. It returns an error if
// the directory does not answer within timeout.
func (o *origin) readArchiveState(ctx context.Context, timeout time.Duration) (*index.SignedState, error) {
	directory := o.selectArchiveDirectory()
	if directory == "" {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var state *index.SignedState
	err := o.archiveMonitor.Try(ctx, directory, func(context.Context) error {
		state = mirrormetadata.ReadState(o.swarm, directory)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return state, nil
}

// mergeArchiveState merges the state of the archive directory if it answers as quickly as a mirror must. Otherwise
// runArchiveRefreshLoop merges it later.
func (o *origin) mergeArchiveState(ctx context.Context) *index.SignedState {
	state, err := o.readArchiveState(ctx, stateExchangeTimeout)
	if err != nil && ctx.Err() == nil {
		o.Logger.Warn("state of the archive was not merged", "error", err)
	}
	o.mergeArchivedState(state)
	return state
}

// mergeArchivedState does nothing if archived is nil.
func (o *origin) mergeArchivedState(archived *index.SignedState) {
	if archived == nil {
		return
	}
	if err := o.inheritArchivedWithdrawals(archived); err != nil {
		o.Logger.Error("withdrawals of the archive were not merged", "error", err)
	}
	if err := o.adoptState(archived); err != nil {
		o.Logger.Debug("state of the archive was not merged", "error", err)
	}
}

// refreshMetadata gives the archive directory the current roster.
func (o *origin) refreshMetadata(ctx context.Context) error {
	directory := o.selectArchiveDirectory()
	if directory == "" {
		if len(o.states.Roster().Mirrors) > 0 && o.getCommittedGeneration() > 0 {
			return errUnknownArchive
		}
		return nil
	}
	publishedGeneration := o.log.Content().FindGenerationOf(directory)
	err := o.archiveMonitor.Try(ctx, directory, func(ctx context.Context) error {
		return o.exporter.Refresh(ctx, directory, publishedGeneration)
	})
	if errors.Is(err, mirrormetadata.ErrNoState) && o.getCommittedGeneration() == 0 {
		return nil
	}
	o.needsMetadataRefresh.Store(err != nil)
	return err
}

// requestMetadataRefresh makes runArchiveRefreshLoop write the archive directory.
func (o *origin) requestMetadataRefresh() { o.needsMetadataRefresh.Store(true) }

// deliverRoster writes a changed roster to the archive directory, and adds to result what mirrors miss.
func (o *origin) deliverRoster(ctx context.Context, result *RosterResult) {
	if err := o.refreshMetadata(ctx); err != nil {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("mirrors get the roster only when the origin can update the archive: %v", err))
	}
	if len(result.Withdrawn) == 0 || len(o.states.Roster().Mirrors) == 0 {
		return
	}
	if err := o.checkArchiveHead(ctx); err != nil {
		result.MirrorError = fmt.Sprintf("the withdrawal is in effect, but mirrors may not get it: %v; mount or publish "+
			"the directory that they copy, or name it in the origin's setting archive-directory, and withdraw again", err)
	}
}

// checkArchiveHead returns an error unless the archive directory has the committed head, which identifies it as the
// one that mirrors copy.
func (o *origin) checkArchiveHead(ctx context.Context) error {
	directory, expectedGeneration := o.selectArchiveDirectory(), o.getCommittedGeneration()
	if running := o.runningPublish.Load(); running != nil && running.directory == directory {
		// That publish may have committed a head that it has yet to write.
		expectedGeneration = running.startGeneration
	}
	if expectedGeneration == 0 {
		return nil
	} else if directory == "" {
		return errUnknownArchive
	}
	archived, err := o.readArchiveState(ctx, archiveaccess.StallTimeout)
	switch generation := archived.Version().Generation; {
	case err != nil && o.log.Content().FindGenerationOf(directory) >= expectedGeneration:
		// The directory gets the roster when it answers again.
		return nil
	case err != nil:
		return err
	case generation == 0:
		return fmt.Errorf("%s has no valid %s", directory, index.StatePath)
	case generation < expectedGeneration:
		return fmt.Errorf("%s has generation %d, not %d", directory, generation, expectedGeneration)
	}
	return nil
}

// runArchiveRefreshLoop exchanges states with an archive that was unmounted, hung or unwritable at a roster change.
func (o *origin) runArchiveRefreshLoop(ctx context.Context) {
	retryPolicy := backoff.Policy{Initial: archivePollInterval, Max: time.Minute}
	var mergedVersion index.StateVersion
	var retryTime time.Time
	for failureCount := 0; notify.WaitForDelay(ctx, archivePollInterval); {
		archived, err := o.readArchiveState(ctx, archiveaccess.StallTimeout)
		// A publish writes the archive itself.
		if err != nil || o.runningPublish.Load() != nil || o.checkSigningKey() != nil {
			continue
		}
		if archived.Version() != mergedVersion {
			mergedVersion, retryTime = archived.Version(), time.Time{}
			o.mergeArchivedState(archived)
		}
		if time.Now().Before(retryTime) || !o.needsMetadataRefresh.Load() && !lacksRoster(archived, o.states.State()) {
			continue
		}
		if err := o.refreshMetadata(ctx); err == nil {
			failureCount = 0
		} else {
			if failureCount++; failureCount == 1 && ctx.Err() == nil {
				o.Logger.Warn("roster not written to the archive; retrying", "error", err)
			}
			retryTime = time.Now().Add(retryPolicy.ComputeDelay(failureCount) - archivePollInterval)
		}
	}
}

// lacksRoster reports whether archived, which may be nil, has an earlier roster than current, and must get that one.
func lacksRoster(archived, current *index.SignedState) bool {
	if archived == nil || archived.Certificate.Serial > current.Certificate.Serial {
		return false
	}
	if archived.Certificate.Serial < current.Certificate.Serial {
		return len(current.Roster.Mirrors) > 0
	}
	return archived.Roster.Sequence < current.Roster.Sequence
}
