package scheduler

import (
	"slices"

	"pkgswarm/internal/format/wire/sessionpb"
)

func (d *download) isSubscribedAt(n *neighbor) bool {
	if n.kind == contentServerNeighbor {
		return d.servers.contentServer == n.contentServer
	}
	return d.started && d.locality.permitsSource(n) && (!d.relay.active || d.relay.sources > originSource)
}

func (s *Scheduler) subscribeAtNeighbors(d *download) {
	for _, n := range s.neighbors.values {
		s.subscribe(n, d)
	}
}

// subscribe asks n for offers of d, if n is a permitted source.
func (s *Scheduler) subscribe(n *neighbor, d *download) {
	if d.ended || n.removed || !d.isSubscribedAt(n) {
		return
	}
	n.pendingSubscriptions = append(n.pendingSubscriptions, d.Key)
	s.prepareMessage(n)
	hasPriority := d.Size >= largeBlobSize || d.isIndex || d.relay.active || d.isNATBlocked() ||
		d.demand.ProcessingTime > 0 || s.isBackground(d)
	if hasPriority || d.excluded.Any() || n.kind == contentServerNeighbor || s.selectLocalRole(n, d) != followerRole {
		s.reportProgress(n, d)
	}
}

// reportStarvation reports the priority of d once when a large d has reached the fallback without a piece, and whenever
// a blocked reader has raised it to the maximum. Priorities otherwise travel in answers, so a busy holder would never
// learn of one that has risen since the subscription.
func (s *Scheduler) reportStarvation(d *download) {
	isStarved := d.level >= fallbackLevel && d.lastPieceAt == 0 && d.Size >= largeBlobSize
	hasReaderPriority := !d.isIndex && d.blocksReader() && s.computeDownloadPriority(d) == maxPriority
	needsReport := isStarved && !d.hasReportedStarvation || hasReaderPriority && !d.hasReportedReaderPriority
	d.hasReportedStarvation, d.hasReportedReaderPriority = d.hasReportedStarvation || isStarved, hasReaderPriority
	if !needsReport {
		return
	}
	for _, n := range s.neighbors.values {
		if d.isSubscribedAt(n) {
			s.reportProgress(n, d)
		}
	}
}

// reportProgress adds the exclusions and the scarcity of d to the next message to n.
func (s *Scheduler) reportProgress(n *neighbor, d *download) {
	progress := &sessionpb.Progress{
		Key: uint64(d.Key), Relay: d.relay.active, Isolated: d.isNATBlocked(), LocalRole: s.selectLocalRole(n, d),
		Background: s.reportsBackground(n, d), Seed: d.relay.isSeed,
	}
	if scarcity := s.computeDownloadPriority(d); scarcity > 0 {
		progress.Scarcity = encodePriority(scarcity)
	}
	if n.kind == contentServerNeighbor || d.relay.active {
		progress.SubscriberCount = uint32(d.peakSubscriberCount)
	}
	if n.kind == contentServerNeighbor {
		progress.Resend, progress.MirrorMiss = d.servers.asksForResend, s.now < d.servers.mirrorRetryAt
		d.servers.reportedSubscriberCount = d.peakSubscriberCount
	}
	if excluded := s.listExcludedPieces(n, d); excluded.Any() {
		progress.Excluded = encodePieceSet(excluded, uint(findFirstClear(excluded)))
		if !slices.Contains(d.sources, n) {
			d.sources = append(slices.DeleteFunc(d.sources, func(source *neighbor) bool { return source.removed }), n)
		}
	}
	message := s.prepareMessage(n)
	if last := len(message.Progress) - 1; last >= 0 && message.Progress[last].Key == progress.Key {
		message.Progress = message.Progress[:last]
	}
	message.Progress = append(message.Progress, progress)
}
