package sourcetable

import (
	"math"
	"time"

	"pkgswarm/internal/discovery"
	"pkgswarm/internal/index"
)

const (
	// LeaseDuration is the time after its holder's last request at which a lease expires.
	LeaseDuration = 10 * time.Second
	// MaxOriginAccessCount limits a file's downloaders with origin access, and separately its relays.

	// Supplementary leases come from a token bucket, in bytes. It is credited with a
	// share of each file's first lease and at a constant rate, and it decays.
	supplementSize      = 1 << 20
	supplementShare     = 0.6
	supplementRate      = 16 << 10
	maxSupplementTotal  = 256 << 20
	supplementLifetime  = 90 * time.Second
	idleSupplementBytes = supplementRate * float64(supplementLifetime/time.Second)

	// optionalQueryInterval is the minimum time between two decisions on a file for
	// slow requests or for requesters beyond the replicated sample. The others are answered locally.
	optionalQueryInterval = 20 * time.Millisecond
)

type leaseState struct {
	supplementBytes float64
	updatedAt       time.Duration
	// requestedAt is the time of the last request for a supplementary lease.
	requestedAt time.Duration
	// Files with a key below recoveryKeyLimit get no lease before recoveryEndsAt.
	recoveryKeyLimit index.BlobKey
	recoveryEndsAt   time.Duration
}

// DeferLeases withholds the leases of files with a key below keyLimit until the
// clock reaches endsAt. After a start, it gives holders time to announce again.
func (t *Table) DeferLeases(keyLimit index.BlobKey, endsAt time.Duration) {
	t.leases.recoveryKeyLimit, t.leases.recoveryEndsAt = keyLimit, endsAt
}

// StartGeneration drops the supplement credit that earlier generations have left, unless it is still in use.
func (t *Table) StartGeneration() {
	if l := &t.leases; l.requestedAt == 0 || t.config.Now()-l.requestedAt > LeaseDuration/2 {
		l.supplementBytes = min(l.supplementBytes, idleSupplementBytes)
	}
}

func (t *Table) isRecovering(key index.BlobKey) bool {
	return t.now < t.leases.recoveryEndsAt && key < t.leases.recoveryKeyLimit
}

func (t *Table) isLeased(f *file) bool { return f.leaseHolder != nil && t.now < f.leaseExpiresAt }

func (t *Table) isLeasable(f *file) bool {
	return len(f.holders) == 0 && !t.isLeased(f) && !t.isRecovering(f.key)
}

func (t *Table) setLease(f *file, p *peer) {
	f.leaseHolder, f.leaseExpiresAt = p, t.now+LeaseDuration
}

// needsDecision reports whether the owner might grant something to a requester with flags.
func (t *Table) needsDecision(f *file, request discovery.FileRequest, flags Flags) bool {
	needsServer := t.isLeasable(f) || (request.MirrorMiss && len(f.holders) == 0 && f.downloaders.countMembers(OriginAccess) == 0)
	switch {
	case request.Relay, !needsServer && (!request.Slow || flags&Lease != 0):
		return false
	case needsServer && (flags&replicated != 0 || len(t.trackers) == 0):
		return true
	case t.now < f.nextQueryAt:
		return false
	}
	f.nextQueryAt = t.now + optionalQueryInterval
	return true
}

// decideRequest returns what the owner grants to p.
func (t *Table) decideRequest(f *file, p *peer, request discovery.FileRequest) Flags {
	flags := Answer
	switch {
	case t.isLeasable(f):
		if f.leaseExpiresAt == 0 {
			t.creditSupplements(supplementShare * float64(request.Size))
		}
		t.statistics.LeasesTotal++
		fallthrough
	case t.isLeased(f) && f.leaseHolder.id == p.id:
		t.setLease(f, p)
		flags |= Lease
	case t.takeSupplement(request):
		flags |= Supplement
	}
	return flags | t.distributeOriginAccess(f, p, request.MirrorMiss)
}

func (t *Table) creditSupplements(bytes float64) {
	l := &t.leases
	decay := math.Exp(-(t.now - l.updatedAt).Seconds() / supplementLifetime.Seconds())
	l.supplementBytes, l.updatedAt = min(idleSupplementBytes+(l.supplementBytes-idleSupplementBytes)*decay+bytes, maxSupplementTotal), t.now
}

func (t *Table) takeSupplement(request discovery.FileRequest) bool {
	if !request.Slow || t.isRecovering(request.Key) {
		return false
	}
	t.creditSupplements(0)
	t.leases.requestedAt = t.now
	size := float64(min(request.Size, supplementSize))
	// A file may take only as much as it leaves, so one huge file cannot starve the others.
	var takenBytes float64
	f := t.findFile(request.Key)
	if f != nil && t.now < f.supplementedAt+supplementLifetime {
		takenBytes = float64(f.supplementBytes)
	}
	if t.leases.supplementBytes < max(size, takenBytes) {
		return false
	}
	if f != nil {
		f.supplementBytes, f.supplementedAt = float32(takenBytes+size), t.now
	}
	t.leases.supplementBytes -= size
	t.statistics.SupplementaryLeasesTotal++
	return true
}

// distributeOriginAccess fills the origin access slots of a file without holders
// that the mirrors lack. It notifies every new grantee except requester, whose grant it returns.
func (t *Table) distributeOriginAccess(f *file, requester *peer, isMirrorMiss bool) (requesterFlags Flags) {
	if len(f.holders) > 0 || (!isMirrorMiss && (f.downloaders.countMembers(OriginAccess) == 0 || t.selectOwner(f.key) != nil)) {
		return 0
	}
	for _, role := range []Flags{0, Relay} {
		freeCount := MaxOriginAccessCount
		var waiting []*member
		for memberIndex := range f.downloaders {
			switch m := &f.downloaders[memberIndex]; {
			case m.flags&Relay != role:
			case m.flags&OriginAccess != 0:
				freeCount--
			case m.peer == requester:
				waiting = append([]*member{m}, waiting...)
			default:
				waiting = append(waiting, m)
			}
		}
		for _, m := range waiting[:min(max(freeCount, 0), len(waiting))] {
			if m.peer == requester {
				requesterFlags = OriginAccess
			} else {
				t.sendDecisions(m.peer, []Membership{{f.key, OriginAccess}})
			}
			if m.peer.home != nil {
				m.flags |= OriginAccess
			}
		}
	}
	return requesterFlags
}
