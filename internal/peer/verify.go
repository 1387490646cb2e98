package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/scrub"
	"pkgswarm/internal/storage/store"
)

const (
	scrubTimeName   = "scrub-time"
	scrubCursorName = "scrub-cursor"
	scrubInterval   = 24 * time.Hour
	// firstScrubDelay leaves the disk to the first switch after a start.
	firstScrubDelay = 30 * time.Second
	// scrubPauseFactor is the ratio of a scrub's pauses to its reading time.
	scrubPauseFactor = 19
	maxScrubPause    = 2 * time.Second
)

func (p *peer) handleVerify(
	ctx context.Context, _ control.Empty, reportProgress control.ProgressFunc,
) (VerifyResponse, error) {
	var exportDamageCount, pendingCount int
	var exportErr error
	verifyExport := func() { exportDamageCount, pendingCount, exportErr = p.switcher.VerifyExport(ctx) }
	usedBytes, failedHashes := p.store.UsedBytes(), p.retention.ListFailedRepairs()
	// The error of one file does not end the repair of the others.
	result, storeErr := p.store.VerifyAfter(ctx, verifyExport, func(progress store.VerifyResult) {
		reportProgress(control.Progress{
			Stage: "verifying", Completed: progress.CheckedBytes, Total: usedBytes, Unit: control.UnitBytes,
		})
	})
	if ctx.Err() != nil {
		return VerifyResponse{}, context.Cause(ctx)
	}
	err := content.FetchEach(ctx, result.Corrupt, func(ctx context.Context, blob index.Blob) error {
		return p.retention.RestoreContent(ctx, blob.SHA256)
	})
	if err != nil && storeErr == nil {
		storeErr = fmt.Errorf("deleted %d corrupt files, but cannot fetch all of them again: %w",
			len(result.Corrupt), err)
	}
	corruptCount := len(result.Corrupt) + exportDamageCount
	if exportErr == nil && corruptCount+pendingCount > 0 {
		exportErr = p.switcher.RepairExport(ctx)
	}
	if storeErr != nil {
		return VerifyResponse{}, storeErr
	}
	if err := content.FetchEach(ctx, failedHashes, p.retention.RestoreContent); err != nil {
		return VerifyResponse{}, errors.Join(exportErr,
			fmt.Errorf("cannot fetch a corrupt file that was deleted earlier: %w", err))
	}
	return VerifyResponse{FileTotals{result.CheckedCount, result.CheckedBytes}, corruptCount}, exportErr
}

// runScrubs periodically verifies the store and the export, so that corrupt data that nobody reads is replaced.
func (p *peer) runScrubs(ctx context.Context) {
	config := scrub.Config{
		Store: p.store, Logger: p.logger,
		TimePath: p.formatStatePath(scrubTimeName), CursorPath: p.formatStatePath(scrubCursorName),
		Interval: scrubInterval, InitialDelay: firstScrubDelay, MaxStartDelay: scrubInterval,
		StartPass: func(ctx context.Context) error {
			p.waitForFirstSwitch(ctx) // The verification of the export blocks a commit.
			_, _, err := p.switcher.VerifyExport(ctx)
			return err
		},
		ComputePause: func(_ int64, readDuration time.Duration) time.Duration {
			return min(scrubPauseFactor*readDuration, maxScrubPause)
		},
	}
	if p.isStoreNew && (p.exporter == nil || !p.exporter.IsPresent()) {
		config.InitialDelay = scrubInterval
	} else if p.exporter != nil {
		// An exporting peer scrubs after each start, because the web server does not verify what it reads.
		config.MaxStartDelay = firstScrubDelay
	}
	scrub.Run(ctx, config)
}
