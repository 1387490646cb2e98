package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// The many machines of a site share one wide-area link. Each of them would use it like a link of its own, so
// they tell their remote neighbors, which then subscribe there only to blobs that other peers cannot supply.

const (
	// minSiteSize is the number of machines from which a LAN counts as a site.
	minSiteSize = 8
	// An idle member keeps memberIdleSessionCount remote sessions, and closes the others after memberIdleTimeout.
	memberIdleSessionCount = 4
	memberIdleTimeout      = 2 * time.Second
	// maxDialedCount limits the contacts whose address groups are remembered.
	maxDialedCount = 4 * maxNeighbors
	// maxRareSourceCount is the largest number of holders for which a download also subscribes at site members.
	maxRareSourceCount = 3
	// siteStallTimeout is the time without progress after which a node turns to sites. It is below the earliest
	// fallback to servers.
	siteStallTimeout = 3500 * time.Millisecond
	// siteWaitTime is the time in which the other downloaders of a new blob subscribe.
	siteWaitTime = 300 * time.Millisecond
)

// siteState is this node's view of sites.
type siteState struct {
	isMember bool
	// areCommon is set if too many remote neighbors are at sites to do without their uplinks.
	areCommon bool
	// dialed holds the address groups of this upgrade's contacts, and known those among them that have a member.
	dialed map[discovery.PeerID]discovery.AddressGroup
	known  []discovery.AddressGroup
	// probedAt is the time of probeLocalNeighbors, and wholeOfferAt that of the last complete blob offered on the LAN.
	probedAt, wholeOfferAt time.Duration
	// hasProbedPackage is set unless the download of probedAt was an index.
	hasProbedPackage bool
	// sequentialKey is the download of probeForSequentialClient. sequentialProbedAt is zero once another one starts.
	sequentialKey      index.BlobKey
	sequentialProbedAt time.Duration
}

// neighborSiteState is what one session has said about sites.
type neighborSiteState struct {
	// isMember is the neighbor's last report, and isReportedMember this node's.
	isMember, isReportedMember bool
}

// maintainSite updates s.site, and tells the remote neighbors of a change.
func (s *Scheduler) maintainSite() {
	localCount, memberCount := 0, 0
	for _, n := range s.neighbors.values {
		if n.kind == LocalNeighbor {
			localCount++
		} else if n.site.isMember {
			memberCount++
			if site, isDialed := s.site.dialed[n.id]; isDialed && !slices.Contains(s.site.known, site) {
				s.site.known = append(s.site.known, site)
			}
		}
	}
	if len(s.downloads.values) == 0 || len(s.site.dialed) > maxDialedCount {
		s.site.dialed, s.site.known = nil, nil
	}
	// The lower limit for a member keeps single sessions from changing its state.
	s.site.isMember = localCount+1 >= minSiteSize || (s.site.isMember && localCount+1 >= minSiteSize/2)
	s.site.areCommon = 3*memberCount > 2*(len(s.neighbors.values)-localCount)
	for _, n := range s.neighbors.values {
		if n.kind == RemoteNeighbor && n.site.isReportedMember != s.site.isMember {
			s.prepareMessage(n)
		}
	}
	if s.site.isMember && len(s.downloads.values) == 0 {
		s.closeIdleRemoteSessions(len(s.neighbors.values) - localCount - memberIdleSessionCount)
	}
}

// closeIdleRemoteSessions closes up to surplusCount of them. Each would bring its neighbor's subscriptions across the
// shared link.
func (s *Scheduler) closeIdleRemoteSessions(surplusCount int) {
	for _, n := range slices.Backward(s.neighbors.values) {
		if surplusCount > 0 && n.kind == RemoteNeighbor && !n.hasTransfers() && len(n.subscriptions.values) == 0 &&
			s.now-n.lastTransferAt > memberIdleTimeout {
			s.disconnect(n, ErrSessionLimit)
			surplusCount--
		}
	}
}

func (s *Scheduler) attachSiteMembership(n *neighbor, message *sessionpb.Message) {
	if n.kind == RemoteNeighbor && n.site.isReportedMember != s.site.isMember {
		n.site.isReportedMember, message.SiteMember = s.site.isMember, new(s.site.isMember)
	}
}

func (s *Scheduler) applySiteMembership(n *neighbor, message *sessionpb.Message) {
	if message.SiteMember == nil || n.kind != RemoteNeighbor || *message.SiteMember == n.site.isMember {
		return
	}
	n.site.isMember = *message.SiteMember
	for _, d := range s.downloads.values {
		if !d.locality.usesSites {
			s.updateSubscription(n, d)
		}
	}
}

// updateSubscription follows a change of whether n is a permitted source of d.
func (s *Scheduler) updateSubscription(n *neighbor, d *download) {
	if d.isSubscribedAt(n) {
		s.subscribe(n, d)
	} else if d.started && d.locality.isFetcher {
		n.pendingSubscriptions = slices.DeleteFunc(n.pendingSubscriptions, func(key index.BlobKey) bool {
			return key == d.Key
		})
		n.pendingUnsubscriptions = append(n.pendingUnsubscriptions, d.Key)
		// Otherwise the next answer carries it.
		n.unsubscribeAt = s.now + unsubscribeDelay
	}
}

// maintainSiteUse subscribes to d at sites while it needs them.
func (s *Scheduler) maintainSiteUse(d *download) {
	l := &d.locality
	if stalledTime := s.now - s.downlink.progressAt; stalledTime > siteStallTimeout && !l.dependsOnSites {
		// A blob with many sources is more likely to wait for its turn than for a site.
		l.dependsOnSites = (d.request.holderCount <= minSiteSize && d.countOutsideSubscribers() < maxRareSourceCount) ||
			stalledTime > 2*siteStallTimeout
	}
	if l.usesSites == s.needsSites(d) {
		return
	}
	l.usesSites = !l.usesSites
	for _, n := range s.neighbors.values {
		if n.site.isMember {
			s.updateSubscription(n, d)
		}
	}
}

// avoidsSites reports whether this node subscribes at sites only when it must. Site members always subscribe.
func (s *Scheduler) avoidsSites() bool {
	return !s.site.isMember && !s.site.areCommon && s.tracker.connected
}

// listSourceNeighbors returns the neighbors that the tracker may count as sources.
func (s *Scheduler) listSourceNeighbors() (ids []discovery.PeerID) {
	for _, n := range s.neighbors.values {
		if !n.site.isMember || !s.avoidsSites() {
			ids = append(ids, n.id)
		}
	}
	return ids
}

// admitContact reports whether to dial contact, and records its site if so. A tracker that is asked for
// ever more sources ends up giving every member of a site, which helps only a download that uses sites.
func (s *Scheduler) admitContact(contact discovery.Contact) bool {
	site := discovery.DeriveAddressGroup(contact.Address.Addr())
	mayNeedContact := func(d *download) bool {
		return !d.request.answered || (d.locality.usesSites && s.now-d.request.sentAt < minRequestInterval)
	}
	if s.avoidsSites() && slices.Contains(s.site.known, site) &&
		!slices.ContainsFunc(s.downloads.values, mayNeedContact) {
		return false
	}
	if s.site.dialed == nil {
		s.site.dialed = map[discovery.PeerID]discovery.AddressGroup{}
	}
	s.site.dialed[contact.ID] = site
	return true
}

func (s *Scheduler) needsSites(d *download) bool {
	r := &d.request
	if !s.avoidsSites() || d.locality.dependsOnSites {
		return true
	}
	if !r.answered || r.computeConnectableShare()*float64(r.holderCount) > maxRareSourceCount {
		return false
	}
	if r.holderCount == 0 && s.now-d.startedAt < siteWaitTime {
		return false
	}
	// A site may have taken all of a small blob before others asked for it.
	return d.Size <= minFirstCopyBacklog || d.servers.isIndexUpdate || d.countOutsideSubscribers() < maxRareSourceCount
}

// countOutsideSubscribers returns the number of subscribers that are neither on this node's LAN nor at a site.
func (d *download) countOutsideSubscribers() (subscriberCount int) {
	for _, sub := range d.subscriptions {
		if sub.neighbor.kind == RemoteNeighbor && !sub.neighbor.site.isMember {
			subscriberCount++
		}
	}
	return subscriberCount
}

// shouldDeclineFirstCopies reports whether peers outside this node's site should take the first copies of d.
// They would not ask the site for them.
func (s *Scheduler) shouldDeclineFirstCopies(d *download) bool {
	switch {
	case !s.site.isMember || s.now-d.progressAt > localStallTimeout:
		return false
	case d.Size <= minFirstCopyBacklog || d.servers.isIndexUpdate:
		return !d.locality.isFetcher && s.now-d.startedAt < siteWaitTime
	case d.servers.asksForResend:
		return false
	}
	return s.now-d.startedAt < 2*siteWaitTime || d.countOutsideSubscribers() > 0 ||
		d.request.downloaderCount > len(d.listLocalDownloaders())+maxRareSourceCount
}
