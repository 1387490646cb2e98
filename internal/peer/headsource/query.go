package headsource

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/trackerclient"
)

const (
	// confirmationTimeout limits Confirm's wait for a tracker. It exceeds the duration of a tracker failover.
	confirmationTimeout = 10 * time.Second
	// serverQueryDelay is the time for which Confirm waits for the tracker alone.
	serverQueryDelay = 300 * time.Millisecond
	// trackerRetryInterval separates the requests of one call to a tracker that may be behind.
	trackerRetryInterval = 500 * time.Millisecond
	// serverTimeout limits the wait for the origin and the mirrors. Their bytes extend it, as a state may be large.
	serverTimeout = 5 * time.Second
	// secondQueryTimeout replaces serverTimeout in the query that precedes the reliance on a neighbor.
	secondQueryTimeout = 8 * time.Second
	// remainingAnswersTimeout limits the wait for the other servers, which may have a newer head,
	// once one has confirmed. It does not apply to the first query after a start.
	remainingAnswersTimeout = time.Second
	// originGraceTime replaces it in a query for withdrawals, once the origin has confirmed.
	originGraceTime = 100 * time.Millisecond
	// minRoundInterval is the time within which calls of Confirm share a query round.
	minRoundInterval = 100 * time.Millisecond
	// neighborAnswerTimeout exceeds the 1 s after which an idle new session exchanges state versions.
	neighborAnswerTimeout = 2 * time.Second
	// polledServerCount is the number of random servers that a periodic poll asks.
	polledServerCount = 3
	// reliableTrackerPollFactor lengthens the poll interval while a tracker pushes heads.
	reliableTrackerPollFactor = 20
	// One in contentServerPollFactor of those polls asks a content server, because a tracker that lies while the
	// mirrors lag would otherwise freeze the peer.
	contentServerPollFactor = 6
	// Without a tracker, each smallSwarmSize peers add 1 to the factor of the poll interval, up to that value.
	// In a larger swarm, a query asks every server only if the origin has not confirmed within sampleTimeout.
	smallSwarmSize = 2000
	sampleTimeout  = remainingAnswersTimeout / 2
	// dialedContactCount is the number of remembered peers that one query dials.
	dialedContactCount = 8
)

// ErrUnconfirmed reports that a newer head may exist.
var ErrUnconfirmed = errors.New("no tracker, origin or mirror confirms that the peer's generation is the newest")

// queryRound is one request to every content server and mirror.
type queryRound struct {
	isConfirmed, hasOriginConfirmed, isDone atomic.Bool
	// waiterCount is the number of calls of Confirm that wait for the round.
	waiterCount atomic.Int32
}

// queryResult names the most reliable source that has confirmed the peer's head.
type queryResult int

const (
	unconfirmed queryResult = iota
	confirmedByCopy
	confirmedByAuthority
)

// Confirm returns nil if a tracker, the origin or a mirror has answered a request that was sent during
// the call, with a head that is not older than the peer's. The signed state then includes that head.
// Otherwise it returns [ErrUnconfirmed]. When ctx ends, it decides at once from the answers so far.
func (s *Source) Confirm(ctx context.Context) error {
	if s.queryState(ctx, false) == unconfirmed {
		return ErrUnconfirmed
	}
	return nil
}

// queryState implements Confirm. With prefersOrigin, it returns at most originGraceTime after the origin's answer.
func (s *Source) queryState(ctx context.Context, prefersOrigin bool) queryResult {
	trackerContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
	var trackerQuery sync.WaitGroup
	defer trackerQuery.Wait()
	defer cancel()
	var tracker queryRound
	trackerQuery.Go(func() {
		tracker.isConfirmed.Store(s.confirmAtTracker(trackerContext))
		tracker.isDone.Store(true)
		s.changes.NotifyAll()
	})
	s.changes.WaitWithTimeout(ctx, serverQueryDelay, func() bool {
		return tracker.isDone.Load() || s.isTrackerUnreliable.Load()
	})
	if tracker.isConfirmed.Load() {
		return confirmedByAuthority
	}
	servers := s.requestRound()
	defer s.changes.NotifyAll()
	defer servers.waiterCount.Add(-1)
	isDone := func() bool {
		areServersDone := servers.isDone.Load() && s.isFirstQueryDone.Load()
		isDecided := servers.isConfirmed.Load() || tracker.isDone.Load()
		return tracker.isConfirmed.Load() || areServersDone && isDecided
	}
	_ = s.changes.WaitUntil(ctx, func() bool { return isDone() || prefersOrigin && servers.hasOriginConfirmed.Load() })
	s.changes.WaitWithTimeout(ctx, originGraceTime, isDone)
	switch {
	case tracker.isConfirmed.Load() || servers.hasOriginConfirmed.Load():
		return confirmedByAuthority
	case servers.isConfirmed.Load():
		return confirmedByCopy
	}
	return unconfirmed
}

// confirmAtTracker repeats its request while the tracker may be behind, as it may just after its start.
func (s *Source) confirmAtTracker(ctx context.Context) bool {
	for {
		err := s.config.SynchronizeTracker(ctx)
		if !errors.Is(err, trackerclient.ErrMayBeBehind) || !notify.WaitForDelay(ctx, trackerRetryInterval) {
			return err == nil
		}
	}
}

// Refresh is like Confirm, but before it returns [ErrUnconfirmed] it lets remembered peers send their state.
func (s *Source) Refresh(ctx context.Context) error {
	previous := s.config.States.State()
	err := s.Confirm(ctx)
	if err != nil && len(s.ListContacts()) > 0 {
		s.waitForNeighborState(ctx, previous)
	}
	return err
}

func (s *Source) waitForNeighborState(ctx context.Context, previous *index.SignedState) {
	s.changes.WaitWithTimeout(ctx, neighborAnswerTimeout, func() bool { return s.config.States.State() != previous })
}

func (s *Source) requestRound() *queryRound {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nextRound == nil {
		s.nextRound = &queryRound{}
		s.changes.NotifyAll()
	}
	s.nextRound.waiterCount.Add(1)
	return s.nextRound
}

func (s *Source) isRoundRequested() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.nextRound != nil
}

func (s *Source) takeRequestedRound() *queryRound {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	round := s.nextRound
	s.nextRound = nil
	return round
}

// Run asks every source after the start and for Confirm, and a few periodically, until ctx is canceled.
func (s *Source) Run(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	queries.Go(func() {
		s.runFirstQuery(ctx)
		queries.Go(func() { s.runSecondQuery(ctx) })
		s.runPolls(ctx)
	})
	queries.Go(func() { s.runInterruptionQueries(ctx) })
	// Rounds overlap, so that a server that hangs in one does not delay the next.
	for ctx.Err() == nil && s.changes.WaitUntil(ctx, s.isRoundRequested) == nil {
		round := s.takeRequestedRound()
		queries.Go(func() { s.runRound(ctx, round) })
		if s.isTrackerUnreliable.Load() {
			s.connectNeighbors()
		}
		notify.WaitForDelay(ctx, minRoundInterval)
	}
}

func (s *Source) runInterruptionQueries(ctx context.Context) {
	for ctx.Err() == nil && s.changes.WaitUntil(ctx, s.IsInterrupted) == nil {
		interruptionCount := s.interruptionCount.Load()
		queryContext, cancel := context.WithTimeout(ctx, serverTimeout)
		if s.Confirm(queryContext) == nil { // As after a start, stored files are also served without an answer.
			s.recordAnswer()
		}
		cancel()
		s.queriedInterruptionCount.Store(interruptionCount)
		s.config.OnProgress()
		s.changes.NotifyAll()
	}
}

// runRound ends round serverTimeout after its last waiter has left, so that abandoned rounds do not fill a slow link.
func (s *Source) runRound(ctx context.Context, round *queryRound) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		_ = s.changes.WaitUntil(ctx, func() bool { return round.waiterCount.Load() == 0 })
		notify.WaitForDelay(ctx, serverTimeout)
		cancel()
	})
	s.queryAllServers(ctx, round, remainingAnswersTimeout)
}

func (s *Source) runFirstQuery(ctx context.Context) {
	var serverQuery sync.WaitGroup
	serverQuery.Go(func() { s.queryAllServers(ctx, &queryRound{}, serverTimeout) })
	timeoutContext, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	if s.config.SynchronizeTracker(timeoutContext) == nil {
		s.hasTrackerAnswer.Store(true)
		s.changes.NotifyAll()
	} else if s.connectNeighbors() {
		s.waitForNeighborState(timeoutContext, s.config.States.State())
	}
	serverQuery.Wait()
	s.isFirstQueryDone.Store(true)
	s.config.OnProgress()
	s.changes.NotifyAll()
}

// runSecondQuery lets a slow server answer before a neighbor, which may have missed the same withdrawals, replaces it.
func (s *Source) runSecondQuery(ctx context.Context) {
	if !s.hasAnswer.Load() {
		queryContext, cancel := progress.WithTimeout(ctx, secondQueryTimeout)
		defer cancel()
		s.queryServers(queryContext, s.listServers(), func(bool) {})
	}
	if ctx.Err() == nil {
		s.areServersExhausted.Store(true)
		s.acceptTrustedVersion()
	}
}

func (s *Source) connectNeighbors() bool {
	return s.config.ConnectNeighbors(SampleItems(s.ListContacts(), dialedContactCount))
}

// queryAllServers completes round when every server has answered, failed or timed out, at most
// timeoutAfterConfirmation after the first confirmation.
func (s *Source) queryAllServers(ctx context.Context, round *queryRound, timeoutAfterConfirmation time.Duration) {
	ctx, cancel := progress.WithTimeout(ctx, serverTimeout)
	defer cancel()
	s.queryServers(ctx, s.listServers(), func(isOrigin bool) {
		if !round.isConfirmed.Swap(true) {
			time.AfterFunc(timeoutAfterConfirmation, cancel)
		}
		if isOrigin {
			round.hasOriginConfirmed.Store(true)
			s.changes.NotifyAll()
		}
	})
	round.isDone.Store(true)
	s.changes.NotifyAll()
}

func (s *Source) runPolls(ctx context.Context) {
	for tickCount := 1; notify.WaitForDelay(ctx, backoff.AddJitter(s.config.PollInterval)); tickCount++ {
		isTrackerUnreliable := s.isTrackerUnreliable.Load()
		pollFactor := reliableTrackerPollFactor
		if isTrackerUnreliable {
			pollFactor = min(1+s.config.EstimateSwarmSize()/smallSwarmSize, pollFactor)
			s.connectNeighbors()
		}
		if tickCount%pollFactor != 0 {
			continue
		}
		serverURLs := s.config.States.Roster().Mirrors
		if isTrackerUnreliable || len(serverURLs) < polledServerCount {
			serverURLs = s.listServers()
		}
		serverURLs = SampleItems(serverURLs, polledServerCount)
		if !isTrackerUnreliable && tickCount%(pollFactor*contentServerPollFactor) == 0 {
			roster := s.config.States.Roster().OmitReplica(s.config.ReplicaKey)
			serverURLs = append(SampleItems(roster.ContentServerURLs(), 1),
				SampleItems(roster.Mirrors, polledServerCount-1)...)
		}
		pollContext, cancel := progress.WithTimeout(ctx, serverTimeout)
		s.queryServers(pollContext, serverURLs, func(bool) {})
		cancel()
	}
}
