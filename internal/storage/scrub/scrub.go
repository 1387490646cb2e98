// Package scrub verifies a store periodically, so that corrupt data that nobody reads is deleted.
// Its schedule and its position survive restarts, and the time of a suspension counts toward its interval.
package scrub

import (
	"context"
	"encoding/binary"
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

// maxClockCorrection is the largest backward step of the wall clock that leaves a saved time valid.
const maxClockCorrection = time.Minute

// positionSize is the size of an encoded position: the hash, and the start time in Unix seconds.
const positionSize = len(index.Hash{}) + 8

// setFileTimes is a variable for fault injection.
var setFileTimes = os.Chtimes

// Config describes the scrubs of one store. All fields are required.
type Config struct {
	Store  *store.Store
	Logger *slog.Logger
	// TimePath names the file whose modification time is the end of the last pass, minus its interruptions.
	TimePath string
	// CursorPath names the file that holds the position of an unfinished pass, or else zeros.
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

// position is the progress of an unfinished pass.
type position struct {
	// cursor is the last verified hash, or zero.
	cursor index.Hash
	// startTime is the wall-clock time at which the pass began, possibly in an earlier process.
	startTime time.Time
}

// Run scrubs until ctx is canceled.
func Run(ctx context.Context, config Config) {
	// deadline supersedes TimePath while that has knownTime: a save may fail, or the file system may clamp the time.
	var knownTime time.Time
	if config.readTime().IsZero() {
		config.saveTime(time.Now().Add(config.InitialDelay - config.Interval))
		knownTime = config.readTime()
		config.MaxStartDelay = min(config.MaxStartDelay, config.InitialDelay)
	}
	pass := config.readPosition()
	config.savePosition(pass) // This allocates the file before the disk is full.
	deadline := time.Now().Add(config.MaxStartDelay)
	for ctx.Err() == nil {
		// Round(0) selects the wall clock.
		delay := min(time.Until(deadline), time.Until(deadline.Round(0)))
		if savedTime := config.readTime(); !savedTime.IsZero() && !savedTime.Equal(knownTime) {
			delay = min(delay, config.computeDelay(savedTime))
		}
		if delay > 0 {
			notify.WaitForDelay(ctx, min(delay, pollInterval))
			continue
		}
		runStartTime, isResumed := time.Now(), pass.cursor != index.Hash{}
		if !isResumed {
			pass.startTime = runStartTime.Round(0)
		}
		err := config.runPass(ctx, pass)
		if ctx.Err() != nil {
			return
		}
		// The files that the pass read first have aged during a stop or a suspension, so endTime excludes those.
		endTime := pass.startTime.Add(time.Since(runStartTime))
		pass = position{}
		config.savePosition(pass)
		if err == nil {
			config.saveTime(endTime)
		} else {
			config.Logger.Error("scrub failed", "error", err)
		}
		knownTime = config.readTime()
		if nextTime := time.Now().Add(config.computeDelay(endTime)); !isResumed || nextTime.Before(deadline) {
			deadline = nextTime
		}
	}
}

// computeDelay returns the time until a pass is due. An endTime in the future does not tell when the last pass ran.
func (c Config) computeDelay(endTime time.Time) time.Duration {
	age := time.Since(endTime)
	if age < -maxClockCorrection {
		return 0
	}
	return c.Interval - max(age, 0)
}

// runPass verifies the blobs whose hashes follow pass.cursor. It continues after an error.
func (c Config) runPass(ctx context.Context, pass position) (lastErr error) {
	if pass.cursor == (index.Hash{}) {
		lastErr = c.StartPass(ctx)
	}
	fileCount := 0
	for contentHash := range c.Store.RecordedHashes() {
		if slices.Compare(contentHash[:], pass.cursor[:]) <= 0 {
			continue
		}
		blob, _ := c.Store.LookupHash(contentHash)
		startTime := time.Now()
		if err := c.Store.VerifyContent(contentHash); err != nil {
			lastErr = err
		}
		pause := c.ComputePause(blob.Size, time.Since(startTime))
		fileCount++
		c.savePosition(position{contentHash, pass.startTime})
		if !notify.WaitForDelay(ctx, pause) {
			return context.Cause(ctx)
		}
	}
	c.Logger.Info("scrub ended", "file_count", fileCount)
	return lastErr
}

// readTime returns the modification time of TimePath, or zero.
func (c Config) readTime() time.Time {
	info, err := os.Stat(c.TimePath)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// saveTime sets the modification time of TimePath to endTime.
func (c Config) saveTime(endTime time.Time) {
	err := errors.Join(durable.WriteFile(c.TimePath, nil, 0o644), setFileTimes(c.TimePath, endTime, endTime))
	if err != nil {
		c.Logger.Warn("scrub time not saved", "error", err)
	}
}

// readPosition returns zero if CursorPath is missing or truncated.
func (c Config) readPosition() (pass position) {
	encoded, _ := os.ReadFile(c.CursorPath)
	info, err := os.Stat(c.CursorPath)
	if err != nil || len(encoded) < positionSize {
		return pass
	}
	startSeconds := int64(binary.BigEndian.Uint64(encoded[copy(pass.cursor[:], encoded):]))
	// The pass began before its last write, even if the clock was corrected between the two.
	pass.startTime = time.Unix(min(startSeconds, info.ModTime().Unix()), 0)
	return pass
}

// savePosition overwrites CursorPath in place. It needs no sync and ignores errors: an outdated
// position has an outdated startTime, so a lost write only repeats work.
func (c Config) savePosition(pass position) {
	encoded := make([]byte, positionSize)
	if pass.cursor != (index.Hash{}) {
		binary.BigEndian.PutUint64(encoded[copy(encoded, pass.cursor[:]):], uint64(pass.startTime.Unix()))
	}
	if file, err := os.OpenFile(c.CursorPath, os.O_WRONLY|os.O_CREATE, 0o644); err == nil {
		_, _ = file.Write(encoded)
		_ = file.Close()
	}
}
