package peer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/store"
)

const (
	// scrubTimeName is the file in the state directory whose modification time is the end of the last scrub.
	scrubTimeName = "scrub-time"
	scrubInterval = 24 * time.Hour
	// minScrubDelay leaves the disk to the first switch after a start.
	minScrubDelay = 30 * time.Second
	// scrubPauseFactor is the ratio of a scrub's pauses to its reading time.
	scrubPauseFactor = 19
	maxScrubPause    = 2 * time.Second
)

func (p *peer) handleVerify(
	ctx context.Context, _ control.Empty, reportProgress control.ProgressFunc,
) (VerifyResponse, error) {
	exportDamageCount, exportErr := p.switcher.VerifyExport(ctx)
	usedBytes, failedHashes := p.store.UsedBytes(), p.retention.ListFailedRepairs()
	result, err := p.store.Verify(ctx, func(progress store.VerifyResult) {
		reportProgress(control.Progress{
			Stage: "verifying", Completed: progress.CheckedBytes, Total: usedBytes, Unit: control.UnitBytes,
		})
	})
	if err != nil {
		return VerifyResponse{}, err
	}
	err = content.FetchEach(ctx, result.Corrupt, func(ctx context.Context, blob index.Blob) error {
		return p.retention.RestoreContent(ctx, blob.SHA256)
	})
	if err != nil {
		return VerifyResponse{}, fmt.Errorf("deleted %d corrupt files, but cannot fetch all of them again: %w",
			len(result.Corrupt), err)
	}
	corruptCount := len(result.Corrupt) + exportDamageCount
	if exportErr == nil && corruptCount > 0 {
		exportErr = p.switcher.RepairExport(ctx)
	}
	if err := content.FetchEach(ctx, failedHashes, p.retention.RestoreContent); err != nil {
		return VerifyResponse{}, errors.Join(exportErr,
			fmt.Errorf("cannot fetch a corrupt file that was deleted earlier: %w", err))
	}
	return VerifyResponse{FileTotals{result.CheckedCount, result.CheckedBytes}, corruptCount}, exportErr
}

// runScrubs periodically verifies the store and the export, so that corrupt data that nobody reads is replaced.
func (p *peer) runScrubs(ctx context.Context) {
	path, delay := p.formatStatePath(scrubTimeName), minScrubDelay
	recordTime := func() {
		if err := durable.WriteFile(path, nil, 0o644); err != nil {
			p.logger.Warn("scrub time not saved", "error", err)
		}
	}
	if info, err := os.Stat(path); p.isStoreNew {
		recordTime()
		delay = scrubInterval
	} else if err == nil && p.exporter == nil {
		// An exporting peer scrubs after each start, because the web server does not verify what it reads.
		delay = max(delay, scrubInterval-time.Since(info.ModTime()).Abs())
	}
	for ; notify.WaitForDelay(ctx, delay); delay = scrubInterval {
		_, exportErr := p.switcher.VerifyExport(ctx)
		if err := errors.Join(exportErr, p.scrubStore(ctx)); err == nil {
			recordTime()
		} else if ctx.Err() == nil {
			p.logger.Error("scrub failed", "error", err)
		}
	}
}

// scrubStore verifies every blob. It begins at a random hash, so that frequent restarts exclude none.
func (p *peer) scrubStore(ctx context.Context) (lastErr error) {
	var firstHash index.Hash
	rand.Read(firstHash[:])
	for _, hasWrapped := range []bool{false, true} {
		for contentHash := range p.store.RecordedHashes() {
			if (slices.Compare(contentHash[:], firstHash[:]) < 0) != hasWrapped {
				continue
			}
			startTime := time.Now()
			if err := p.store.VerifyContent(contentHash); err != nil {
				lastErr = err
			}
			if !notify.WaitForDelay(ctx, min(scrubPauseFactor*time.Since(startTime), maxScrubPause)) {
				return context.Cause(ctx)
			}
		}
	}
	return lastErr
}
