package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/transfer/pacer"
)

const (
	relayRequestInterval = 300 * time.Millisecond
	// relayAnswerTimeout is the time in which a neighbor that accepts to relay subscribes to the blob.
	relayAnswerTimeout = time.Second
	// A download asks for initialRelayCount relays, and one more in each stallThreshold.
	initialRelayCount = 2
	// A download asks for one relay for each uplinksPerFastRelay or uplinksPerNATRelay median uplinks that it needs.
	uplinksPerFastRelay = 0.7
	uplinksPerNATRelay  = 0.25
	// From largeUplinkCount needed uplinks, a blob gets relays even if it has holders or most neighbors download it.
	largeUplinkCount = 3
	// Neighbors count as idle while fewer than one in neighborsPerDownloader downloads.
	neighborsPerDownloader = 3
)

// relayRequests lists the neighbors that a download has asked to relay its blob.
type relayRequests struct {
	neighbors []*neighbor
	sentAt    time.Duration
}

// requestRelay asks a neighbor to relay d: a reachable one if NATs block most of the
// sources, or a fast one if the uplinks of the holders and downloaders would take too long.
func (s *Scheduler) requestRelay(d *download) {
	r := &d.relayRequests
	if s.now-r.sentAt < relayRequestInterval || !d.lacksPieces() {
		return
	}
	// uplinkCount median uplinks would deliver the rest of d within the swarm's upgrade time.
	singleTime := pacer.ComputeTransferTime(d.countNetworkBytes(), s.scale.medianUplink)
	uplinkCount := float64(singleTime) / float64(stallThreshold+s.scale.upgradeTime)
	isBlocked := s.needsNATRelay(d, uplinkCount)
	if !isBlocked && !s.needsFastRelay(d, uplinkCount) {
		return
	}
	var best *neighbor
	var bestScore float64
	for _, n := range s.neighbors.values {
		if n.kind != RemoteNeighbor || n.site.isMember || n.subscriptions.get(d.Key) != nil ||
			slices.Contains(r.neighbors, n) {
			continue
		}
		score := n.uploadRate
		switch {
		case isBlocked && n.isReachable:
			score = (n.uploadRate + s.scale.medianUplink) * s.Random.Float64()
		case isBlocked:
			continue
		case n.uploadRate == 0 && n.isReachable && d.request.holderCount == 0:
			// An unmeasured uplink is better than an idle origin.
			score = 1
		}
		if score > bestScore {
			best, bestScore = n, score
		}
	}
	r.sentAt = s.now
	if best != nil {
		r.neighbors = append(r.neighbors, best)
		s.reportProgress(best, d)
		message := s.prepareMessage(best)
		message.RelayKeys = append(message.RelayKeys, uint64(d.Key))
	}
}

// needsNATRelay reports whether NATs block so many sources of d that the others and its relays are too few.
func (s *Scheduler) needsNATRelay(d *download, uplinkCount float64) bool {
	if d.request.blockedCount == 0 {
		return false
	}
	sourceCount := d.request.countConnectableSources()
	for _, n := range d.relayRequests.neighbors {
		// A neighbor that declines sends nothing, and one that accepts subscribes.
		if !n.removed && (n.subscriptions.get(d.Key) != nil || s.now-d.relayRequests.sentAt < relayAnswerTimeout) {
			sourceCount++
		}
	}
	stallCount := int((s.now - d.progressAt) / (2 * stallThreshold))
	neededCount := 1 + min(int(uplinkCount/uplinksPerNATRelay), d.request.blockedCount) + stallCount
	return sourceCount < min(neededCount, maxRelays)
}

func (s *Scheduler) needsFastRelay(d *download, uplinkCount float64) bool {
	limit := min(initialRelayCount+int((s.now-d.startedAt)/stallThreshold), int(uplinkCount/uplinksPerFastRelay),
		maxSourceCount)
	if len(d.subscriptions) == 0 || len(d.relayRequests.neighbors) >= limit {
		return false
	}
	if d.request.holderCount == 0 {
		// Relays add nothing to a blob that most neighbors download anyway.
		isCommon := 3*d.peakSubscriberCount > 2*s.countDownloadingNeighbors() && uplinkCount < largeUplinkCount
		return !isCommon && (d.hasOriginAccess() || len(d.subscriptions) >= minRelayFanOut)
	}
	// The downloaders forward what a single holder sends without help.
	return d.request.holderCount > 1 && d.subscriberCount > 1 &&
		d.level >= extendedLevel && uplinkCount > largeUplinkCount
}

// hasIdleNeighbors reports whether fewer than one in neighborsPerDownloader neighbors downloads.
func (s *Scheduler) hasIdleNeighbors() bool {
	return neighborsPerDownloader*s.countDownloadingNeighbors() < len(s.neighbors.values)
}

// isSwarmBusy reports whether so many neighbors download that optional copies compete with theirs.
func (s *Scheduler) isSwarmBusy() bool {
	return s.countDownloadingNeighbors() >= max(minRelayFanOut, len(s.neighbors.values)/2)
}

// isNATBlocked reports whether NATs leave too few sources to d or, for a relay, to one of its subscribers.
func (d *download) isNATBlocked() bool {
	if d.relay.active {
		return slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.isNATBlocked })
	}
	return d.request.blockedCount > 0 && len(d.relayRequests.neighbors) > 0
}
