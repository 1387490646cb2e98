package confirmation

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const roundTrip = 50 * time.Millisecond

// server answers after roundTrip, unless it is hung.
type server struct {
	isHung     atomic.Bool
	queryCount atomic.Int64
	// lastStartTime is that of the last successful query.
	lastStartTime atomic.Pointer[time.Time]
}

func (s *server) runQuery(ctx context.Context) bool {
	s.queryCount.Add(1)
	if s.isHung.Load() {
		<-ctx.Done()
		return false
	}
	startTime := time.Now()
	time.Sleep(roundTrip)
	s.lastStartTime.Store(&startTime)
	return true
}

func TestRequestsShareOneQueryInEachLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var remote server
		shared := NewShared(remote.runQuery)
		var requests sync.WaitGroup
		for range 1000 {
			requests.Go(func() {
				requestTime := time.Now()
				isConfirmed := shared.Confirm(t.Context())
				if age := requestTime.Sub(*remote.lastStartTime.Load()); !isConfirmed || age >= Lifetime {
					t.Errorf("expected a confirmation within %v, actual %t after %v", Lifetime, isConfirmed, age)
				}
			})
			time.Sleep(Lifetime / 100)
		}
		requests.Wait()
		if count := remote.queryCount.Load(); count != 10 {
			t.Errorf("queries in 10 lifetimes: expected 10, actual %d", count)
		}
	})
}

func TestOutageDelaysOnlyTheFirstRequestAndItsEndIsDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var remote server
		remote.isHung.Store(true)
		shared, delay := NewShared(remote.runQuery), time.Duration(0)
		for range 600 {
			startTime := time.Now()
			if shared.Confirm(t.Context()) {
				t.Fatal("a hung server has confirmed")
			}
			delay += time.Since(startTime)
			time.Sleep(retryDelay)
		}
		if delay != Timeout {
			t.Errorf("total delay: expected %v, actual %v", Timeout, delay)
		}
		remote.isHung.Store(false)
		for startTime := time.Now(); !shared.Confirm(t.Context()); time.Sleep(roundTrip) {
			if time.Since(startTime) > Lifetime {
				t.Fatalf("no confirmation within %v of the outage's end", Lifetime)
			}
		}
	})
}
