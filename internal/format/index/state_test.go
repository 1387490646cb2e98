package index_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
)

func TestVerifyStateRejectsCorruptionAtEveryOffset(t *testing.T) {
	swarm := indextest.NewSwarm(t, "localhost:1")
	encoded := swarm.NewStateAt(7).Encode()
	for offset := range encoded {
		corrupt := bytes.Clone(encoded)
		corrupt[offset] ^= 1
		for _, input := range [][]byte{corrupt, encoded[:offset]} {
			if _, err := swarm.VerifyState(input); err == nil {
				t.Errorf("offset %d of %d bytes: expected an error", offset, len(input))
			}
		}
	}
}

func TestVerifyStateRejectsOtherSwarmsAndKeys(t *testing.T) {
	swarm := indextest.NewSwarm(t)
	state := swarm.NewStateAt(1)
	renamed := *swarm.Swarm
	renamed.Name = "other"
	other := indextest.NewSwarm(t)
	_, renamedErr := renamed.VerifyState(state.Encode())
	_, otherRootErr := other.VerifyState(state.Encode())
	_, otherKeyErr := swarm.VerifyUpdate(state, other.NewStateAt(2).EncodeNewer(state.Version()))
	for caseIndex, err := range []error{renamedErr, otherRootErr, otherKeyErr} {
		if !errors.Is(err, index.ErrBadSignature) {
			t.Errorf("case %d: expected %v, actual %v", caseIndex, index.ErrBadSignature, err)
		}
	}
}

func TestRotationSupersedesEverythingThatOldKeySigned(t *testing.T) {
	swarm := indextest.NewSwarm(t)
	original := swarm.NewStateAt(5)
	swarm.Roster.Sequence = math.MaxInt64
	revoked := swarm.NewStateAt(index.Epoch(1).FirstGeneration() - 1)
	swarm.Roster.Sequence = 2
	swarm.RotateKey()
	swarm.RotateKey()
	rotated := swarm.NewState(&original.Head.Head)
	for _, order := range [][2]*index.SignedState{{revoked, rotated}, {rotated, revoked}, {nil, rotated}} {
		merged, err := swarm.VerifyUpdate(order[0], order[1].Encode())
		if err != nil || !bytes.Equal(merged.Encode(), rotated.Encode()) || merged.Head.Hash() != original.Head.Hash() {
			t.Errorf("%+v then %+v: expected %+v, actual %+v, error %v",
				order[0].Version(), order[1].Version(), rotated.Version(), merged.Version(), err)
		}
	}
}

func TestPartialUpdatesConvergeInOneExchange(t *testing.T) {
	swarm := indextest.NewSwarm(t)
	states := []*index.SignedState{nil}
	for range 2 {
		for swarm.Roster.Sequence = range uint64(2) {
			states = append(states, swarm.NewState(nil), swarm.NewState(&index.Head{Generation: 1}),
				swarm.NewState(&index.Head{Generation: 9}))
		}
		swarm.RotateKey()
	}
	rapid.Check(t, func(t *rapid.T) {
		local, remote := rapid.SampledFrom(states).Draw(t, "local"), rapid.SampledFrom(states).Draw(t, "remote")
		merged := local
		if update := remote.EncodeNewer(local.Version()); update != nil {
			var err error
			if merged, err = swarm.VerifyUpdate(local, update); err != nil || merged == local {
				t.Fatalf("expected a newer state, actual error %v", err)
			}
		}
		expected := index.MergeStates(remote, local)
		if !bytes.Equal(merged.Encode(), expected.Encode()) || remote.EncodeNewer(merged.Version()) != nil {
			t.Fatalf("expected version %+v, actual %+v", expected.Version(), merged.Version())
		}
	})
}

func createHead(sectionCount, nameLength int) index.Head {
	blob := index.Blob{Key: index.DeriveUnnumberedKey(index.Hash{}), Size: index.MaxBlobSize}
	head := index.Head{Generation: math.MaxInt64}
	for sectionIndex := range sectionCount {
		head.Sections = append(head.Sections, index.Section{
			Name: fmt.Sprintf("%0*d", nameLength, sectionIndex), Generation: head.Generation, Snapshot: blob,
			Delta: index.Delta{Blob: blob, BaseGeneration: head.Generation}, History: blob,
			HistoryGeneration: head.Generation,
		})
	}
	return head
}

func TestLargestValidStateFitsSizeLimit(t *testing.T) {
	var addresses []string
	for trackerIndex := range index.MaxTrackerCount {
		addresses = append(addresses, fmt.Sprintf("%0*d:1", index.MaxAddressLength-2, trackerIndex))
	}
	swarm := indextest.NewSwarm(t, addresses...)
	for trackerIndex := range addresses {
		swarm.Roster.Trackers[trackerIndex].Region = strings.Repeat("r", index.MaxNameLength)
	}
	swarm.Roster.OriginURL = "http://" + strings.Repeat("m", index.MaxAddressLength-len("http://"))
	for range index.MaxMirrorCount {
		swarm.Roster.Mirrors = append(swarm.Roster.Mirrors, swarm.Roster.OriginURL)
	}
	swarm.Roster.Withdrawn = make([]index.Hash, index.MaxWithdrawnCount)
	head := createHead(index.MaxSectionCount, index.MaxNameLength)
	// No key of the first epoch may sign this head, so its size is added to that of a small one.
	if size := len(swarm.NewStateAt(1).Encode()) + len(index.EncodeHead(head)); size > index.MaxStateSize {
		t.Errorf("expected at most %d bytes, actual %d", index.MaxStateSize, size)
	}
}

func FuzzVerifyUpdate(f *testing.F) {
	swarm := indextest.NewSwarm(f)
	current, next := swarm.NewStateAt(1), swarm.NewStateAt(2)
	f.Add(next.Encode())
	f.Add(next.EncodeNewer(current.Version()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		merged, err := swarm.VerifyUpdate(current, encoded)
		if err == nil && merged != current && !bytes.Equal(merged.Encode(), next.Encode()) {
			t.Errorf("accepted unsigned state %x", encoded)
		}
	})
}
