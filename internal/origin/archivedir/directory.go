// Package archivedir keeps the origin's signed state and that of its archive directory, which mirrors copy, equal.
//
// No function of this package waits for a stalled directory. It treats that like an unmounted one.
package archivedir

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/origin/publishlog"
)

const (
	// StateTimeout limits the wait for the directory's state where other sources have one too.
	StateTimeout = 3 * time.Second
	// pollInterval is how often the origin compares the directory's state with its own.
	pollInterval = 5 * time.Second
)

var errUnknown = errors.New("this origin does not know the archive directory")

// Directory is an origin's archive directory. Its methods are safe for concurrent use.
type Directory struct {
	// ConfiguredPath is empty to select the directory of the last publish in Log.
	ConfiguredPath string
	Log            *publishlog.Log
	Writer         *mirrormetadata.Writer
	// CheckSigningKey returns an error if the origin can no longer sign.
	CheckSigningKey func() error
	Logger          *slog.Logger
	// Monitor runs the accesses to this and every other archive.
	Monitor archiveaccess.Monitor

	// runningPublish is nil between publishes.
	runningPublish atomic.Pointer[runningPublish]
	// needsRefresh is set if the directory may lack the last roster or generation.
	needsRefresh atomic.Bool
}

type runningPublish struct {
	directory string
	// startGeneration was the committed generation when the publish began.
	startGeneration uint64
}

// SelectSourcePath returns the directory of the running publish, or else the result of SelectPath.
func (d *Directory) SelectSourcePath() string {
	if running := d.runningPublish.Load(); running != nil {
		return running.directory
	}
	return d.SelectPath()
}

// SelectPath returns the directory that mirrors copy, or "" if it is unknown.
func (d *Directory) SelectPath() string {
	running := cmp.Or(d.runningPublish.Load(), &runningPublish{})
	return cmp.Or(d.ConfiguredPath, d.Log.Content().ArchiveDirectory, running.directory)
}

// MarkPublishRunning records a publish from directory until markEnded is called. Calls must not overlap.
func (d *Directory) MarkPublishRunning(directory string) (markEnded func()) {
	d.runningPublish.Store(&runningPublish{directory, d.getCommittedGeneration()})
	return func() { d.runningPublish.Store(nil) }
}

func (d *Directory) getCommittedGeneration() uint64 {
	return max(d.Writer.Signer.State().Version().Generation, d.Writer.Catalog.Generation())
}

// ReadState returns the state of the archive directory, or nil if it has no valid one. It returns an error if
// the directory does not answer within timeout.
func (d *Directory) ReadState(ctx context.Context, timeout time.Duration) (*index.SignedState, error) {
	directory := d.SelectPath()
	if directory == "" {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var state *index.SignedState
	err := d.Monitor.Try(ctx, directory, func(context.Context) error {
		state = mirrormetadata.ReadState(d.Writer.Swarm, directory)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return state, nil
}

// MergeState merges the state of the archive directory if it answers within StateTimeout. Otherwise
// RunRefreshLoop merges it later.
func (d *Directory) MergeState(ctx context.Context) *index.SignedState {
	state, err := d.ReadState(ctx, StateTimeout)
	if err != nil && ctx.Err() == nil {
		d.Logger.Warn("state of the archive was not merged", "error", err)
	}
	if state != nil {
		d.Writer.Signer.MergeArchivedState(state)
	}
	return state
}

// Refresh gives the archive directory the current roster.
func (d *Directory) Refresh(ctx context.Context) error {
	directory := d.SelectPath()
	if directory == "" {
		if len(d.Writer.Signer.State().Roster.Mirrors) > 0 && d.getCommittedGeneration() > 0 {
			return errUnknown
		}
		return nil
	}
	publishedGeneration := d.Log.Content().FindGenerationOf(directory)
	err := d.Monitor.Try(ctx, directory, func(ctx context.Context) error {
		return d.Writer.Refresh(ctx, directory, publishedGeneration)
	})
	if errors.Is(err, mirrormetadata.ErrNoState) && d.getCommittedGeneration() == 0 {
		return nil
	}
	d.needsRefresh.Store(err != nil)
	return err
}

// RequestRefresh makes RunRefreshLoop write the archive directory.
func (d *Directory) RequestRefresh() { d.needsRefresh.Store(true) }

// CheckHead returns an error unless the archive directory has the committed head, which identifies it as the
// one that mirrors copy.
func (d *Directory) CheckHead(ctx context.Context) error {
	directory, expectedGeneration := d.SelectPath(), d.getCommittedGeneration()
	if running := d.runningPublish.Load(); running != nil && running.directory == directory {
		// That publish may have committed a head that it has yet to write.
		expectedGeneration = running.startGeneration
	}
	if expectedGeneration == 0 {
		return nil
	} else if directory == "" {
		return errUnknown
	}
	archived, err := d.ReadState(ctx, archiveaccess.StallTimeout)
	switch generation := archived.Version().Generation; {
	case err != nil && d.Log.Content().FindGenerationOf(directory) >= expectedGeneration:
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

// RunRefreshLoop exchanges states with an archive that was unmounted, hung or unwritable at a roster change.
func (d *Directory) RunRefreshLoop(ctx context.Context) {
	retryPolicy := backoff.Policy{Initial: pollInterval, Max: time.Minute}
	var mergedVersion index.StateVersion
	var retryTime time.Time
	for failureCount := 0; notify.WaitForDelay(ctx, pollInterval); {
		archived, err := d.ReadState(ctx, archiveaccess.StallTimeout)
		// A publish writes the archive itself.
		if err != nil || d.runningPublish.Load() != nil || d.CheckSigningKey() != nil {
			continue
		}
		if archived.Version() != mergedVersion {
			mergedVersion, retryTime = archived.Version(), time.Time{}
			if archived != nil {
				d.Writer.Signer.MergeArchivedState(archived)
			}
		}
		if time.Now().Before(retryTime) || !d.needsRefresh.Load() && !lacksRoster(archived, d.Writer.Signer.State()) {
			continue
		}
		if err := d.Refresh(ctx); err == nil {
			failureCount = 0
		} else {
			if failureCount++; failureCount == 1 && ctx.Err() == nil {
				d.Logger.Warn("roster not written to the archive; retrying", "error", err)
			}
			retryTime = time.Now().Add(retryPolicy.ComputeDelay(failureCount) - pollInterval)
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
