package testcheck

import (
	"sync"
	"testing"
	"time"
)

// With synctest.Test instead, the race detector aborts this test.
func TestBubbleSurvivesConcurrentTimers(t *testing.T) {
	RunInBubble(t, func(t *testing.T) {
		startTime := time.Now()
		var waiters sync.WaitGroup
		for range 16 {
			waiters.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		waiters.Wait()
		if elapsed := time.Since(startTime); elapsed != 0 {
			t.Errorf("virtual time: expected 0, actual %v", elapsed)
		}
	})
}
