package origin

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/storage/scrub"
	"pkgswarm/internal/storage/store"
)

const scrubCursorFileName = "scrub-cursor"

// scrubRate limits the background verification, in bytes per second. 90 GB take about an hour.
const scrubRate = 32e6

// verificationStallTimeout ends a command's verification that reads no byte.
const verificationStallTimeout = 30 * time.Second

// runScrubLoop verifies the store periodically, so that bit rot in a file that nobody
// requests is found while the archive, a mirror or a peer can still replace it.
func (o *origin) runScrubLoop(ctx context.Context) {
	scrub.Run(ctx, scrub.Config{
		Store: o.store, Logger: o.Logger,
		TimePath: o.joinPath(scrubTimeFileName), CursorPath: o.joinPath(scrubCursorFileName),
		Interval: o.ScrubInterval, InitialDelay: o.ScrubInterval, MaxStartDelay: o.ScrubInterval,
		StartPass: o.store.VerifyUnrecordedFiles,
		ComputePause: func(size int64, readDuration time.Duration) time.Duration {
			return time.Duration(float64(size)/scrubRate*float64(time.Second)) - readDuration
		},
	})
}

// verifyStore deletes the corrupt blobs, which starts their restore.
func (o *origin) verifyStore(ctx context.Context, onProgress func(store.VerifyResult)) error {
	result, err := o.store.Verify(ctx, onProgress)
	if err == nil {
		o.Logger.Info("store verified", "file_count", result.CheckedCount, "corrupt_count", len(result.Corrupt))
	}
	return err
}

// verifyWithProgress is verifyStore for a command. It abandons a verification whose reads are blocked.
func (o *origin) verifyWithProgress(ctx context.Context, reportProgress control.ProgressFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var checkedBytes atomic.Int64
	defer progress.Watch(verificationStallTimeout,
		func() int64 { return o.store.CountHashedBytes() + checkedBytes.Load() },
		func() {
			cancel(fmt.Errorf("read the origin's store: %w for %v; check its disk", progress.ErrStalled,
				verificationStallTimeout))
		})()
	updates, result := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		result <- o.verifyStore(ctx, func(verified store.VerifyResult) {
			checkedBytes.Store(verified.CheckedBytes)
			notify.SendSignal(updates)
		})
	}()
	for usedBytes := o.store.UsedBytes(); ; {
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-updates:
			reportProgress(control.Progress{
				Stage: "verifying stored files", Completed: checkedBytes.Load(), Total: usedBytes,
				Unit: control.UnitBytes,
			})
		}
	}
}
