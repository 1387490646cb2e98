package scrub

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

func TestClampedModificationTimeDoesNotChangeTheSchedule(t *testing.T) {
	defer func() { setFileTimes = os.Chtimes }()
	// The clock of synctest starts in the year 2000.
	for _, year := range []int{1980, 2037} {
		clampedTime := time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)
		setFileTimes = func(path string, _, _ time.Time) error { return os.Chtimes(path, clampedTime, clampedTime) }
		testcheck.RunInBubble(t, func(t *testing.T) {
			blobs, err := store.Open(t.TempDir(), store.Options{})
			testcheck.RequireNoError(t, err)
			defer blobs.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 150*time.Minute)
			defer cancel()
			expected := []time.Duration{time.Minute, 61 * time.Minute, 121 * time.Minute}
			var actual []time.Duration
			startTime := time.Now()
			Run(ctx, Config{
				Store: blobs, Logger: slog.New(slog.DiscardHandler),
				TimePath: filepath.Join(t.TempDir(), "time"), CursorPath: filepath.Join(t.TempDir(), "cursor"),
				Interval: time.Hour, InitialDelay: time.Minute, MaxStartDelay: time.Hour,
				StartPass: func(context.Context) error {
					if actual = append(actual, time.Since(startTime)); len(actual) > len(expected) {
						cancel()
					}
					return nil
				},
				ComputePause: func(int64, time.Duration) time.Duration { return 0 },
			})
			if !slices.Equal(expected, actual) {
				t.Errorf("pass times with clamping to %d: expected %v, actual %v", year, expected, actual)
			}
		})
	}
}
