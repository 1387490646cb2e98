package sourcetable

import (
	"cmp"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	// LeaseDuration is the time after its holder's last request at which a lease expires.
	LeaseDuration = 10 * time.Second
	// MaxOriginAccessCount limits a file's downloaders with origin access, and separately its relays.
	MaxOriginAccessCount = 16
	// Within that limit, a numbered file gets minOriginAccessCount and one more for each bytesPerOriginAccess.
	minOriginAccessCount = 2
	bytesPerOriginAccess = 64 << 10
	// minOriginDemand is the number of downloaders from which the origin helps with a first copy without a mirror miss.
	minOriginDemand = 2

	// optionalQueryInterval is the minimum time between two decisions on a file for
	// slow requests or for requesters beyond the replicated sample. The others are answered locally.
	optionalQueryInterval = 20 * time.Millisecond
)

func (t *Table) isLeased(f *file) bool {
	return f.leaseHolder != nil && t.readTime() < f.leaseExpiresAt
}

func (t *Table) isLeasable(f *file) bool {
	return len(f.holders) == 0 && !t.isLeased(f) && !t.isRecovering(f.key)
}

func (t *Table) setLease(f *file, p *peer) {
	f.leaseHolder, f.leaseExpiresAt = p, t.readTime()+LeaseDuration
}

// needsDecision reports whether the owner might grant something to a requester with flags.
func (t *Table) needsDecision(f *file, request discovery.FileRequest, flags Flags) bool {
	needsServer := t.isLeasable(f) ||
		(request.MirrorMiss && len(f.holders) == 0 && f.downloaders.countMembers(OriginAccess) == 0)
	switch {
	case request.Relay, !needsServer && (!request.Slow || flags&Lease != 0):
		return false
	case needsServer && (flags&replicated != 0 || len(t.trackers) == 0):
		return true
	case t.readTime() < f.nextQueryAt:
		return false
	}
	f.nextQueryAt = t.readTime() + optionalQueryInterval
	return true
}

// decideRequest returns what the owner grants to p.
func (t *Table) decideRequest(f *file, p *peer, request discovery.FileRequest, grants *[]grant) Flags {
	flags := Answer
	f.originAccessLimit = max(f.originAccessLimit, computeOriginAccessLimit(request))
	switch {
	case t.isLeasable(f):
		t.counters.leases.Add(1)
		fallthrough
	case t.isLeased(f) && f.leaseHolder.id == p.id:
		t.setLease(f, p)
		flags |= Lease
	case t.takeSupplement(request):
		flags |= Supplement
	}
	return flags | t.distributeOriginAccess(f, p, request.MirrorMiss, grants)
}

// distributeOriginAccess fills the origin access slots of a file without holders
// that the mirrors lack or that minOriginDemand peers download.
// It appends every new grantee to grants, except requester, whose grant it returns.
func (t *Table) distributeOriginAccess(
	f *file, requester *peer, isMirrorMiss bool, grants *[]grant,
) (requesterFlags Flags) {
	if len(f.holders) > 0 {
		return 0
	}
	isStarted := len(f.downloaders) >= minOriginDemand || f.downloaders.countMembers(OriginAccess) > 0
	if !isMirrorMiss && (!isStarted || t.selectOwner(f.key) != nil || t.isStarting(f.key)) {
		return 0
	}
	for _, role := range []Flags{0, Relay} {
		// Every request gets here, so the usual case must not allocate.
		grantedCount := f.downloaders.countMatches(Relay|OriginAccess, role|OriginAccess)
		freeCount := int(cmp.Or(f.originAccessLimit, MaxOriginAccessCount)) - grantedCount
		if freeCount <= 0 {
			continue
		}
		var waiting []*member
		for memberIndex := range f.downloaders {
			switch m := &f.downloaders[memberIndex]; {
			case m.flags&(Relay|OriginAccess) != role:
			case m.peer == requester:
				waiting = append([]*member{m}, waiting...)
			default:
				waiting = append(waiting, m)
			}
		}
		for _, m := range waiting[:min(freeCount, len(waiting))] {
			if m.peer == requester {
				requesterFlags = OriginAccess
			} else {
				*grants = append(*grants, grant{m.peer, f.key})
			}
			if m.peer != requester || m.peer.home != nil {
				m.flags |= OriginAccess
			}
		}
	}
	return requesterFlags
}

// grant is origin access that a member has got without a request. The member is told once no lock is held.
type grant struct {
	peer *peer
	key  index.BlobKey
}

func (t *Table) sendGrants(grants []grant) {
	for _, g := range grants {
		t.sendDecisions(g.peer, []Membership{{g.key, OriginAccess}})
	}
}

// computeOriginAccessLimit returns how many downloaders of the requested file get origin access.
// Each takes a session at the origin, which sends a piece only once.
func computeOriginAccessLimit(request discovery.FileRequest) uint8 {
	if !request.Key.IsNumbered() {
		return MaxOriginAccessCount
	}
	return uint8(min(minOriginAccessCount+max(request.Size, 0)/bytesPerOriginAccess, MaxOriginAccessCount))
}
