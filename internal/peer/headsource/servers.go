package headsource

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// listServers returns the URLs of the content servers and the mirrors. A replica cannot confirm its own state.
func (s *Source) listServers() []string {
	roster := s.config.States.Roster().OmitReplica(s.config.ReplicaKey)
	return append(roster.ContentServerURLs(), roster.Mirrors...)
}

// queryServers adopts the states at serverURLs, and calls onConfirmation for each that has the newest head.
// A large swarm first asks the origin and a sample, and the other servers only if the origin does not confirm.
// While the size is unknown, the tracker has sampleTimeout to report it.
func (s *Source) queryServers(ctx context.Context, serverURLs []string, onConfirmation func(isOrigin bool)) {
	query := &serverQuery{Source: s, roster: s.config.States.Roster(), onConfirmation: onConfirmation}
	size := s.config.EstimateSwarmSize()
	if (size == 0 || size >= smallSwarmSize) && len(serverURLs) > polledServerCount {
		isOrigin := func(serverURL string) bool { return serverURL == query.roster.OriginURL }
		serverURLs = slices.DeleteFunc(SampleItems(serverURLs, len(serverURLs)), isOrigin)
		query.startRequests(ctx, append(serverURLs[:polledServerCount-1:polledServerCount-1], query.roster.OriginURL))
		s.changes.WaitWithTimeout(ctx, sampleTimeout, func() bool {
			size = s.config.EstimateSwarmSize()
			return query.isOriginDone.Load() && (size > 0 || !query.hasOriginConfirmed.Load())
		})
		if serverURLs = serverURLs[polledServerCount-1:]; query.hasOriginConfirmed.Load() && size >= smallSwarmSize {
			serverURLs = nil
		}
	}
	query.startRequests(ctx, serverURLs)
	query.requests.Wait()
	s.hasServerContact.Store(query.hasServerAnswer.Load())
}

// ProbeMirrors asks a sample of the mirrors for their state. The first valid one clears AreMirrorsUnreachable.
func (s *Source) ProbeMirrors(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.config.FetchStates(ctx, SampleItems(s.config.States.Roster().Mirrors, polledServerCount), func(encoded []byte) {
		if s.Receive(encoded) == nil {
			s.SetMirrorsReachable(true)
			cancel()
		}
	})
}

// serverQuery is the state of one call of queryServers.
type serverQuery struct {
	*Source
	roster         index.Roster
	onConfirmation func(isOrigin bool)
	requests       sync.WaitGroup

	hasServerAnswer, hasMirrorAnswer, hasOriginConfirmed, isOriginDone atomic.Bool
}

func (q *serverQuery) startRequests(ctx context.Context, serverURLs []string) {
	contentServerURLs := q.roster.ContentServerURLs()
	var mirrorURLs []string
	for _, serverURL := range serverURLs {
		switch {
		case serverURL == q.roster.OriginURL:
			q.requests.Go(func() { q.queryOrigin(ctx) })
		case slices.Contains(contentServerURLs, serverURL):
			// A replica may be behind, so it confirms a state only as a mirror does.
			q.requests.Go(func() { q.fetchStates(ctx, []string{serverURL}, q.confirmHead) })
		default:
			mirrorURLs = append(mirrorURLs, serverURL)
		}
	}
	if len(mirrorURLs) > 0 {
		q.requests.Go(func() { q.queryMirrors(ctx, mirrorURLs) })
	}
}

func (q *serverQuery) queryOrigin(ctx context.Context) {
	q.fetchStates(ctx, []string{q.roster.OriginURL}, func() {
		q.hasAuthorityAnswer.Store(true)
		q.hasOriginConfirmed.Store(true)
		q.recordAnswer()
		q.onConfirmation(true)
	})
	q.isOriginDone.Store(true)
	q.changes.NotifyAll()
}

func (q *serverQuery) queryMirrors(ctx context.Context, mirrorURLs []string) {
	if q.config.HasExport {
		q.queryMirrorsOfExporter(ctx, mirrorURLs)
	} else if q.fetchStates(ctx, mirrorURLs, q.confirmHead) {
		q.hasMirrorAnswer.Store(true)
	}
	// A query that the origin's confirmation has canceled says nothing about a slow mirror.
	if hasAnswer := q.hasMirrorAnswer.Load(); hasAnswer || !errors.Is(context.Cause(ctx), context.Canceled) {
		q.areMirrorsUnreachable.Store(!hasAnswer)
	}
}

// queryMirrorsOfExporter accepts a confirmation only from a mirror that cannot be a copy of this peer's export.
func (q *serverQuery) queryMirrorsOfExporter(ctx context.Context, mirrorURLs []string) {
	var requests sync.WaitGroup
	for _, mirrorURL := range mirrorURLs {
		requests.Go(func() {
			var hasNewestHead bool
			if q.fetchStates(ctx, []string{mirrorURL}, func() { hasNewestHead = true }) {
				q.hasMirrorAnswer.Store(true)
			}
			if hasNewestHead && q.config.LacksExport(ctx, mirrorURL) {
				q.confirmHead()
			}
		})
	}
	requests.Wait()
}

func (q *serverQuery) confirmHead() {
	q.recordAnswer()
	q.onConfirmation(false)
}

// fetchStates calls onNewestHead for each server that has the newest head. It reports whether one has a valid state.
func (q *serverQuery) fetchStates(ctx context.Context, serverURLs []string, onNewestHead func()) (hasAnswer bool) {
	q.config.FetchStates(ctx, serverURLs, func(encodedState []byte) {
		if q.Receive(encodedState) != nil {
			return
		}
		hasAnswer = true
		q.hasServerAnswer.Store(true)
		if q.config.States.State().HasHeadOf(encodedState) {
			onNewestHead()
		}
	})
	return hasAnswer
}
