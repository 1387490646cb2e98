package origin

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

// archivePollInterval is how often the origin compares the archive's roster with its own.
const archivePollInterval = 5 * time.Second

// runArchiveRefreshLoop writes the current roster to an archive that was unmounted or unwritable at a roster change.
func (o *origin) runArchiveRefreshLoop(ctx context.Context) {
	retryPolicy := backoff.Policy{Initial: archivePollInterval, Max: time.Minute}
	for delay, failureCount := archivePollInterval, 0; notify.WaitForDelay(ctx, delay); {
		delay = archivePollInterval
		if !o.pollArchive(ctx) {
			failureCount = 0
		} else if err := o.refreshMetadata(ctx); err != nil {
			if failureCount++; failureCount == 1 && ctx.Err() == nil {
				o.Logger.Warn("roster not written to the archive; retrying", "error", err)
			}
			delay = retryPolicy.ComputeDelay(failureCount)
		}
	}
}

// pollArchive is needsArchiveRefresh, but returns false when ctx ends, even if the archive's file system hangs.
func (o *origin) pollArchive(ctx context.Context) bool {
	result := make(chan bool, 1)
	go func() { result <- o.needsArchiveRefresh() }()
	select {
	case needsRefresh := <-result:
		return needsRefresh
	case <-ctx.Done():
		return false
	}
}

// needsArchiveRefresh reports whether the archive is mounted, and has an earlier roster or missed the last write.
// It returns false during a publish, which writes the archive itself.
func (o *origin) needsArchiveRefresh() bool {
	if o.publishingDirectory.Load() != nil || o.checkSigningKey() != nil || o.checkArchiveNotEmpty() != nil {
		return false
	}
	current := o.states.State()
	for root := range o.openArchives {
		archived := o.readStateBelow(root)
		switch {
		case o.hasFailedRefresh.Load():
			return true
		case archived == nil:
		case archived.Certificate.Serial < current.Certificate.Serial && len(current.Roster.Mirrors) > 0,
			archived.Certificate.Serial == current.Certificate.Serial &&
				archived.Roster.Sequence < current.Roster.Sequence:
			return true
		}
	}
	return false
}

// requestMetadataRefresh makes runArchiveRefreshLoop write the archive directory.
func (o *origin) requestMetadataRefresh() { o.hasFailedRefresh.Store(true) }

// deliverRoster writes a changed roster to the archive directory, and adds to result what mirrors miss.
func (o *origin) deliverRoster(ctx context.Context, result *RosterResult) {
	refreshArchive := func() error { return cmp.Or(o.refreshMetadata(ctx), o.checkArchiveNotEmpty()) }
	if err := o.archiveMonitor.runAccess(refreshArchive); err != nil {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("mirrors get the roster only when the origin can update the archive: %v", err))
	}
}

// readArchiveState returns the state of the archive directory, or nil if it has no valid one.
func (o *origin) readArchiveState(ctx context.Context, _ time.Duration) (*index.SignedState, error) {
	for root := range o.openArchives {
		return o.readStateBelow(root), nil
	}
	return nil, ctx.Err()
}
