package index

import (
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
	current = editRoster(current, 0, func(roster *Roster) {
		for hashIndex := range maxChangeTimeCount {
			roster.SetWithdrawal(Hash{9, byte(hashIndex), byte(hashIndex >> 8)}, "")
		}
	})
	testcheck.RequireNoError(t, current.Validate())
	if missing := current.listMissingChanges(old); len(missing) > 0 {
		t.Errorf("expected no missing change, actual %v", missing)
	}
}
