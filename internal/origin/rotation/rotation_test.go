package rotation

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

var testTime = time.Date(2027, time.January, 9, 12, 0, 0, 0, time.UTC)

func newTestSwarm(t *testing.T) *indextest.Swarm {
	swarm := indextest.NewSwarm(t, "127.0.0.1:1")
	editRoster(swarm, func(roster *index.Roster) { roster.SetWithdrawal(index.Hash{1}, "") })
	return swarm
}

func editRoster(swarm *indextest.Swarm, edit func(*index.Roster)) *index.SignedState {
	previous := swarm.Roster
	swarm.Roster = previous.Clone()
	edit(&swarm.Roster)
	swarm.Roster.RecordChanges(previous, testTime)
	swarm.Roster.Sequence++
	return swarm.NewState(nil)
}

func newHolder(t *testing.T, swarm *indextest.Swarm, state *index.SignedState) *index.StateHolder {
	holder := index.NewStateHolder(swarm.Swarm)
	testcheck.RequireNoError(t, holder.Merge(state))
	return holder
}

// newPublicState returns the answer of every voter in the roster of state.
func newPublicState(t *testing.T, swarm *indextest.Swarm, state *index.SignedState) *PublicState {
	public := &PublicState{
		States: newHolder(t, swarm, state), hasPeerStates: true, answeredURLs: listStateURLs(state.Roster.Roster),
		acceptedStates: map[index.PublicKey]*index.SignedState{},
	}
	for _, voter := range state.Roster.Voters() {
		public.acceptedStates[voter.PublicKey] = state
	}
	return public
}

// rotateKey runs Prepare on a directory with stored, and returns the unreleased state.
func rotateKey(
	t *testing.T, swarm *indextest.Swarm, options Options, own, stored, public *index.SignedState,
) (*index.SignedState, error) {
	certificate, roster, err := Prepare(swarm.Swarm, options, Sources{
		Directory: newHolder(t, swarm, stored), Stored: stored, Own: own, Public: newHolder(t, swarm, public),
	}, testTime)
	if err != nil {
		return nil, err
	}
	swarm.SigningKey, swarm.Roster = index.GenerateKey(), roster
	certificate.SigningKey = index.DerivePublicKey(swarm.SigningKey)
	swarm.Certificate, err = swarm.SignCertificate(swarm.RootPrivateKey, certificate)
	testcheck.RequireNoError(t, err)
	return swarm.NewState(nil), nil
}

// unsafeEdits maps a part of each description to its change.
var unsafeEdits = map[string]func(*index.Roster){
	"thief.example": func(roster *index.Roster) { roster.OriginURL = "http://thief.example" },
	"speed floor":   func(roster *index.Roster) { roster.StrictSpeedFloor = true },
	"rollout":       func(roster *index.Roster) { roster.RolloutPercent = 0 },
	"mirror":        func(roster *index.Roster) { roster.SetMirror("http://mirror.example", 0) },
	"have ended":    func(roster *index.Roster) { roster.RemoveWithdrawal(index.Hash{1}) },
	"tracker": func(roster *index.Roster) {
		roster.Trackers = append(roster.Trackers, index.Tracker{Address: "127.0.0.1:2", PublicKey: index.PublicKey{2}})
	},
	"replica": func(roster *index.Roster) {
		roster.Replicas = []index.Replica{{Address: "127.0.0.1:3", PublicKey: index.PublicKey{3}}}
	},
}

func TestStolenRotationRefusesChangesOfAnotherOriginUnlessTheyAreAccepted(t *testing.T) {
	for description, edit := range unsafeEdits {
		swarm := newTestSwarm(t)
		own, forged := swarm.NewState(nil), editRoster(swarm, edit)
		// A running origin stores the thief's roster as its state.
		for _, input := range []struct {
			isOffline      bool
			stored, public *index.SignedState
		}{{false, own, forged}, {false, forged, forged}, {true, forged, nil}} {
			options := Options{Stolen: true, Offline: input.isOffline}
			_, err := rotateKey(t, swarm, options, own, input.stored, input.public)
			if !errors.Is(err, ErrForeignChanges) || !strings.Contains(err.Error(), description) {
				t.Errorf("%+v: expected a refusal with %q, actual %v", options, description, err)
			}
			options.AcceptRoster = true
			accepted, err := rotateKey(t, swarm, options, own, input.stored, input.public)
			testcheck.RequireNoError(t, err)
			if changes := ListUnsafeChanges(forged.Roster.Roster, accepted.Roster.Roster); len(changes) > 0 {
				t.Errorf("%+v: expected the accepted roster, actual %q", options, changes)
			}
		}
	}
}

func TestOnlyWithdrawalsOfAStolenKeyAreInheritedAtTheRelease(t *testing.T) {
	for description, edit := range unsafeEdits {
		for _, isStolen := range []bool{false, true} {
			swarm := newTestSwarm(t)
			own := swarm.NewState(nil)
			editRoster(swarm, edit)
			later := editRoster(swarm, func(roster *index.Roster) { roster.SetWithdrawal(index.Hash{2}, "") })
			unreleased, err := rotateKey(t, swarm, Options{Stolen: isStolen}, own, own, own)
			testcheck.RequireNoError(t, err)
			actual, err := Complete(unreleased, newPublicState(t, swarm, later), Discards{}, testTime)
			testcheck.RequireNoError(t, err)
			isInherited := len(ListUnsafeChanges(own.Roster.Roster, actual.Roster)) > 0
			if isInherited == isStolen || !actual.Roster.IsWithdrawn(index.Hash{2}) {
				t.Errorf("%s, stolen=%t: actual roster %+v", description, isStolen, actual.Roster)
			}
		}
	}
}

func TestThiefsNumbersCannotBlockLaterRotationsOfTheSameDay(t *testing.T) {
	swarm := newTestSwarm(t)
	own := swarm.NewState(nil)
	for range 5 {
		// The thief signs the highest sequence, generation and piece number that any node accepts.
		end := swarm.Certificate.Epoch + 1
		swarm.Roster.Sequence = math.MaxInt64
		forged := swarm.NewState(
			&index.Head{Generation: end.FirstGeneration() - 1, NextPieceNumber: end.FirstPieceNumber()})
		unreleased, err := rotateKey(t, swarm, Options{Stolen: true, Offline: true}, own, own, nil)
		testcheck.RequireNoError(t, err)
		completion, err := Complete(unreleased, newPublicState(t, swarm, forged), Discards{}, testTime)
		testcheck.RequireNoError(t, err)
		swarm.Roster = completion.Roster
		first := swarm.NewNumberClock(swarm.Certificate.Epoch).ComputeNumbers(testTime)
		own = swarm.NewState(&index.Head{Generation: first.Generation, NextPieceNumber: first.PieceNumber})
		if index.MergeStates(forged, own) != own || first.Generation <= forged.Head.Generation ||
			first.PieceNumber < forged.Head.NextPieceNumber || first.PieceNumber >= 1<<53 {
			t.Fatalf("expected numbers between %+v and 2^53, actual %+v", forged.Head.Head, first)
		}
	}
}

func TestRotationThatRepeatsAnEpochIsRefused(t *testing.T) {
	swarm := newTestSwarm(t)
	backup, options := swarm.NewState(nil), Options{Stolen: true, Offline: true}
	missed, err := rotateKey(t, swarm, options, backup, backup, nil)
	testcheck.RequireNoError(t, err)
	unreleased, err := rotateKey(t, swarm, options, backup, backup, nil)
	testcheck.RequireNoError(t, err)
	_, err = Complete(unreleased, newPublicState(t, swarm, missed), Discards{}, testTime)
	conflict, isConflict := errors.AsType[*Conflict](err)
	if !isConflict || conflict.Epoch != missed.Certificate.Epoch {
		t.Errorf("expected a conflict with epoch %d, actual %v", missed.Certificate.Epoch, err)
	}
}

func TestSecondRotationOfADayKeepsItsEpochOnlyIfTheClockCanContinue(t *testing.T) {
	today := index.ComputeClockEpoch(testTime)
	for name, input := range map[string]struct {
		headTime               time.Time
		isOffline              bool
		damagedEpoch, expected index.Epoch
	}{
		"precaution":                 {testTime, false, today - 1, today},
		"theft":                      {testTime, true, 0, today + 1},
		"fork":                       {testTime, false, today, today + 1},
		"numbers ahead of the clock": {testTime.Add(time.Hour), false, 0, today + 1},
	} {
		swarm := newTestSwarm(t)
		swarm.Roster.Sequence = 1
		first := swarm.NewState(nil)
		_, err := rotateKey(t, swarm, Options{Stolen: true}, first, first, first)
		testcheck.RequireNoError(t, err)
		used := swarm.NewNumberClock(today).ComputeNumbers(input.headTime)
		state := swarm.NewState(&index.Head{Generation: used.Generation, NextPieceNumber: used.PieceNumber})
		actual, _, err := Prepare(swarm.Swarm, Options{Stolen: true, Offline: input.isOffline}, Sources{
			Directory: newHolder(t, swarm, state), Stored: state, Public: newHolder(t, swarm, nil),
			DamagedEpoch: input.damagedEpoch,
		}, testTime)
		if err != nil || actual.Epoch != input.expected || actual.Serial <= state.Certificate.Serial {
			t.Errorf("%s: expected epoch %d and a later serial, actual %+v, error %v",
				name, input.expected, actual, err)
		}
	}
}

func TestRotationContinuesAboveTheRootKeysRecord(t *testing.T) {
	today := index.ComputeClockEpoch(testTime)
	for name, input := range map[string]struct {
		options                Options
		isRestored, isSeparate bool
		now                    time.Time
		expected               index.Epoch
	}{
		"second of a day":             {Options{Stolen: true}, false, true, testTime, today + 1},
		"record in the directory":     {Options{Stolen: true}, false, false, testTime, today},
		"restore":                     {Options{Stolen: true}, true, true, testTime, today + 1},
		"restore and theft":           {Options{Stolen: true, Offline: true}, true, false, testTime, today + 1},
		"restore with reverted clock": {Options{Stolen: true}, true, true, testTime.AddDate(0, 0, -9), today + 1},
		"restore without --stolen":    {Options{}, true, true, testTime, today},
	} {
		swarm := newTestSwarm(t)
		stored := swarm.NewState(nil)
		issued, err := rotateKey(t, swarm, Options{Stolen: true}, stored, stored, stored)
		testcheck.RequireNoError(t, err)
		if !input.isRestored {
			stored = issued
		}
		actual, _, err := Prepare(swarm.Swarm, input.options, Sources{
			Directory: newHolder(t, swarm, stored), Stored: stored, Public: newHolder(t, swarm, nil),
			LastIssued: issued, IsLastIssuedSeparate: input.isSeparate,
		}, input.now)
		if err != nil || actual.Epoch != input.expected || actual.Serial <= issued.Certificate.Serial {
			t.Errorf("%s: expected epoch %d and a serial above %d, actual %+v, error %v",
				name, input.expected, issued.Certificate.Serial, actual, err)
		}
	}
}

func TestReleaseWaitsForAMajorityOfCopiesOnlyIfTheVotersMayBeRestored(t *testing.T) {
	for name, input := range map[string]struct {
		options                 Options
		discards                Discards
		answerCount             int
		isContinuous, isPending bool
	}{
		"no answer":       {isPending: true},
		"two of five":     {options: Options{Stolen: true}, answerCount: 1, isPending: true},
		"three of five":   {options: Options{Stolen: true}, answerCount: 2},
		"running voters":  {options: Options{Stolen: true}, isContinuous: true},
		"theft":           {options: Options{Stolen: true, Offline: true}},
		"lost replicas":   {discards: Discards{Generations: true}},
		"no wait for any": {discards: Discards{Withdrawals: true}},
	} {
		swarm := newTestSwarm(t)
		previous := editRoster(swarm, func(roster *index.Roster) {
			for keyByte := range byte(4) {
				roster.Replicas = append(roster.Replicas, index.Replica{
					Address: fmt.Sprint("127.0.0.1:", 3+keyByte), PublicKey: index.PublicKey{3 + keyByte},
				})
			}
		})
		unreleased, err := rotateKey(t, swarm, input.options, previous, previous, previous)
		testcheck.RequireNoError(t, err)
		public := newPublicState(t, swarm, previous)
		public.answeredURLs = listStateURLs(swarm.Roster)[:input.answerCount]
		if input.isContinuous {
			public.continuousTrackers = []index.PublicKey{swarm.Roster.Trackers[0].PublicKey}
		}
		_, err = Complete(unreleased, public, input.discards, testTime)
		if errors.Is(err, ErrPending) != input.isPending || !input.isPending && err != nil {
			t.Errorf("%s: expected pending=%t, actual error %v", name, input.isPending, err)
		}
	}
}
