package rotation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rostersigner"
)

// ErrPending reports that [Complete] must be called again with a later [PublicState].
var ErrPending = errors.New("the new signing key is not in use yet")

var errVotersPending = fmt.Errorf("%w: it waits until a majority of the voting trackers has sent the roster of the "+
	"previous key; start them, or start the origin with --discard-missed-withdrawals", ErrPending)

// Discards selects what [Complete] does not wait for.
type Discards struct {
	// Withdrawals takes no roster change of the previous key, and waits for no server.
	Withdrawals bool
	// Generations waits for no replica.
	Generations bool
}

// IsUnreleased reports whether state may come from a rotation that no origin has completed.
func IsUnreleased(state *index.SignedState) bool {
	return state != nil && state.Head == nil && state.Certificate.Serial != InitialSerial
}

// ResolveFlags returns the unreleased state with the flags that apply after previous. A rotation without --stolen
// begins an epoch if it has replaced an uncompleted one with that flag. Otherwise it trusts the previous key.
func ResolveFlags(state, previous *index.SignedState) *index.SignedState {
	if previous == nil || state.Roster.Rotation.StartsEpoch {
		return state
	}
	resolved := *state
	flags := &resolved.Roster.Rotation
	flags.StartsEpoch = previous.Certificate.Epoch < state.Certificate.Epoch
	flags.TrustsPreviousKey = flags.TrustsPreviousKey || !flags.StartsEpoch
	return &resolved
}

// Completion is the content of a new key's first released state.
type Completion struct {
	Roster index.Roster
	// Head is nil if no majority has confirmed one.
	Head *index.Head
	// LaterHead, unless nil, is a head of a trusted key that restored voters have lost. It replaces Head if the caller
	// can fetch its index. A head without an index would block the publish that ends such a loss.
	LaterHead *index.Head
	// MissedWithdrawals are those of Roster that the unreleased roster lacks.
	MissedWithdrawals []index.Hash
	// IgnoredChanges describes the changes of a stolen key that Roster omits.
	IgnoredChanges []string
	// UnansweredVoters holds the addresses of a stolen key's voters, if no majority of them has answered.
	UnansweredVoters []string
}

// Complete returns the unreleased state with what it takes from public, whose certificate is not its own.
// The error is a [*Conflict] if the rotation must be repeated. With [ErrPending], only the Roster of the result is set,
// whose withdrawals the caller must apply.
func Complete(state *index.SignedState, public *PublicState, discards Discards, now time.Time) (Completion, error) {
	discardsMissed := discards.Withdrawals
	if conflict := findConflict(state, public, discardsMissed); conflict != nil {
		return Completion{}, conflict
	}
	roster, isTrusted := inheritRoster(state, public.States, discardsMissed, now), trustsRoster(state, public.States)
	// The voters of a stolen key's roster may be the thief's, who could block the recovery by stopping them.
	hasMajority := public.IsConfirmed() || !isTrusted && public.hasMajority(roster)
	if (!hasMajority || !public.hasPeerStates) && !discardsMissed {
		return Completion{Roster: roster}, errVotersPending
	}
	// The release replaces the previous key's head on every node, so a replica that starts later cannot return it.
	awaited := public.listAwaitedReplicas(roster)
	if len(awaited) > 0 && state.Roster.Rotation.TrustsPreviousKey && discards == (Discards{}) {
		return Completion{Roster: roster}, fmt.Errorf("%w: the trackers have restarted, so the replicas %q may have "+
			"later generations; start them or, if they are lost, start the origin with --discard-missed-generations",
			ErrPending, awaited)
	}
	if err := roster.Validate(); err != nil {
		return Completion{}, fmt.Errorf(
			"keep the roster changes of the previous signing key: %w; use --discard-missed-withdrawals", err)
	}
	roster.Rotation = index.Rotation{}
	roster.Sequence = rostersigner.ComputeSequence(state.Roster.Sequence, false, now)
	completion := Completion{
		Roster: roster, MissedWithdrawals: slices.DeleteFunc(slices.Clone(roster.Withdrawn), state.Roster.IsWithdrawn),
	}
	if !isTrusted && public.States.State() != nil {
		completion.IgnoredChanges = ListUnsafeChanges(roster, public.States.Roster())
	}
	// Without a majority, peers could take an outdated head for the newest.
	if hasMajority {
		completion.Head = selectInheritedHead(state, roster, public)
		completion.LaterHead = selectLaterHead(state, completion.Head, public)
	}
	if hasMajority && !public.IsConfirmed() {
		completion.UnansweredVoters = listAddresses(public.States.Roster().Voters())
	}
	return completion, nil
}

// findConflict returns nil unless the certificate of state is revoked, would lower or repeat the epoch, or has a
// roster of replaced voters.
func findConflict(state *index.SignedState, public *PublicState, discardsMissed bool) *Conflict {
	previous := public.States.State()
	if previous == nil {
		return nil
	}
	conflict := &Conflict{
		Serial: previous.Certificate.Serial, Epoch: previous.Certificate.Epoch, RefusedSerial: state.Certificate.Serial,
	}
	needsNewEpoch := state.Roster.Rotation == index.Rotation{StartsEpoch: true, TrustsPreviousKey: false}
	switch {
	case conflict.Serial >= state.Certificate.Serial:
		conflict.reason = fmt.Sprintf("it is revoked by certificate %d of another key", conflict.Serial)
	case conflict.Epoch > state.Certificate.Epoch, conflict.Epoch == state.Certificate.Epoch && needsNewEpoch:
		conflict.reason = fmt.Sprintf("the previous key has epoch %d, and the new one has epoch %d",
			conflict.Epoch, state.Certificate.Epoch)
	case trustsRoster(state, public.States) && !discardsMissed, !public.IsConfirmed(),
		public.hasMajority(state.Roster.Roster):
		return nil
	default:
		conflict.Voters = public.States.Roster().Voters()
		conflict.reason = fmt.Sprintf("no majority of its voters answers, and the previous key has replaced them "+
			"with %q. If a thief did that, start your own voters and then the origin", listAddresses(conflict.Voters))
	}
	return conflict
}

func listAddresses(trackers []index.Tracker) (addresses []string) {
	for _, tracker := range trackers {
		addresses = append(addresses, tracker.Address)
	}
	return addresses
}

// trustsRoster reports whether every change of the previous key applies to the unreleased state. It is false
// after "rotate-key --stolen".
func trustsRoster(state *index.SignedState, previous *index.StateHolder) bool {
	if state.Roster.Rotation != (index.Rotation{}) {
		return !state.Roster.Rotation.StartsEpoch
	}
	// Earlier releases set no flags, and keep the epoch unless the key is stolen.
	return previous.State() == nil || previous.State().Certificate.Epoch == state.Certificate.Epoch
}

// inheritRoster returns the roster of state with the changes of the previous key.
// Those of a stolen key can only add withdrawals.
func inheritRoster(
	state *index.SignedState, previous *index.StateHolder, discardsMissed bool, now time.Time,
) index.Roster {
	own := state.Roster.Roster
	roster := own.Clone()
	if discardsMissed {
		roster.MinCountersignedSerial = state.Certificate.Serial
	}
	if previous.State() == nil {
		return roster
	}
	missed := slices.DeleteFunc(slices.Clone(previous.Roster().Withdrawn), own.IsWithdrawn)
	switch {
	case discardsMissed:
		// The change times keep InheritWithdrawals from restoring them after a restart.
		var discarded []index.Setting
		for _, contentHash := range missed {
			discarded = append(discarded, index.NewWithdrawalSetting(contentHash))
		}
		roster.RecordChanges(own, now, discarded...)
	case trustsRoster(state, previous):
		roster = own.InheritChanges(previous.Roster())
	default:
		roster = addWithdrawals(own, missed, previous.Roster(), now)
	}
	rostersigner.DropExcessReasons(&roster)
	return roster
}

// InheritWithdrawals returns own, the roster of certificate, with the withdrawals that it has missed in archived,
// and their hashes. archived comes from the operator's archive, so it needs no countersignatures.
func InheritWithdrawals(
	own index.Roster, certificate index.KeyCertificate, archived *index.SignedState, now time.Time,
) (index.Roster, []index.Hash) {
	if archived.Certificate.Serial >= certificate.Serial {
		return own, nil
	}
	missed := own.ListMissedWithdrawals(archived.Roster.Roster, time.Unix(int64(certificate.Serial), 0))
	roster := addWithdrawals(own, missed, archived.Roster.Roster, now)
	rostersigner.DropExcessReasons(&roster)
	return roster, missed
}

// addWithdrawals returns a copy of base that withdraws hashes from now on, with the reasons of source.
func addWithdrawals(base index.Roster, hashes []index.Hash, source index.Roster, now time.Time) index.Roster {
	roster := base.Clone()
	for _, contentHash := range hashes {
		roster.SetWithdrawal(contentHash, source.WithdrawalReasons[contentHash])
	}
	roster.RecordChanges(base, now)
	return roster
}

// selectInheritedHead returns the head that the first release of state has, or nil.
func selectInheritedHead(state *index.SignedState, roster index.Roster, public *PublicState) *index.Head {
	previous := public.States.State()
	if previous == nil {
		return nil
	}
	// A mirror may have a head that restored trackers have lost. After a theft, it may be one without an index.
	head := previous.Head
	if previous.Certificate.Epoch != state.Certificate.Epoch {
		head = public.findAcceptedHead(roster)
	}
	if head == nil {
		return nil
	}
	return &head.Head
}

// selectLaterHead returns the newest head of public if it follows inherited, which may be nil, and the rotation of
// state trusts the previous key's packages.
func selectLaterHead(state *index.SignedState, inherited *index.Head, public *PublicState) *index.Head {
	previous := public.States.State()
	if !state.Roster.Rotation.TrustsPreviousKey || previous == nil || previous.Head == nil ||
		inherited != nil && inherited.Generation >= previous.Head.Generation {
		return nil
	}
	return &previous.Head.Head
}
