package rotation

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rostersigner"
	"pkgswarm/internal/quorum"
)

// InitialSerial is that of a swarm's first certificate.
const InitialSerial = 1

// ErrForeignChanges reports that a stolen key has signed changes which the operator has not made at this origin.
var ErrForeignChanges = errors.New("the roster has changes that were not made at this origin, so a thief may have " +
	"signed them")

// Options holds the flags of "pkgswarm rotate-key".
type Options struct {
	// OriginURL, if not empty, replaces the roster's.
	OriginURL string
	// Offline starts from the roster of the state directory instead of asking the servers for a newer one.
	Offline bool
	// Stolen starts a new [index.Epoch]; canKeepEpoch has the exception. With Offline it recovers from a theft: the
	// retired paths that the origin has no record of publishing end.
	Stolen bool
	// AcceptRoster continues after [ErrForeignChanges].
	AcceptRoster bool
}

// Sources holds the states from which a rotation starts.
type Sources struct {
	// Directory holds the state file and the unmerged rosters of the state directory.
	Directory *index.StateHolder
	// Stored is the state file alone, and Own the last state whose roster the operator has written. Each may be nil.
	Stored, Own *index.SignedState
	// Public is empty with [Options.Offline].
	Public *index.StateHolder
	// LastIssued is the result of the last rotation with this copy of the root key, or nil.
	LastIssued *index.SignedState
	// IsLastIssuedSeparate is set if LastIssued is stored outside the state directory, and so outlives its restore.
	IsLastIssuedSeparate bool
	// Conflict is that of a refused rotation, or zero.
	Conflict Conflict
	// DamagedEpoch is the last epoch in which the origin could not continue, or zero.
	DamagedEpoch index.Epoch
}

// Prepare returns the certificate, without its key, and the unreleased roster of a rotation at time now.
func Prepare(
	swarm *index.Swarm, options Options, sources Sources, now time.Time,
) (index.KeyCertificate, index.Roster, error) {
	pending := sources.findPendingRotation()
	isTheftRecovery := options.Stolen && options.Offline || !pending.TrustsPreviousKey
	// Offline, the state may be a backup from before a completion. [ResolveFlags] then decides.
	if !options.Offline {
		options.Stolen, options.Offline = options.Stolen || pending.StartsEpoch || isTheftRecovery, isTheftRecovery
	}
	base, err := sources.selectRoster(swarm, options)
	if err != nil {
		return index.KeyCertificate{}, index.Roster{}, err
	}
	roster := base.Clone()
	var assigned []index.Setting
	if options.OriginURL != "" {
		roster.OriginURL, assigned = options.OriginURL, []index.Setting{index.OriginSetting}
	}
	if err := roster.ValidateAddedURLs(base); err != nil {
		return index.KeyCertificate{}, index.Roster{}, err
	}
	if voters := sources.Conflict.selectVoters(sources.Directory.State()); len(voters) > 0 {
		roster.SetVoters(voters)
	}
	roster.RecordChanges(base, now, assigned...)
	roster.Rotation = index.Rotation{StartsEpoch: options.Stolen, TrustsPreviousKey: !isTheftRecovery}
	rostersigner.DropExcessReasons(&roster)
	// The new certificate starts a new order, so a sequence that a thief has exhausted does not carry over.
	roster.Sequence = rostersigner.ComputeSequence(0, false, now)
	return sources.computeNextCertificate(swarm, options, now), roster, nil
}

// findPendingRotation returns the flags of a rotation that no origin is known to have completed, or else those of an
// ordinary one. The key that it distrusts is still the previous one of the next rotation.
func (s Sources) findPendingRotation() index.Rotation {
	if !IsUnreleased(s.Stored) || s.Public.StateVersion().CertificateSerial >= s.Stored.Certificate.Serial {
		return index.Rotation{TrustsPreviousKey: true}
	}
	return s.Stored.Roster.Rotation
}

// selectRoster returns the roster that the rotation edits.
func (s Sources) selectRoster(swarm *index.Swarm, options Options) (index.Roster, error) {
	stored := swarm.Roster
	if s.Stored != nil {
		stored = s.Stored.Roster.Roster
	}
	selected, own := s.mergeNewestRoster(), stored
	if s.Own != nil {
		own = s.Own.Roster.Roster
	}
	if options.Stolen && options.Offline {
		// The unmerged rosters may be a thief's. So may the state file, unless it is a backup from before Own.
		selected = stored
		storedVersion, ownVersion := s.Stored.Version(), s.Own.Version()
		if storedVersion.CertificateSerial != ownVersion.CertificateSerial ||
			storedVersion.RosterSequence <= ownVersion.RosterSequence {
			return selected, nil
		}
	}
	if changes := ListUnsafeChanges(own, selected); options.Stolen && !options.AcceptRoster && len(changes) > 0 {
		return selected, fmt.Errorf("%w:\n  %s\nIf all of them are yours, add --accept-roster. Otherwise restore "+
			"'state' from a backup, and use --offline --stolen", ErrForeignChanges, strings.Join(changes, "\n  "))
	}
	return selected, nil
}

// mergeNewestRoster returns the directory's roster with the changes of the public one.
func (s Sources) mergeNewestRoster() index.Roster {
	serial, publicSerial := s.Directory.StateVersion().CertificateSerial, s.Public.StateVersion().CertificateSerial
	switch {
	case publicSerial > serial:
		return s.Public.Roster()
	case s.Public.State() != nil && (publicSerial == serial || IsUnreleased(s.Directory.State())):
		return s.Directory.Roster().InheritChanges(s.Public.Roster())
	default:
		return s.Directory.Roster()
	}
}

// computeNextCertificate returns the successor of every known certificate. Its values come only from
// the root key's signatures and from the clock, so no number that a thief has signed can exhaust them.
func (s Sources) computeNextCertificate(swarm *index.Swarm, options Options, now time.Time) index.KeyCertificate {
	next := index.KeyCertificate{Serial: s.Conflict.Serial, Epoch: s.Conflict.Epoch}
	for _, state := range []*index.SignedState{s.Directory.State(), s.Public.State(), s.LastIssued} {
		if state != nil {
			next.Serial = max(next.Serial, state.Certificate.Serial)
			next.Epoch = max(next.Epoch, state.Certificate.Epoch)
		}
	}
	next.Serial = max(next.Serial+1, InitialSerial+1, uint64(max(now.Unix(), 0)))
	if options.Stolen && (options.Offline || !s.canKeepEpoch(swarm, next.Epoch, now)) {
		next.Epoch = next.Epoch.ComputeNext(now)
	}
	return next
}

// canKeepEpoch reports whether epoch is already that of the day, the number clock can continue in it, and no separate
// record has it. The next epoch is ahead of the clock, so a rotation after a restore reaches it only by such a record.
func (s Sources) canKeepEpoch(swarm *index.Swarm, epoch index.Epoch, now time.Time) bool {
	isRecorded := s.IsLastIssuedSeparate && s.LastIssued != nil && s.LastIssued.Certificate.Epoch == epoch
	if epoch < index.ComputeClockEpoch(now) || epoch <= s.DamagedEpoch || isRecorded {
		return false
	}
	for _, state := range []*index.SignedState{s.Directory.State(), s.Public.State()} {
		if state == nil || state.Head == nil {
			continue
		}
		used := index.Numbers{Generation: state.Head.Generation, PieceNumber: state.Head.NextPieceNumber}
		if swarm.NewNumberClock(epoch).ComputeTime(used).Sub(now) > quorum.MaxClockError {
			return false
		}
	}
	return true
}
