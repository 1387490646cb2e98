// Package scrub verifies a store periodically, so that corrupt data that nobody reads is deleted.
// Its schedule and its position survive restarts, and the time of a suspension counts toward its interval.
package scrub

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// pollInterval is the longest time between two readings of the wall clock. Timers stop during a suspension.
const pollInterval = 10 * time.Second

// Config describes the scrubs of one store. All fields are required.
type Config struct {
	Store  *store.Store
	Logger *slog.Logger
	// TimePath names the file whose modification time is the end of the last pass.
	TimePath string
	// CursorPath names the file that holds the last verified hash of an unfinished pass, or else zeros.
	CursorPath string
	// Interval is the time from the end of a pass to the start of the next.
	Interval time.Duration
	// InitialDelay is the time until the first pass if TimePath does not exist.
	InitialDelay time.Duration
	// MaxStartDelay is the longest time from the call of [Run] until a pass over all blobs is due.
	MaxStartDelay time.Duration
	// StartPass runs before the first blob of a pass.
	StartPass func(context.Context) error
	// ComputePause returns the pause after the verification of a blob of size bytes.
	ComputePause func(size int64, readDuration time.Duration) time.Duration
}

// Run scrubs until ctx is canceled.
func Run(ctx context.Context, config Config) {
	if _, err := os.Stat(config.TimePath); err != nil {
		config.saveTime(time.Now().Add(config.InitialDelay - config.Interval))
		config.MaxStartDelay = min(config.MaxStartDelay, config.InitialDelay)
	}
	cursor := config.readCursor()
	config.saveCursor(cursor) // This allocates the file before the disk is full.
	deadline, isTimeSaved := time.Now().Add(config.MaxStartDelay), true
	for ctx.Err() == nil {
		// Round(0) selects the wall clock.
		delay := min(time.Until(deadline), time.Until(deadline.Round(0)))
		if info, err := os.Stat(config.TimePath); err == nil && isTimeSaved {
			delay = min(delay, config.Interval-time.Since(info.ModTime()).Abs())
		}
		if delay > 0 {
			notify.WaitForDelay(ctx, min(delay, pollInterval))
			continue
		}
		err := config.runPass(ctx, cursor)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			config.Logger.Error("scrub failed", "error", err)
		}
		config.saveCursor(index.Hash{})
		isTimeSaved = err == nil && config.saveTime(time.Now())
		if cursor == (index.Hash{}) {
			deadline = time.Now().Add(config.Interval)
		}
		cursor = index.Hash{}
	}
}

// runPass verifies the blobs whose hashes follow cursor. It continues after an error.
func (c Config) runPass(ctx context.Context, cursor index.Hash) (lastErr error) {
	if cursor == (index.Hash{}) {
		lastErr = c.StartPass(ctx)
	}
	fileCount := 0
	for contentHash := range c.Store.RecordedHashes() {
		if slices.Compare(contentHash[:], cursor[:]) <= 0 {
			continue
		}
		blob, _ := c.Store.LookupHash(contentHash)
		startTime := time.Now()
		if err := c.Store.VerifyContent(contentHash); err != nil {
			lastErr = err
		}
		pause := c.ComputePause(blob.Size, time.Since(startTime))
		fileCount++
		c.saveCursor(contentHash)
		if !notify.WaitForDelay(ctx, pause) {
			return context.Cause(ctx)
		}
	}
	c.Logger.Info("scrub ended", "file_count", fileCount)
	return lastErr
}

// saveTime reports whether it has set the modification time of TimePath to endTime.
func (c Config) saveTime(endTime time.Time) bool {
	err := errors.Join(durable.WriteFile(c.TimePath, nil, 0o644), os.Chtimes(c.TimePath, endTime, endTime))
	if err != nil {
		c.Logger.Warn("scrub time not saved", "error", err)
	}
	return err == nil
}

// readCursor returns zero if CursorPath is missing or truncated.
func (c Config) readCursor() (cursor index.Hash) {
	if encoded, _ := os.ReadFile(c.CursorPath); len(encoded) >= len(cursor) {
		copy(cursor[:], encoded)
	}
	return cursor
}

// saveCursor overwrites CursorPath in place. It needs no sync and ignores errors: a lost write only repeats work.
func (c Config) saveCursor(cursor index.Hash) {
	if file, err := os.OpenFile(c.CursorPath, os.O_WRONLY|os.O_CREATE, 0o644); err == nil {
		_, _ = file.Write(cursor[:])
		_ = file.Close()
	}
}
