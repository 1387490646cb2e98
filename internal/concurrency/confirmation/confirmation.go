// Package confirmation lets the requests of a node share the query which confirms that its state is current.
package confirmation

import (
	"context"
	"sync"
	"time"
)

const (
	// Lifetime is the time from the start of a query for which its success is valid. A writer that waits this long
	// after its commit knows that every later request is answered from a query that followed the commit.
	Lifetime = time.Second
	// Timeout limits a query. It is below the default source timeout, for which an isolated peer may delay apt.
	Timeout = 700 * time.Millisecond
	// retryDelay separates a failed query from the next.
	retryDelay = 100 * time.Millisecond
	// outageFactor multiplies the duration of a query that has failed or timed out to the time for which
	// [Shared.Confirm] does not wait. An outage thus delays a client by at most an eighth, and a query that fails at
	// once hides no change for long.
	outageFactor = 7
)

// Shared starts at most one successful query in each [Lifetime], except for [Shared.ConfirmNow], and none without a
// request.
// It is safe for concurrent use.
type Shared struct {
	runQuery func(context.Context) (isConfirmed bool)

	// mutex guards the fields below.
	mutex sync.Mutex
	// last is nil before the first query.
	last *Query
	// outage is the query that ended last, if that has failed or timed out.
	outage *Query
}

// Query is one call of the function passed to [NewShared].
type Query struct {
	startTime time.Time
	// done is closed once the fields below are set.
	done        chan struct{}
	isConfirmed bool
	duration    time.Duration
}

// NewShared takes a function that asks other nodes, applies their answers, and returns once its context ends.
func NewShared(runQuery func(context.Context) (isConfirmed bool)) *Shared {
	return &Shared{runQuery: runQuery}
}

// Confirm waits for the result of [Shared.StartQuery], except during an outage.
func (s *Shared) Confirm(ctx context.Context) (isConfirmed bool) {
	query := s.StartQuery()
	s.mutex.Lock()
	isOutage := s.outage != nil && !query.isDone() && s.outage.measureAge() < (1+outageFactor)*s.outage.duration
	s.mutex.Unlock()
	return !isOutage && query.Wait(ctx)
}

// ConfirmNow is [Shared.Confirm] by a query that starts after the call, for changes whose writer does not wait for
// [Lifetime]. Concurrent calls share it.
func (s *Shared) ConfirmNow(ctx context.Context) (isConfirmed bool) {
	callTime := time.Now()
	return s.Confirm(ctx) && s.startQuerySince(callTime).Wait(ctx)
}

// StartQuery returns the last query if that is still valid, and otherwise starts one.
func (s *Shared) StartQuery() *Query { return s.startQuerySince(time.Time{}) }

func (s *Shared) startQuerySince(minStartTime time.Time) *Query {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.last != nil && s.last.isValid() && !s.last.startTime.Before(minStartTime) {
		return s.last
	}
	query := &Query{startTime: time.Now(), done: make(chan struct{})}
	s.last = query
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), Timeout)
		defer cancel()
		isConfirmed := s.runQuery(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		query.isConfirmed, query.duration, s.outage = isConfirmed, query.measureAge(), nil
		// A query that a suspension has prolonged says nothing about the other nodes.
		if (!isConfirmed || ctx.Err() != nil) && query.duration < Lifetime {
			s.outage = query
		}
		close(query.done)
	}()
	return query
}

// Wait reports whether the query succeeds before ctx ends.
func (q *Query) Wait(ctx context.Context) (isConfirmed bool) {
	select {
	case <-q.done:
		return q.isConfirmed
	case <-ctx.Done():
		return false
	}
}

func (q *Query) isDone() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

func (q *Query) isValid() bool {
	age := q.measureAge()
	return age < Lifetime && (!q.isDone() || q.isConfirmed || age < q.duration+retryDelay)
}

// measureAge also reads the wall clock, because the monotonic one stops during a suspension.
func (q *Query) measureAge() time.Duration {
	return max(time.Since(q.startTime), time.Since(q.startTime.Round(0)))
}
