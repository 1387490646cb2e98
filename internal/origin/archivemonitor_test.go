package origin

import (
	"context"
	"errors"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

func TestOnlyAnArchiveAccessWithoutProgressIsAbandoned(t *testing.T) {
	for name, testCase := range map[string]struct {
		isAccess, hasProgress, isCanceled bool
		expected                          error
	}{
		"hung access":       {isAccess: true, isCanceled: true, expected: errArchiveStalled},
		"slow access":       {isAccess: true, hasProgress: true, isCanceled: true},
		"other slow work":   {isCanceled: true},
		"before a shutdown": {isAccess: true},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			const stepCount, stepDuration = 6, archiveStallTimeout / 2
			var monitor archiveMonitor
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if testCase.isCanceled {
				cancel()
			}
			err := monitor.runDaemon(ctx, func(context.Context) error {
				if testCase.isAccess {
					defer monitor.beginAccess()()
				}
				for range stepCount {
					if time.Sleep(stepDuration); testCase.hasProgress {
						monitor.recordProgress()
					}
				}
				return nil
			})
			if !errors.Is(err, testCase.expected) {
				t.Errorf("%s: expected error %v, actual %v", name, testCase.expected, err)
			}
			time.Sleep(stepCount * stepDuration)
		})
	}
}
