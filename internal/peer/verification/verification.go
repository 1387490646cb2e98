// Package verification finds and replaces the corrupt files of a peer's store and export.
package verification

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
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

// Export is the exported tree of a peer. Its methods succeed if there is none.
type Export interface {
	// VerifyExport counts the wrong files, and those that a refresh has yet to add.
	VerifyExport(context.Context) (damagedCount, pendingCount int, err error)
	RepairExport(context.Context) error
}

// Repairer fetches lost files again.
type Repairer interface {
	RefetchContent(context.Context, index.Hash) error
	// ListFailedRepairs returns the hashes for which the last RefetchContent failed.
	ListFailedRepairs() []index.Hash
}

// Verifier holds the dependencies of a verification. All are required.
type Verifier struct {
	Store    *store.Store
	Export   Export
	Repairer Repairer
	Logger   *slog.Logger
}

// Result counts the checked files, and those that were corrupt and are now deleted or restored.
type Result struct {
	FileCount    int   `json:"file_count"`
	TotalSize    int64 `json:"total_size"`
	CorruptCount int   `json:"corrupt_count"`
}

// VerifyFiles hashes every stored file, checks the export, and fetches the corrupt live files again.
func (v *Verifier) VerifyFiles(ctx context.Context, reportProgress control.ProgressFunc) (Result, error) {
	var exportDamageCount, pendingCount int
	var exportErr error
	verifyExport := func() { exportDamageCount, pendingCount, exportErr = v.Export.VerifyExport(ctx) }
	usedBytes, failedHashes := v.Store.UsedBytes(), v.Repairer.ListFailedRepairs()
	// The error of one file does not end the repair of the others.
	result, storeErr := v.Store.VerifyAfter(ctx, verifyExport, func(progress store.VerifyResult) {
		reportProgress(control.Progress{
			Stage: "verifying", Completed: progress.CheckedBytes, Total: usedBytes, Unit: control.UnitBytes,
		})
	})
	if ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	}
	err := content.FetchEach(ctx, result.Corrupt, func(ctx context.Context, blob index.Blob) error {
		return v.Repairer.RefetchContent(ctx, blob.SHA256)
	})
	if err != nil && storeErr == nil {
		storeErr = fmt.Errorf("deleted %d corrupt files, but cannot fetch all of them again: %w",
			len(result.Corrupt), err)
	}
	corruptCount := len(result.Corrupt) + exportDamageCount
	if exportErr == nil && corruptCount+pendingCount > 0 {
		exportErr = v.Export.RepairExport(ctx)
	}
	if storeErr != nil {
		return Result{}, storeErr
	}
	if err := content.FetchEach(ctx, failedHashes, v.Repairer.RefetchContent); err != nil {
		return Result{}, errors.Join(exportErr,
			fmt.Errorf("cannot fetch a corrupt file that was deleted earlier: %w", err))
	}
	return Result{result.CheckedCount, result.CheckedBytes, corruptCount}, exportErr
}

// ScrubConfig describes the periodic verification of one peer.
type ScrubConfig struct {
	StateDirectory string
	// IsVerified is set if this process has written every stored and exported file.
	IsVerified bool
	HasExport  bool
	// WaitForFirstSwitch precedes each pass, because the verification of the export blocks a commit.
	WaitForFirstSwitch func(context.Context)
}

// RunScrubs periodically verifies the store and the export, so that corrupt data that nobody reads is replaced.
func (v *Verifier) RunScrubs(ctx context.Context, peer ScrubConfig) {
	config := scrub.Config{
		Store: v.Store, Logger: v.Logger,
		TimePath:   filepath.Join(peer.StateDirectory, scrubTimeName),
		CursorPath: filepath.Join(peer.StateDirectory, scrubCursorName),
		Interval:   scrubInterval, InitialDelay: firstScrubDelay, MaxStartDelay: scrubInterval,
		StartPass: func(ctx context.Context) error {
			peer.WaitForFirstSwitch(ctx)
			_, _, err := v.Export.VerifyExport(ctx)
			return err
		},
		ComputePause: func(_ int64, readDuration time.Duration) time.Duration {
			return min(scrubPauseFactor*readDuration, maxScrubPause)
		},
	}
	if peer.IsVerified {
		config.InitialDelay = scrubInterval
	} else if peer.HasExport {
		// An exporting peer scrubs after each start, because the web server does not verify what it reads.
		config.MaxStartDelay = firstScrubDelay
	}
	scrub.Run(ctx, config)
}
