package origin

import (
	"context"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/storage/scrub"
	"pkgswarm/internal/storage/store"
)

const scrubCursorFileName = "scrub-cursor"

// scrubRate limits the background verification, in bytes per second. 90 GB take about an hour.
const scrubRate = 32e6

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

// verifyWithProgress is verifyStore for a command.
func (o *origin) verifyWithProgress(ctx context.Context, reportProgress control.ProgressFunc) error {
	usedBytes := o.store.UsedBytes()
	return o.verifyStore(ctx, func(progress store.VerifyResult) {
		reportProgress(control.Progress{
			Stage: "verifying stored files", Completed: progress.CheckedBytes, Total: usedBytes,
			Unit: control.UnitBytes,
		})
	})
}
