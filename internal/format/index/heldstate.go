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
	unmerged []*SignedState
	// roster is state.Roster with these changes. It may be too large to be signed.
	roster Roster
	// replaced is closed when a newer heldState becomes visible.
	replaced chan struct{}
}

// mergeState returns the result of receiving other, which may be nil. It returns h itself if nothing changes.
func (h *heldState) mergeState(other *SignedState) *heldState {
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
		if candidate == nil || candidate.Certificate.KeyCertificate != state.Certificate.KeyCertificate {
			continue
		}
		if len(next.roster.listMissingChanges(candidate.Roster.Roster)) == 0 {
			continue
		}
		if candidate.Head != nil {
			candidate = &SignedState{Certificate: candidate.Certificate, Roster: candidate.Roster}
		}
		unmergedSize += len(candidate.Encode())
		if len(next.unmerged) == MaxUnmergedCount || unmergedSize > MaxStateSize {
			break
		}
		next.roster = next.roster.mergeChanges(candidate.Roster.Roster)
		next.unmerged = append(next.unmerged, candidate)
	}
	if state == h.state && slices.Equal(next.unmerged, h.unmerged) {
		return h
	}
	return next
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
