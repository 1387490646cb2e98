package scheduler

import (
	"math"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	// holdingAnnounceDelay batches the reports of completed blobs during an upgrade.
	holdingAnnounceDelay = 2 * time.Second
	// After announceBurst announces, at most one is sent in each announceInterval. A
	// stream of small files would otherwise be limited by the tracker's message rate.
	announceInterval = 20 * time.Millisecond
	announceBurst    = 200
	// leaseRenewalInterval is well below the tracker's lease duration.
	leaseRenewalInterval = 4 * time.Second
	// Repeated requests back off from minRequestInterval to maxRequestInterval.
	minRequestInterval = time.Second
	maxRequestInterval = 4 * time.Second
	// A download asks for minSourceCount sources and one more for each bytesPerSource.
	minSourceCount = 3
	maxSourceCount = 32
	bytesPerSource = 450_000

	// A download asks for a supplementary lease after slowStallTime without any progress, or if it
	// has at most maxSlowSourceCount sources and would end later than slowUpgradeTime into its upgrade.
	slowStallTime      = 2500 * time.Millisecond
	slowUpgradeTime    = 15 * time.Second
	maxSlowSourceCount = 8

	// minLateSourceSize is the size from which a slow download asks for the sources that started after it.
	minLateSourceSize = 20_000_000

	popularDownloaderCount = 24
)

// trackerState is the next announce.
type trackerState struct {
	connected bool
	requests  []discovery.FileRequest
	// holdings maps each changed key to whether the blob is now stored.
	holdings   orderedMap[index.BlobKey, bool]
	announceAt time.Duration
	// allowedAt is the earliest time of the next announce.
	allowedAt time.Duration
}

func (t *trackerState) hasPending() bool { return len(t.holdings.keys) > 0 }

// requestState is the tracker's view of one download.
type requestState struct {
	sentAt          time.Duration
	interval        time.Duration
	isSlow          bool
	answered        bool
	holderCount     int
	downloaderCount int
	blockedCount    int
}

// SetTrackerConnected reports the state of the tracker connection. A new
// connection has no state, so every request is repeated.
func (s *Scheduler) SetTrackerConnected(connected bool) {
	s.tracker.connected, s.tracker.requests = connected, nil
	if !connected {
		s.tracker = trackerState{}
	}
	s.tracker.allowedAt = s.now - announceBurst*announceInterval
	for _, d := range s.downloads.values {
		if d.started && !d.ended {
			s.requestSources(d, countInitialSources(d), false)
		}
	}
}

// countInitialSources returns the number of sources that d asks for, which grows with its size.
func countInitialSources(d *download) int {
	return int(min(minSourceCount+d.remainingBytes/bytesPerSource, maxSourceCount))
}

func (s *Scheduler) requestSources(d *download, sourceCount int, slow bool) {
	if !s.tracker.connected {
		return
	}
	if !d.locality.isFetcher {
		// The reply lists the sources on the LAN regardless.
		sourceCount, slow = 0, false
	}
	slow = slow && !d.isLeftToHolders()
	d.request.sentAt, d.request.isSlow = s.now, slow
	d.request.interval = min(max(2*d.request.interval, minRequestInterval), maxRequestInterval)
	s.tracker.holdings.remove(d.Key)
	s.tracker.requests = append(s.tracker.requests, discovery.FileRequest{
		Key: d.Key, Size: d.Size, SourceCount: sourceCount,
		MirrorMiss: s.now < d.fallback.mirrorRetryAt || d.fallback.isIndexUpdate, Slow: slow, Relay: d.relay.active,
	})
}

// maintainRequest asks for more sources and a supplementary lease for a slow download.
// It also renews a lease, and the source counts of a stalled download that has few sources.
func (s *Scheduler) maintainRequest(d *download) {
	switch sinceRequest := s.now - d.request.sentAt; {
	case d.relay.active:
	case sinceRequest >= d.request.interval && (!d.lease.hasPieces() || s.isForwardingLimited(d)) && d.lease.supplementBytes <= 0 && s.isSlow(d):
		// More sources cure a popular blob that is already spreading, so it leaves the supplements to scarce ones.
		s.requestSources(d, min(2*countInitialSources(d), maxSourceCount), !s.isPopular(d) || d.Size < largeBlobSize)
	case sinceRequest >= maxRequestInterval && s.needsLateSources(d):
		s.requestSources(d, 2*maxSourceCount, false)
	case sinceRequest >= leaseRenewalInterval && (d.lease.isHolder || (d.request.countConnectableSources() < minSourceCount && s.now-d.progressAt > starvedTime)):
		s.requestSources(d, 0, false)
	}
}

// isSlow reports whether a lack of sources, rather than this node's downlink or
// the load of the whole swarm, delays d.
func (s *Scheduler) isSlow(d *download) bool {
	if int(d.excluded.Count()) == d.pieceCount {
		return false
	}
	if s.now-s.downlink.progressAt > slowStallTime || s.isStalledByNAT(d) {
		return true
	}
	sourceCount := d.request.holderCount
	if sourceCount == 0 && !d.fallback.hasOriginAccess && len(d.subscriptions) > 0 {
		// The downloaders take one copy from the mirrors and exchange their parts.
		sourceCount = 1 + len(d.subscriptions)
	}
	sourceCount = int(math.Ceil(float64(sourceCount) * max(d.request.computeConnectableShare(), 1.0/commonSourceCount)))
	if sourceCount == 0 || sourceCount > maxSlowSourceCount || s.isPopular(d) || d.remainingBytes < minRequestSize || s.now-s.downlink.busyAt < time.Second {
		return false
	}
	// The elapsed time counts, so that a late download gets help for a small remainder too.
	return s.now-s.downlink.upgradeStartedAt+s.predictRemainingTime(d, sourceCount) > slowUpgradeTime
}

// needsLateSources reports whether the large download d is slow and has room for the
// downloaders and relays that have started since its last request.
func (s *Scheduler) needsLateSources(d *download) bool {
	return d.Size >= minLateSourceSize && len(d.subscriptions) > 0 && len(s.neighbors.values) < maxNeighbors*3/4 &&
		s.now-s.downlink.busyAt > time.Second && s.predictRemainingTime(d, 1) > slowUpgradeTime
}

// isPopular reports whether so many peers download d that the swarm's total
// uplink, not the number of sources, limits its rate.
func (s *Scheduler) isPopular(d *download) bool {
	return d.request.downloaderCount >= 2*popularDownloaderCount ||
		d.subscriberTotal >= max(popularDownloaderCount, 2*len(s.neighbors.values)/3)
}

func (s *Scheduler) announceHolding(key index.BlobKey, isStored bool) {
	if !s.tracker.connected {
		return
	}
	if !s.tracker.hasPending() {
		s.tracker.announceAt = s.now + holdingAnnounceDelay
	}
	if d := s.downloads.get(key); d == nil || d.ended {
		s.tracker.requests = slices.DeleteFunc(s.tracker.requests, func(request discovery.FileRequest) bool { return request.Key == key })
	}
	s.tracker.holdings.remove(key)
	s.tracker.holdings.add(key, isStored)
}

func (s *Scheduler) flushAnnounce() {
	t := &s.tracker
	if len(t.requests) == 0 && (!t.hasPending() || (s.now < t.announceAt && len(s.downloads.values) > s.relayCount)) {
		return
	}
	if s.now < t.allowedAt {
		return
	}
	announce := discovery.Announce{Requests: t.requests, UploadRate: int64(s.uplinks[wideAreaLink].peakRate)}
	for i, key := range t.holdings.keys {
		if t.holdings.values[i] {
			announce.Completed = append(announce.Completed, key)
		} else {
			announce.Removed = append(announce.Removed, key)
		}
	}
	if len(t.requests) > 0 {
		announce.Neighbors = s.listSourceNeighbors()
	}
	*t = trackerState{connected: true, allowedAt: max(t.allowedAt, s.now-announceBurst*announceInterval) + announceInterval}
	s.Effects.Announce(announce)
}

// HandleReply applies a message from the tracker.
func (s *Scheduler) HandleReply(reply discovery.Reply) {
	s.AddContacts(reply.Contacts)
	for _, file := range reply.Files {
		d := s.downloads.get(file.Key)
		if d == nil || d.ended {
			continue
		}
		d.request.answered = true
		d.request.holderCount, d.request.downloaderCount, d.request.blockedCount = file.HolderCount, file.DownloaderCount, file.BlockedCount
		if d.relay.active && file.HolderCount > 0 {
			s.extendRelaySources(d, holderSources)
		}
		if file.LeaseBytes > 0 {
			s.applyLease(d, file)
			d.request.interval = 0
		}
		if file.OriginAccess {
			s.grantOriginAccess(d)
		}
		s.maintainLocality(d)
		s.maintainFallback(d)
	}
}

// AddContacts opens sessions with the contacts that are not neighbors yet.
func (s *Scheduler) AddContacts(contacts []discovery.Contact) {
	for _, contact := range contacts[:min(len(contacts), maxNeighbors)] {
		if contact.ID != s.ID && s.neighbors.get(contact.ID) == nil && (contact.Local || len(s.downloads.values) > 0) && s.admitContact(contact) {
			s.Effects.Connect(contact)
		}
	}
}
