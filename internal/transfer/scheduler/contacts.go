package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
)

// minFailedPunchCount is the number of hole punches without a success from which a node counts as not punchable.
const minFailedPunchCount = 4

// punchState records the outcomes of the connection attempts that need a hole punch.
type punchState struct {
	pending []discovery.PeerID
	// filledAt is when pending reached minFailedPunchCount.
	filledAt time.Duration
	outcome  discovery.PunchOutcome
}

// AddContacts opens sessions with the contacts that are not neighbors yet.
func (s *Scheduler) AddContacts(contacts []discovery.Contact) {
	for _, contact := range contacts[:min(len(contacts), maxNeighbors)] {
		isNew := contact.ID != s.ID && s.neighbors.get(contact.ID) == nil
		if !isNew || (!contact.Local && len(s.downloads.values) == 0) || !s.admitContact(contact) {
			continue
		}
		s.Effects.Connect(contact)
		if contact.Local && s.HasSite {
			s.recordMemberDial()
		}
		p := &s.punches
		if !contact.Reachable && len(p.pending) < maxNeighbors && !slices.Contains(p.pending, contact.ID) {
			p.pending = append(p.pending, contact.ID)
			if len(p.pending) == minFailedPunchCount {
				p.filledAt = s.now
			}
		}
	}
}

func (p *punchState) recordSession(id discovery.PeerID) {
	if slices.Contains(p.pending, id) {
		*p = punchState{outcome: discovery.PunchesSucceed}
	}
}

// maintainPunches asks for sources again once hole punches turn out to fail, because the tracker then selects others.
func (s *Scheduler) maintainPunches() {
	p := &s.punches
	if p.outcome == discovery.PunchesUnknown && len(p.pending) >= minFailedPunchCount &&
		s.now-p.filledAt > stallThreshold {
		p.outcome = discovery.PunchesFail
		s.repeatRequests(func(*download) bool { return true })
	}
}
