package scheduler

import (
	"slices"

	"pkgswarm/internal/format/index"
)

// The speed floor takes a rare file from the mirrors, and so does a lease once its few holders have left. A node that
// completes such a file therefore asks a fast neighbor to cache it: to relay all of it, without a subscriber. That
// neighbor asks the next one, until the tracker counts enough sources. No server sends a byte for a cached copy.

const (
	// targetSourceCount keeps a file common if one of its holders leaves or is not connectable.
	targetSourceCount = minCommonHolderCount + 1
	// Concurrent chains can leave a rare file with up to maxCachedHolderCount holders.
	maxCachedHolderCount = 2 * targetSourceCount
	// Files below minCachedSize are 85% of the files and 5% of the repeated server bytes.
	minCachedSize = 256 << 10
	// maxCachedSize limits the time for which one copy occupies a slow uplink.
	maxCachedSize = 256 << 20
	// In a smaller swarm than minCachingSwarmSize, the copies would reach many machines and serve few.
	minCachingSwarmSize = 32
	// maxCachingRelays leaves the other relays to waiting clients.
	maxCachingRelays = maxRelays / 2
	// A node has at most maxCacheRequests open, and sends each to at most maxCacheAttempts neighbors in turn.
	maxCacheRequests = 64
	maxCacheAttempts = 4
	// unreachableCacheFactor lowers the score of a neighbor that some downloaders cannot connect to.
	unreachableCacheFactor = 0.3
)

// cacheRequest is the search for a neighbor that caches the blob with key.
type cacheRequest struct {
	key index.BlobKey
	relayRequests
}

// lacksSources reports whether the blob of d is worth caching, and has fewer than sourceCount sources on other nodes.
func (s *Scheduler) lacksSources(d *download, sourceCount int) bool {
	return s.mayBeCached(d) && !d.isRetired && d.request.holderCount+d.countOtherDownloaders() < sourceCount
}

func (s *Scheduler) mayBeCached(d *download) bool {
	return s.tracker.swarmSize >= minCachingSwarmSize && minCachedSize <= d.Size && d.Size <= maxCachedSize &&
		!d.isIndex
}

// detectPopularFile records whether the wait has a package that is common even without cached copies. Any
// other wait keeps the strict floor, or caching would slow down the installation of a rare package.
func (s *Scheduler) detectPopularFile() {
	s.spare.hasPopularFile = s.spare.hasPopularFile || slices.ContainsFunc(s.downloads.values, func(d *download) bool {
		mayBeCached := s.mayBeCached(d) && d.request.holderCount <= maxCachedHolderCount &&
			d.countOtherDownloaders() < minRelayFanOut && !d.request.isCommonInSample
		return d.hasClient() && !d.isIndex && d.isCommon() && !mayBeCached
	})
}

// isCaching reports whether d is a relay without subscribers, which takes every piece from peers.
func (d *download) isCaching() bool { return d.relay.active && len(d.subscriptions) == 0 }

func (s *Scheduler) shouldCache(d *download) bool {
	return !d.relay.exceedsCacheLimit && s.lacksSources(d, targetSourceCount)
}

// maintainCaching reports whether the relay d continues without subscribers.
func (s *Scheduler) maintainCaching(d *download) bool {
	if !d.isCaching() || !s.shouldCache(d) || s.isSwarmBusy() {
		d.relay.isSubscribedAsCache = false
		return false
	}
	if !d.relay.isSubscribedAsCache {
		// Sources that were still downloading have dropped the earlier subscriptions.
		d.relay.isSubscribedAsCache, d.relay.sources = true, max(d.relay.sources, holderSources)
		s.leaveContentServer(d)
		s.subscribeAtNeighbors(d)
		if d.peakSubscriberCount > 0 {
			// The subscribers that have finished may have made the blob common.
			d.request.answered = false
			s.requestSources(d, minSourceCount)
		}
	}
	return true
}

// canCache reports whether a relay without subscribers may start. It would share the downlink with a waiting client.
func (s *Scheduler) canCache() bool {
	return s.CanRelay() && s.relayCount < maxCachingRelays && s.tracker.swarmSize >= minCachingSwarmSize &&
		s.downlink.awaitedBytes == 0
}

// addCacheRequest follows the completion of d. In a storm, the machines that need its blob are already fetching it.
func (s *Scheduler) addCacheRequest(d *download) {
	if d.request.answered && s.lacksSources(d, targetSourceCount-1) && len(s.cacheRequests) < maxCacheRequests &&
		!s.isSwarmBusy() {
		s.cacheRequests = append(s.cacheRequests, &cacheRequest{key: d.Key})
	}
}

// maintainCacheRequests sends each request that no neighbor has accepted to the next one.
func (s *Scheduler) maintainCacheRequests() {
	s.cacheRequests = slices.DeleteFunc(s.cacheRequests, func(r *cacheRequest) bool {
		isAccepted := slices.ContainsFunc(r.neighbors, func(n *neighbor) bool {
			return n.subscriptions.get(r.key) != nil
		})
		if isAccepted || s.uploadLimit.isRestricted() || s.sharesLink() {
			return true
		}
		if len(r.neighbors) > 0 && s.now-r.sentAt < relayAnswerTimeout {
			return false
		}
		n := s.selectCache(r)
		if n == nil || len(r.neighbors) == maxCacheAttempts {
			return true
		}
		r.neighbors, r.sentAt = append(r.neighbors, n), s.now
		message := s.prepareMessage(n)
		message.RelayKeys = append(message.RelayKeys, uint64(r.key))
		return false
	})
}

// selectCache returns a fast and reachable neighbor that has not received r, or nil.
func (s *Scheduler) selectCache(r *cacheRequest) (best *neighbor) {
	var bestScore float64
	for _, n := range s.neighbors.values {
		if n.kind != RemoteNeighbor || n.site.isMember || n.isMirror || n.subscriptions.get(r.key) != nil ||
			slices.Contains(r.neighbors, n) {
			continue
		}
		score := (n.uploadRate + s.scale.medianUplink) * (1 + s.Random.Float64())
		if !n.isReachable {
			score *= unreachableCacheFactor
		}
		if score > bestScore {
			best, bestScore = n, score
		}
	}
	return best
}
