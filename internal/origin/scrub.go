package origin

import (
	"context"
	"os"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/storage/store"
)

// scrubRate limits the background verification, in bytes per second. 90 GB take about an hour.
const scrubRate = 32e6

// runScrubLoop verifies the store periodically, so that bit rot in a file that nobody
// requests is found while the archive, a mirror or a peer can still replace it.
func (o *origin) runScrubLoop(ctx context.Context) {
	// The modification time of this file keeps restarts from postponing the scrub.
	path := o.joinPath(scrubTimeFileName)
	recordTime := func() {
		if err := durable.WriteFile(path, nil, 0o644); err != nil {
			o.Logger.Warn("scrub time not saved", "error", err)
		}
	}
	delay := o.ScrubInterval
	if info, err := os.Stat(path); err == nil {
		delay -= time.Since(info.ModTime()).Abs()
	} else {
		recordTime()
	}
	for ; notify.WaitForDelay(ctx, delay); delay = o.ScrubInterval {
		startTime := time.Now()
		err := o.verifyStore(ctx, func(progress store.VerifyResult) {
			notify.WaitForDelay(ctx,
				time.Duration(float64(progress.CheckedBytes)/scrubRate*float64(time.Second))-time.Since(startTime))
		})
		if err == nil {
			recordTime()
		} else if ctx.Err() == nil {
			o.Logger.Error("scrub failed", "error", err)
		}
	}
}

// verifyStore deletes the corrupt blobs, which starts their restore.
func (o *origin) verifyStore(ctx context.Context, onProgress func(store.VerifyResult)) error {
	result, err := o.store.Verify(ctx, onProgress)
	if err == nil {
		o.Logger.Info("store verified", "file_count", result.CheckedCount, "corrupt_count", len(result.Corrupt))
	}
	return err
}

// verifyBeforePublish makes a publish import the files whose stored copies are corrupt.
func (p *publication) verifyBeforePublish(ctx context.Context) error {
	usedBytes := p.store.UsedBytes()
	return p.verifyStore(ctx, func(progress store.VerifyResult) {
		p.reportProgress(control.Progress{
			Stage: "verifying stored files", Completed: progress.CheckedBytes, Total: usedBytes,
			Unit: control.UnitBytes,
		})
	})
}
