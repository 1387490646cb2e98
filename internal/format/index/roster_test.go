package index

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"pkgswarm/internal/testing/testcheck"
)

// editRoster returns the result of edit on a copy of roster, with the change time changeSecond.
func editRoster(roster Roster, changeSecond int, edit func(*Roster)) Roster {
	edited := roster.Clone()
	edit(&edited)
	edited.RecordChanges(roster, time.Unix(int64(changeSecond), 0))
	return edited
}

func newExtendedRoster() Roster {
	return editRoster(Roster{OriginURL: "http://localhost"}, 1, func(roster *Roster) {
		roster.SetMirror("http://localhost/unlimited", 0)
		roster.SetMirror("http://localhost/limited", 1e9)
		roster.SetWithdrawal(Hash{1}, "")
		roster.SetWithdrawal(Hash{2}, "CVE-2027-0001: löscht /home")
	})
}

func TestRosterExtensionRoundTrip(t *testing.T) {
	for reasonLength := range MaxReasonLength + 1 {
		expected := newExtendedRoster()
		expected.SetWithdrawal(Hash{3}, strings.Repeat("r", reasonLength))
		if actual, err := decodeRoster(expected.encode()); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	}
}

func TestExtensionSurvivesAnOriginThatTakesItForWithdrawnHashes(t *testing.T) {
	extended := newExtendedRoster()
	edited := Roster{OriginURL: extended.OriginURL, Withdrawn: append(extended.encodeExtension(), Hash{2}, Hash{3})}
	actual, err := decodeRoster(edited.encode())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, actual.Validate())
	if !slices.Equal(actual.Withdrawn, []Hash{{2}, {3}}) || len(actual.WithdrawalReasons) != 1 {
		t.Errorf("expected 2 withdrawals and 1 reason, actual %+v", actual)
	}
}

func TestReasonMustBeOnePrintableLine(t *testing.T) {
	for _, reason := range []string{"a\nb", "\x1b[2J", "\xff", "\u202e", strings.Repeat("r", MaxReasonLength+1)} {
		roster := newExtendedRoster()
		roster.SetWithdrawal(Hash{1}, reason)
		if _, err := decodeRoster(roster.encode()); err == nil || roster.Validate() == nil {
			t.Errorf("reason %q: expected an error", reason)
		}
	}
}

func TestMergedRostersHaveTheLatestChangeOfEverySetting(t *testing.T) {
	edits := []func(*Roster){
		func(roster *Roster) { roster.SetWithdrawal(Hash{1}, "first") },
		func(roster *Roster) { roster.SetWithdrawal(Hash{3}, "") },
		func(roster *Roster) { roster.RemoveWithdrawal(Hash{1}) },
		func(roster *Roster) { roster.RemoveWithdrawal(Hash{3}) },
		func(roster *Roster) { roster.SetMirror("http://localhost/limited", 5) },
		func(roster *Roster) { roster.RemoveMirror("http://localhost/limited") },
		func(roster *Roster) { roster.RolloutPercent++ },
		func(roster *Roster) { roster.StrictSpeedFloor = true },
		func(roster *Roster) { roster.OriginURL += "/a" },
	}
	rapid.Check(t, func(t *rapid.T) {
		branches := []Roster{newExtendedRoster(), newExtendedRoster()}
		expected := branches[0].listSettings()
		for editIndex := range rapid.IntRange(0, 20).Draw(t, "edit count") {
			branch := &branches[rapid.IntRange(0, 1).Draw(t, "branch")]
			before := branch.listSettings()
			*branch = editRoster(*branch, 2+editIndex, rapid.SampledFrom(edits).Draw(t, "edit"))
			after := branch.listSettings()
			for key, value := range after {
				if value != before[key] {
					expected[key] = value
				}
			}
			for key := range before {
				if after[key] == nil {
					delete(expected, key)
				}
			}
		}
		for _, merged := range []Roster{branches[0].mergeChanges(branches[1]), branches[1].mergeChanges(branches[0])} {
			if actual := merged.listSettings(); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("expected %v, actual %v", expected, actual)
			}
		}
	})
}

func TestOldRosterRestoresNoWithdrawalAfterItsRemovalLeftTheChangeTimes(t *testing.T) {
	old := newExtendedRoster()
	// The change time 0 stands for a clock that is behind.
	current := editRoster(old, 0, func(roster *Roster) { roster.RemoveWithdrawal(Hash{1}) })
	if current.mergeChanges(old).IsWithdrawn(Hash{1}) {
		t.Error("expected the removal to override the old withdrawal")
	}
	current = editRoster(current, 2, func(roster *Roster) {
		for hashIndex := range maxChangeTimeCount {
			roster.SetWithdrawal(Hash{9, byte(hashIndex), byte(hashIndex >> 8)}, "")
		}
	})
	testcheck.RequireNoError(t, current.Validate())
	if missing := current.listMissingChanges(old); len(missing) > 0 {
		t.Errorf("expected no missing change, actual %v", missing)
	}
}

func TestRosterOfVersion01IsDatedByItsSequence(t *testing.T) {
	backup := Roster{Sequence: 100, OriginURL: "http://localhost", Mirrors: []string{"http://localhost/removed"}}
	missed := Roster{
		Sequence: 200, OriginURL: "http://localhost/missed", RolloutPercent: 40, Withdrawn: []Hash{{1}},
		Trackers: []Tracker{{Address: "localhost:1", PublicKey: PublicKey{1}, Voting: true}},
	}
	restored := editRoster(backup, 300, func(roster *Roster) { roster.RolloutPercent = 50 })
	expected := missed.Clone()
	expected.RolloutPercent = 50
	merged := restored.mergeChanges(missed)
	if !reflect.DeepEqual(merged.listSettings(), expected.listSettings()) {
		t.Errorf("expected %+v, actual %+v", expected, merged)
	}
	// Version 0.2.0 stores no horizon when it edits a legacy roster.
	undated := editRoster(missed, 300, func(roster *Roster) { roster.RolloutPercent = 50 })
	undated.changeTimes.horizon = 0
	for _, current := range []Roster{merged, undated} {
		for _, earlier := range []Roster{backup, missed, restored} {
			if missing := current.listMissingChanges(earlier); len(missing) > 0 {
				t.Errorf("%+v: expected no change of %+v to be missing, actual %v", current, earlier, missing)
			}
		}
	}
}

func TestMergeKeepsMoreWithdrawalsThanARosterHasChangeTimes(t *testing.T) {
	const addedCount = maxChangeTimeCount + 100
	base := newExtendedRoster()
	missed := editRoster(base, 3, func(roster *Roster) {
		for hashIndex := range addedCount {
			roster.SetWithdrawal(Hash{9, byte(hashIndex), byte(hashIndex >> 8)}, "")
		}
	})
	for _, changeSecond := range []int{2, 4} {
		merged := editRoster(base, changeSecond, func(roster *Roster) { roster.SetWithdrawal(Hash{3}, "") }).
			mergeChanges(missed)
		if expected := len(missed.Withdrawn) + 1; len(merged.Withdrawn) != expected {
			t.Errorf("expected %d withdrawals, actual %d", expected, len(merged.Withdrawn))
		}
		if missing := merged.listMissingChanges(missed); len(missing) > 0 {
			t.Errorf("expected no missing change, actual %d", len(missing))
		}
	}
}

func TestDroppedChangeTimesEndAMissedWithdrawalOnlyIfOneIsOfALaterRemoval(t *testing.T) {
	withdrawMany := func(prefix byte) func(*Roster) {
		return func(roster *Roster) {
			for hashIndex := range maxChangeTimeCount + 100 {
				roster.SetWithdrawal(Hash{prefix, byte(hashIndex), byte(hashIndex >> 8)}, "")
			}
		}
	}
	base := newExtendedRoster()
	winner, err := decodeRoster(editRoster(base, 4, withdrawMany(9)).encode())
	testcheck.RequireNoError(t, err)
	for _, edit := range []func(*Roster){func(roster *Roster) { roster.SetWithdrawal(Hash{3}, "") }, withdrawMany(8)} {
		missed := editRoster(base, 3, edit)
		merged := winner.mergeChanges(missed)
		if expected := len(missed.Withdrawn) + maxChangeTimeCount + 100; len(merged.Withdrawn) != expected {
			t.Errorf("expected %d withdrawals, actual %d", expected, len(merged.Withdrawn))
		}
		undone := editRoster(merged, 5, func(roster *Roster) { roster.Withdrawn = nil })
		for _, current := range []Roster{merged, undone, editRoster(undone, 6, withdrawMany(7))} {
			if missing := current.listMissingChanges(missed); len(missing) > 0 {
				t.Errorf("expected no missing change, actual %d", len(missing))
			}
		}
	}
}

func TestChangeWithAFutureTimeDoesNotReorderOtherSettings(t *testing.T) {
	backup := editRoster(newExtendedRoster(), 1000, func(roster *Roster) { roster.RolloutPercent = 50 })
	missed := editRoster(backup, 2, func(roster *Roster) { roster.SetWithdrawal(Hash{3}, "") })
	missed = editRoster(missed, 3, func(roster *Roster) { roster.RemoveWithdrawal(Hash{3}) })
	restored := editRoster(backup, 4, func(roster *Roster) { roster.SetWithdrawal(Hash{3}, "") })
	if !restored.mergeChanges(missed).IsWithdrawn(Hash{3}) || !missed.mergeChanges(restored).IsWithdrawn(Hash{3}) {
		t.Error("expected the later withdrawal to override the missed undo")
	}
}

func TestRevokedRosterWithFutureChangeTimesRevertsNoLaterUndo(t *testing.T) {
	base, revocationTime := newExtendedRoster(), time.Unix(10, 0)
	revoked := editRoster(base, 1000, func(roster *Roster) { roster.SetWithdrawal(Hash{3}, "") })
	if missed := base.ListMissedWithdrawals(revoked, revocationTime); len(missed) != 1 {
		t.Errorf("expected 1 missed withdrawal, actual %v", missed)
	}
	undone := base.Clone()
	undone.RecordChanges(base, time.Unix(11, 0), NewWithdrawalSetting(Hash{3}))
	if missed := undone.ListMissedWithdrawals(revoked, revocationTime); len(missed) != 0 {
		t.Errorf("expected no missed withdrawal, actual %v", missed)
	}
}

func TestAddedTrackerRestoresNoReplacedVoter(t *testing.T) {
	newTracker := func(id byte, isVoting bool) Tracker {
		return Tracker{Address: fmt.Sprint("localhost:", id), PublicKey: PublicKey{id}, Voting: isVoting}
	}
	base := Roster{OriginURL: "http://localhost", Trackers: []Tracker{newTracker(1, true)}}
	replaced := editRoster(base, 1, func(roster *Roster) { roster.Trackers[0] = newTracker(2, true) })
	added := editRoster(base, 2, func(roster *Roster) {
		roster.Trackers = append(roster.Trackers, newTracker(2, false), newTracker(3, false))
	})
	expected := []Tracker{newTracker(2, true), newTracker(3, false)}
	for _, merged := range []Roster{replaced.mergeChanges(added), added.mergeChanges(replaced)} {
		if !slices.Equal(merged.Trackers, expected) {
			t.Errorf("expected %v, actual %v", expected, merged.Trackers)
		}
	}
}
