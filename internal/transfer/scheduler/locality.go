package scheduler

import (
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/pacer"
)

const (
	// localStallTimeout is the time without progress after which a download stops relying on one more LAN neighbor.
	localStallTimeout = 2 * time.Second
	// localOfferTime is the time that LAN neighbors get to offer what they have.
	localOfferTime = 150 * time.Millisecond
	// maxLocalAnswerTime is the time that they get to answer a probe, where the tracker counts no holders.
	maxLocalAnswerTime = time.Second
	// memberDialTime is the time that members get to open a session and offer, after the tracker has named them.
	// It includes the connect request that introduces this node.
	memberDialTime = 400 * time.Millisecond
	// minLocalRate is the download rate, in bytes per second, below which remote sources join a holder on the LAN.
	minLocalRate = 1 << 20
	// Each doubling of the downloaders on the LAN, which all get one received piece, adds localDemandWeight to the
	// scarcity.
	localDemandWeight = 5 * time.Second
)

const (
	followerRole = sessionpb.LocalRole_LOCAL_ROLE_UNSPECIFIED
	fetcherRole  = sessionpb.LocalRole_LOCAL_ROLE_FETCHER
	passiveRole  = sessionpb.LocalRole_LOCAL_ROLE_PASSIVE
)

// localityState is how a download shares its work with the LAN. Of the LAN's downloaders
// of a blob, only the fetcher subscribes at remote neighbors. The others get its pieces.
type localityState struct {
	// isFetcher stays set until the download ends.
	isFetcher bool
	// ignoresAssignments is set by a stall, after which another fetcher may never deliver its share.
	ignoresAssignments bool
	// usesSites is set while the download is subscribed at sites, and dependsOnSites once that is permanent.
	usesSites, dependsOnSites bool
	// holderAt is when a neighbor on the LAN last offered the complete blob.
	holderAt time.Duration
	// membersDialedAt is when a reply for the download last named a LAN contact without a session.
	membersDialedAt time.Duration
	// deferred holds the pieces declined since reclaimedAt because the LAN will supply them.
	deferred    bitset.BitSet
	reclaimedAt time.Duration
}

func (l *localityState) permitsSource(n *neighbor) bool {
	return n.kind == LocalNeighbor || (l.isFetcher && (l.usesSites || !n.site.isMember))
}

// isPassive reports whether the LAN cannot rely on this node to fetch for it.
func (s *Scheduler) isPassive() bool { return !s.uploadLimit.Enabled || s.uploadLimit.LANOnly }

// selectLocalRole returns the role in d that n is told.
func (s *Scheduler) selectLocalRole(n *neighbor, d *download) sessionpb.LocalRole {
	switch {
	case n.kind != LocalNeighbor:
	case s.isPassive():
		return passiveRole
	case d.locality.isFetcher:
		return fetcherRole
	}
	return followerRole
}

// startLocality prepares the first subscriptions of d.
func (s *Scheduler) startLocality(d *download) {
	d.locality.isFetcher = d.locality.isFetcher || (!s.sharesLink() && !s.HasSite)
	s.probeForSequentialClient(d)
	s.probeLocalNeighbors(d)
	s.maintainSiteUse(d)
}

// probeLocalNeighbors sends a probe with the first subscriptions of an upgrade, if this node shares only on the LAN.
// A neighbor that has a blob offers it with its answer.
func (s *Scheduler) probeLocalNeighbors(d *download) {
	if !s.uploadLimit.LANOnly || s.hasProbedFor(d) {
		return
	}
	s.site.probedAt, s.site.hasProbedPackage = s.now, !d.isIndex
	s.sendLocalProbes(d)
}

// hasProbedFor reports whether the upgrade's probe covers d. That of an index covers no package,
// because an installation can follow its update within upgradeGap.
func (s *Scheduler) hasProbedFor(d *download) bool {
	return s.site.probedAt >= s.downlink.upgradeStartedAt && (d.isIndex || s.site.hasProbedPackage)
}

// probeForSequentialClient sends a probe with the subscriptions of a later file of the upgrade, if that is the only
// download and would wait for the LAN. No other offer then precedes that of d, so the answers end the wait.
func (s *Scheduler) probeForSequentialClient(d *download) {
	s.site.sequentialProbedAt = 0
	if s.uploadLimit.LANOnly && s.hasProbedFor(d) && s.awaitsUnlistedHolder() &&
		!slices.ContainsFunc(s.downloads.values, func(other *download) bool { return other != d && !other.ended }) {
		s.site.sequentialKey, s.site.sequentialProbedAt = d.Key, s.now
		s.sendLocalProbes(d)
	}
}

// hasSequentialAnswers reports whether the responsive LAN neighbors have answered probeForSequentialClient for d.
func (s *Scheduler) hasSequentialAnswers(d *download) bool {
	probedAt := s.site.sequentialProbedAt
	return probedAt != 0 && s.site.sequentialKey == d.Key &&
		!slices.ContainsFunc(s.neighbors.values, func(n *neighbor) bool {
			return n.kind == LocalNeighbor && n.isResponsive() && len(n.offers) > 0 && n.offers[0].SentAt <= probedAt
		})
}

// resumeSequentialDownload follows the answers and offers of a LAN neighbor. It saves the wait for the maintenance.
func (s *Scheduler) resumeSequentialDownload() {
	if d := s.downloads.get(s.site.sequentialKey); d != nil && !d.ended && s.hasSequentialAnswers(d) {
		s.maintainLocality(d)
		s.fillServerRequests()
	}
}

// awaitsUnlistedHolder reports whether a LAN neighbor that the tracker does not count may yet offer a download.
func (s *Scheduler) awaitsUnlistedHolder() bool {
	return s.awaitsLocalAnswer() || s.awaitsLocalOffer(max(s.downlink.upgradeStartedAt, s.site.probedAt))
}

func (s *Scheduler) sendLocalProbes(d *download) {
	for _, n := range s.neighbors.values {
		if n.kind == LocalNeighbor && n.isResponsive() && n.subscriptions.get(d.Key) == nil {
			s.sendProbe(n)
		}
	}
}

// awaitsLocalAnswer reports whether a LAN neighbor has yet to answer probeLocalNeighbors, or has just offered a blob.
func (s *Scheduler) awaitsLocalAnswer() bool {
	probedAt := s.site.probedAt
	return s.now-s.site.wholeOfferAt < localOfferTime || s.now-probedAt < maxLocalAnswerTime &&
		slices.ContainsFunc(s.neighbors.values, func(n *neighbor) bool {
			return n.kind == LocalNeighbor && len(n.offers) > 0 && n.offers[0].SentAt == probedAt
		})
}

func (s *Scheduler) maintainLocality(d *download) {
	l := &d.locality
	s.maintainSiteUse(d)
	l.ignoresAssignments = l.ignoresAssignments || s.countLocalStalls() > 0
	if !l.isFetcher && s.shouldFetch(d) {
		l.isFetcher = true
		for _, n := range s.neighbors.values {
			if n.kind == LocalNeighbor {
				s.reportProgress(n, d)
			} else if n.kind != contentServerNeighbor {
				s.subscribe(n, d)
			}
		}
		if !d.request.isDeferred {
			s.requestSources(d, s.countInitialSources(d))
		}
	}
	// Remote neighbors may offer again the pieces that the LAN has failed to deliver.
	if s.now-max(d.progressAt, l.reclaimedAt) >= localStallTimeout && l.deferred.Any() {
		l.deferred.ClearAll()
		d.needsReset, l.reclaimedAt = true, s.now
	}
}

// countLocalStalls returns the number of LAN neighbors on which this node no longer relies.
// A stall usually affects the whole LAN, so its members must not all take over at once.
func (s *Scheduler) countLocalStalls() int {
	return int((s.now - s.downlink.progressAt) / localStallTimeout)
}

// shouldFetch reports whether this node is next in the LAN's order of fetchers of d:
// the current ones, and then the other downloaders by rendezvous hash.
func (s *Scheduler) shouldFetch(d *download) bool {
	if s.expectsLocalHolder(d) {
		return false
	}
	precedingCount := 0
	for _, sub := range d.listLocalDownloaders() {
		if sub.localRole == fetcherRole || s.isPassive() || s.hasHigherRendezvousScore(sub.neighbor, uint64(d.Key)) {
			precedingCount++
		}
	}
	for _, sub := range s.listLeaseCandidates(d) {
		// The lease holder is one of them, so the highest rank waits for a stall too.
		precedingCount = max(precedingCount, 1)
		if s.hasHigherRendezvousScore(sub.neighbor, uint64(d.Key)) {
			precedingCount++
		}
	}
	return precedingCount <= s.countLocalStalls()
}

// followsLANLease reports whether this node shares only on the LAN, where another one has had the lease of d.
// The tracker gives one to the first of them that requests a blob.
func (s *Scheduler) followsLANLease(d *download) bool {
	return s.uploadLimit.LANOnly && !d.lease.isHolder &&
		(d.request.downloaderCount > 0 || (s.tracker.connected && !d.request.answered))
}

// listLeaseCandidates returns the passive subscribers on the LAN, if this node follows the lease of one of them.
func (s *Scheduler) listLeaseCandidates(d *download) (candidates []*subscription) {
	if !s.followsLANLease(d) {
		return nil
	}
	for _, sub := range d.subscriptions {
		if sub.neighbor.kind == LocalNeighbor && sub.localRole == passiveRole && sub.neighbor.isResponsive() {
			candidates = append(candidates, sub)
		}
	}
	return candidates
}

func (s *Scheduler) hasHigherRendezvousScore(n *neighbor, subject uint64) bool {
	return discovery.ComputeRendezvousScore(n.id, subject) > discovery.ComputeRendezvousScore(s.ID, subject)
}

// removeLocalPieces removes the candidates that should not cross the wide-area
// link to this node: pieces that a neighbor on the LAN has, and pieces that
// rendezvous hashing assigns to another fetcher on the LAN.
func (s *Scheduler) removeLocalPieces(d *download, candidates []int) []int {
	if s.expectsLocalHolder(d) {
		return nil
	}
	downloaders, ignoredCount := d.listLocalDownloaders(), s.countLocalStalls()
	if len(downloaders) <= ignoredCount {
		return candidates
	}
	return slices.DeleteFunc(candidates, func(pieceIndex int) bool {
		preferredCount := 0
		isDeferred := slices.ContainsFunc(downloaders, func(sub *subscription) bool {
			isAssigned := sub.localRole == fetcherRole && !d.locality.ignoresAssignments &&
				s.hasHigherRendezvousScore(sub.neighbor, uint64(d.Key)+uint64(pieceIndex))
			if isAssigned || sub.excluded.Test(uint(pieceIndex)) {
				preferredCount++
			}
			return preferredCount > ignoredCount
		})
		d.locality.deferred.SetTo(uint(pieceIndex), isDeferred)
		return isDeferred
	})
}

// listExcludedPieces returns the pieces that n should not offer.
func (s *Scheduler) listExcludedPieces(n *neighbor, d *download) *bitset.BitSet {
	if s.declinesAvailablePieces(n, d) {
		d.servers.hasExcludedAvailable = true
		excluded := d.excluded.Clone()
		for pieceIndex, copyCount := range d.availability {
			if copyCount > 0 {
				excluded.Set(uint(pieceIndex))
			}
		}
		return excluded
	}
	if n.kind == RemoteNeighbor && d.locality.deferred.Any() {
		return d.excluded.Union(&d.locality.deferred)
	}
	return &d.excluded
}

// listLocalDownloaders returns the subscribers on the LAN that can fetch d for it.
func (d *download) listLocalDownloaders() (downloaders []*subscription) {
	for _, sub := range d.subscriptions {
		if sub.neighbor.kind == LocalNeighbor && sub.localRole != passiveRole && sub.neighbor.isResponsive() {
			downloaders = append(downloaders, sub)
		}
	}
	return downloaders
}

// expectsLocalHolder reports whether a LAN neighbor that has all of d delivers it fast enough, or may yet offer it.
func (s *Scheduler) expectsLocalHolder(d *download) bool {
	if s.countLocalStalls() > 0 {
		return false
	}
	hasHolder := d.locality.holderAt != 0 && s.now-d.locality.holderAt < localStallTimeout
	switch isLate := s.now-d.startedAt >= localStallTimeout; {
	case isLate && s.downlink.rate.Read(s.now) < minLocalRate:
		return false
	case hasHolder, !isLate && s.awaitsSiteMembers(d):
		return true
	case isLate && (!s.HasSite || d.locality.isFetcher):
		return false
	case d.request.answered && d.request.holderCount == 0 && !s.HasSiteCache && !s.followsLANLease(d):
		// The tracker's count omits a holder that shares only on the LAN, as a cache and the neighbors of such a
		// node may. These get one wait at the start of the upgrade, and another while they deliver. For a client
		// without pipelining, that takes one round trip.
		return s.uploadLimit.LANOnly && s.awaitsUnlistedHolder() && !s.hasSequentialAnswers(d)
	}
	return s.awaitsLocalOffer(d.startedAt)
}

// awaitsLocalOffer reports whether a LAN neighbor may yet answer a subscription of subscribedAt.
// A neighbor offers a few blobs at a time, so the wait lasts while it delivers.
func (s *Scheduler) awaitsLocalOffer(subscribedAt time.Duration) bool {
	return slices.ContainsFunc(s.neighbors.values, func(n *neighbor) bool {
		return n.kind == LocalNeighbor &&
			(len(n.inbound) > 0 || s.now-max(n.lastPieceAt, subscribedAt) < localOfferTime)
	})
}

// countUnlistedHolders returns the LAN neighbors that may hold d although the tracker cannot count them.
func (s *Scheduler) countUnlistedHolders(d *download) (holderCount int) {
	if !s.uploadLimit.LANOnly || d.locality.isFetcher {
		return 0
	}
	for _, n := range s.neighbors.values {
		if n.kind == LocalNeighbor && s.now-n.lastPieceAt < localStallTimeout {
			holderCount++
		}
	}
	return holderCount
}

// needsLocalHolders reports whether d asks for contacts although a LAN neighbor delivers it. Without a NAT or a site,
// the tracker does not know which holders are on the LAN, and without multicast nothing else finds them.
func (s *Scheduler) needsLocalHolders(d *download) bool {
	return d.locality.holderAt != 0 && d.level >= extendedLevel && !s.HasSite
}

// awaitsSiteMembers reports whether sessions with members in other subnets, which mDNS cannot open, may be imminent.
func (s *Scheduler) awaitsSiteMembers(d *download) bool {
	return s.HasSite && (s.tracker.connected && !d.request.answered && !d.request.isDeferred ||
		d.locality.membersDialedAt != 0 && s.now-d.locality.membersDialedAt < memberDialTime ||
		s.HasSiteCache && s.now-d.startedAt < localOfferTime)
}

// recordMemberDial makes the downloads that have no source yet wait for a session with a LAN contact.
func (s *Scheduler) recordMemberDial() {
	for _, d := range s.downloads.values {
		if !d.locality.isFetcher {
			d.locality.membersDialedAt = s.now
		}
	}
}

// defersToSite reports whether d leaves the servers alone, even with a lease, because the site may have its blob.
func (s *Scheduler) defersToSite(d *download) bool {
	return s.HasSite && d.level < fallbackLevel && s.expectsLocalHolder(d)
}

// computeLocalDemandBonus returns what the other downloaders on the LAN add to the scarcity of d.
func (s *Scheduler) computeLocalDemandBonus(d *download) time.Duration {
	return scaleDuration(localDemandWeight, math.Log2(float64(1+len(d.listLocalDownloaders()))))
}

// sharesLink reports whether other peers on the LAN use this node's wide-area link.
func (s *Scheduler) sharesLink() bool {
	return slices.ContainsFunc(s.neighbors.values, func(n *neighbor) bool { return n.kind == LocalNeighbor })
}

// isLocalHolderSlow reports whether d is late although it is the only download of its blob on the LAN.
func (s *Scheduler) isLocalHolderSlow(d *download) bool {
	if d.level < supplementLevel || s.now-d.startedAt <= baseSlack {
		return false
	}
	// A blob that waits behind others has no rate of its own, so the whole upgrade must be late too.
	l := &s.downlink
	remainingTime := pacer.ComputeTransferTime(l.remainingBytes, l.totalRate.Read(s.now))
	return s.now-l.upgradeStartedAt+remainingTime > stallThreshold && len(d.listLocalDownloaders()) == 0 &&
		len(s.listLeaseCandidates(d)) == 0
}
