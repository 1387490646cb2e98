package index

import (
	"bytes"
	"slices"
)

// MaxUnmergedCount limits the unmerged rosters that a node keeps or sends.
// Together they are also at most MaxStateSize bytes long.
const MaxUnmergedCount = 8

// heldState is the immutable content of a [StateHolder].
type heldState struct {
	// revision increases with each change.
	revision uint64
	state    *SignedState
	// unmerged holds states without a head whose rosters have changes that state.Roster lacks.
	// One under an earlier certificate contributes only countersigned withdrawals.
	unmerged []*SignedState
	// roster is state.Roster with these changes. It may be too large to be signed.
	roster Roster
	// replaced is closed when a newer heldState becomes visible.
	replaced chan struct{}
}

// mergeState returns the result of receiving other, which may be nil. It returns h itself if nothing changes.
func (h *heldState) mergeState(swarm *Swarm, other *SignedState) *heldState {
	state := MergeStates(h.state, other)
	if state == h.state && (other == nil || bytes.Equal(other.Roster.document, state.Roster.document)) {
		return h
	}
	next := &heldState{
		revision: h.revision + 1,
		state:    state,
		roster:   state.Roster.Roster,
		replaced: make(chan struct{}),
	}
	unmergedSize := 0
	for _, candidate := range slices.Concat(h.unmerged, []*SignedState{h.state, other}) {
		merged, isChanged := next.mergeRoster(swarm, candidate)
		if !isChanged {
			continue
		}
		if candidate.Head != nil {
			candidate = &SignedState{Certificate: candidate.Certificate, Roster: candidate.Roster}
		}
		unmergedSize += len(candidate.Encode())
		if len(next.unmerged) == MaxUnmergedCount || unmergedSize > MaxStateSize {
			break
		}
		next.roster = merged
		next.unmerged = append(next.unmerged, candidate)
	}
	if state == h.state && slices.Equal(next.unmerged, h.unmerged) {
		return h
	}
	return next
}

// mergeRoster returns h.roster with the changes that it lacks and takes from candidate, which may be nil.
// It returns false if there are none.
func (h *heldState) mergeRoster(swarm *Swarm, candidate *SignedState) (Roster, bool) {
	certificate := h.state.Certificate.KeyCertificate
	switch {
	case candidate == nil:
	case candidate.Certificate.Serial < certificate.Serial:
		return swarm.inheritCountersigned(h.roster, candidate.Roster.Roster, certificate.Serial)
	case candidate.Certificate.KeyCertificate == certificate:
		if len(h.roster.listMissingChanges(candidate.Roster.Roster)) > 0 {
			return h.roster.mergeChanges(candidate.Roster.Roster), true
		}
	}
	return h.roster, false
}

// AreHeadsForked reports whether one key signed the heads of left and right, and they cannot be in one chain.
// Either state may be nil.
func AreHeadsForked(left, right *SignedState) bool {
	if left.Version().Generation == 0 || right.Version().Generation == 0 || left.Head == right.Head {
		return false
	}
	if left.Certificate.KeyCertificate != right.Certificate.KeyCertificate {
		return false
	}
	older, newer := left.Head, right.Head
	if older.Generation > newer.Generation {
		older, newer = newer, older
	}
	if ComputeEpoch(older.Generation) < left.Certificate.Epoch {
		// A key starts its epoch because the earlier one cannot be trusted to be one chain.
		return false
	}
	switch newer.Generation - older.Generation {
	case 0:
		return newer.Hash() != older.Hash()
	case 1:
		return newer.Parent != older.Hash() && newer.Parent != Hash{}
	default:
		return newer.NextPieceNumber < older.NextPieceNumber
	}
}
