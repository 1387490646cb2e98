package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/index"
)

const (
	// maxRelays limits the blobs that one node relays at a time.
	maxRelays = 16
	// relayIdleTimeout ends a relay that receives nothing.
	relayIdleTimeout = 30 * time.Second
	// minRelayFanOut is the number of subscribers from which a relay is worth an upload of a downloader.
	minRelayFanOut = 7
)

// relayState concerns a blob that this node fetches only to forward it. A relay
// takes pieces that few of its subscribers have, and sends each to all of them.
type relayState struct {
	active  bool
	sources relaySources
}

// relaySources is the set of nodes from which a relay takes pieces. Each includes the ones before it.
type relaySources int

const (
	originSource relaySources = iota
	holderSources
	downloaderSources
)

func (s *Scheduler) extendRelaySources(d *download, sources relaySources) {
	if sources > d.relay.sources {
		d.relay.sources = sources
		s.subscribeAtNeighbors(d)
	}
}

// considerRelay handles a neighbor's request to relay the blob with key.
func (s *Scheduler) considerRelay(n *neighbor, key index.BlobKey) {
	sub := n.subscriptions.get(key)
	// The machines of a LAN share one wide-area link, which their relays would fill.
	sharesLink := slices.ContainsFunc(s.neighbors.values, func(other *neighbor) bool { return other.kind == LocalNeighbor })
	if !sharesLink && sub != nil && sub.blob.pieceCount == 0 && s.CanRelay() && s.uploadLimit.enabled && s.tracker.connected {
		s.Effects.StartRelay(key)
	}
}

// CanRelay reports whether another relay may start.
func (s *Scheduler) CanRelay() bool { return s.relayCount < maxRelays }

func (s *Scheduler) maintainRelay(d *download) {
	for _, sub := range slices.Backward(d.subscriptions) {
		if sub.isRelay {
			s.removeSubscription(sub)
		}
	}
	if len(d.subscriptions) == 0 || s.now-d.progressAt > relayIdleTimeout {
		s.endDownload(d, ErrRelayIdle)
	} else if len(d.subscriptions) >= minRelayFanOut || d.isIsolated() {
		s.extendRelaySources(d, downloaderSources)
	}
}

// isIsolated reports whether NATs leave too few sources to d or, for a relay, to one of its subscribers.
func (d *download) isIsolated() bool {
	if d.relay.active {
		return slices.ContainsFunc(d.subscriptions, func(sub *subscription) bool { return sub.isIsolated })
	}
	return d.request.blockedCount > 0 && len(d.recruitment.relays) > 0
}
