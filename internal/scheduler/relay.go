package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/index"
)

const (
	// maxRelays limits the blobs that one node relays at a time.
	maxRelays = 2
	// A blob with holders gets relays only if its remainder has this size and takes this time.
	minHolderRelayTime = 10 * time.Second
	minHolderRelaySize = 20 << 20
	// relayIdleTimeout ends a relay that has no subscriber or receives nothing.
	relayIdleTimeout = 30 * time.Second
	// firstCopyTimeout is the time after which an unforwarded piece stops counting as backlog.
	firstCopyTimeout = 2 * time.Second
	// minFirstCopyBacklog is the backlog that a node with an unknown uplink accepts.
	minFirstCopyBacklog = 96 << 10
	// firstCopyBacklogTime, at the measured upload rate, adds to that backlog.
	firstCopyBacklogTime = 500 * time.Millisecond
	// A download recruits one relay for each bytesPerRecruit that it lacks.
	bytesPerRecruit        = 3_000_000
	maxRecruits            = 4
	recruitInterval        = 300 * time.Millisecond
	popularDownloaderCount = 24
)

// relayState concerns the forwarding of a large blob that few peers need.
// Their own uplinks would take too long, so they ask fast neighbors to take
// first copies from the origin or the holders and to send each to all of them.
type relayState struct {
	// active is set if this node only relays the blob.
	active bool
	// usesHolders is set if the relay takes its pieces from peers that hold the whole blob.
	usesHolders bool
	recruits    []*neighbor
	recruitedAt time.Duration
}

// firstCopy is a piece from the origin that only this node has.
type firstCopy struct {
	download   *download
	pieceIndex int
	acceptedAt time.Duration
}

// isForwarded reports whether the piece has reached a subscriber, or every subscriber of a relay.
func (c firstCopy) isForwarded() bool {
	holderCount := c.download.countCopies(c.pieceIndex)
	return holderCount == len(c.download.subscriptions) || (holderCount > 0 && !c.download.relay.active)
}

// admitFirstCopy reports whether to accept a piece from the origin, and records
// it if so. The origin sends a piece once, so a node takes only what its uplink
// can forward promptly.
func (s *Scheduler) admitFirstCopy(d *download, pieceIndex int) bool {
	if len(d.subscriptions) == 0 {
		return !d.relay.active
	}
	backlog := 0
	s.firstCopies = slices.DeleteFunc(s.firstCopies, func(c firstCopy) bool {
		if c.download.ended || s.now-c.acceptedAt > firstCopyTimeout || c.isForwarded() {
			return true
		}
		backlog += c.download.getPieceLength(c.pieceIndex)
		return false
	})
	if float64(backlog) >= minFirstCopyBacklog+s.uplinks[d.subscriptions[0].neighbor.linkClass()].rate.read(s.now)*firstCopyBacklogTime.Seconds() {
		return false
	}
	s.firstCopies = append(s.firstCopies, firstCopy{d, pieceIndex, s.now})
	return true
}

// considerRelay handles a neighbor's request to relay the blob with key.
func (s *Scheduler) considerRelay(n *neighbor, key index.BlobKey) {
	sub := n.subscriptions.get(key)
	// The machines of a LAN share one wide-area link, which their relays would fill.
	sharesLink := slices.ContainsFunc(s.neighbors.values, func(other *neighbor) bool { return other.kind == LocalNeighbor })
	if !sharesLink && sub != nil && sub.blob.pieceCount == 0 && s.relayCount < maxRelays && s.uploadLimit.enabled && s.tracker.connected {
		s.Effects.StartRelay(key)
	}
}

// CanRelay reports whether another relay may start.
func (s *Scheduler) CanRelay() bool { return s.relayCount < maxRelays }

func (s *Scheduler) maintainRelay(d *download) {
	if d.relay.active {
		if len(d.subscriptions) == 0 || s.now-d.progressAt > relayIdleTimeout {
			s.endDownload(d, ErrRelayIdle)
		}
		return
	}
	if !s.needsRelays(d) || len(d.subscriptions) == 0 || s.isPopular(d) ||
		len(d.relay.recruits) >= min(maxRecruits, int(d.remainingBytes/bytesPerRecruit)) ||
		s.now-d.relay.recruitedAt < recruitInterval {
		return
	}
	var fastest *neighbor
	for _, n := range s.neighbors.values {
		if n.kind == RemoteNeighbor && n.subscriptions.get(d.Key) == nil && !slices.Contains(d.relay.recruits, n) &&
			(fastest == nil || n.uploadRate > fastest.uploadRate) {
			fastest = n
		}
	}
	if fastest != nil {
		d.relay.recruits, d.relay.recruitedAt = append(d.relay.recruits, fastest), s.now
		message := s.prepareMessage(fastest)
		message.RelayKeys = append(message.RelayKeys, uint64(d.Key))
	}
}

// needsRelays reports whether d is a new blob, or one whose holders are too slow for its downloaders.
func (s *Scheduler) needsRelays(d *download) bool {
	if d.request.holderCount == 0 {
		return d.fallback.hasOriginAccess
	}
	// The downloaders forward what a single holder sends without help.
	return d.request.holderCount > 1 && d.request.holderCount < maxSourceCount &&
		d.remainingBytes >= minHolderRelaySize && s.predictRemainingTime(d, d.request.holderCount) > minHolderRelayTime
}

// isPopular reports whether so many peers download d that the swarm's total
// uplink, not the number of sources, limits its rate.
func (s *Scheduler) isPopular(d *download) bool {
	return d.request.downloaderCount >= 2*popularDownloaderCount ||
		d.subscriberTotal >= max(popularDownloaderCount, 2*len(s.neighbors.values)/3)
}
