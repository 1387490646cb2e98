package quorum

import (
	"fmt"
	"math/bits"
	"slices"

	"pkgswarm/internal/format/index"
)

// MaxVoterCount is the limit on the voting trackers of a roster.
const MaxVoterCount = 5

// voterSet has one bit for each index into a roster's voters.
type voterSet uint8

func selectVoter(voterIndex int) voterSet { return 1 << voterIndex }

func selectAllVoters(voterCount int) voterSet { return 1<<voterCount - 1 }

func (s voterSet) countVoters() int { return bits.OnesCount8(uint8(s)) }

func computeMajority(voterCount int) int { return voterCount/2 + 1 }

// intersectsEveryMajority reports whether each majority of voterCount voters includes a member of s.
func (s voterSet) intersectsEveryMajority(voterCount int) bool {
	return s.countVoters() > voterCount-computeMajority(voterCount)
}

// findTracker returns the index of the tracker with key, or -1.
func findTracker(trackers []index.Tracker, key index.PublicKey) int {
	return slices.IndexFunc(trackers, func(tracker index.Tracker) bool { return tracker.PublicKey == key })
}

func checkVoterCount(voterCount int) error {
	if voterCount < 1 || voterCount > MaxVoterCount {
		return fmt.Errorf("roster has %d voting trackers, expected 1 to %d", voterCount, MaxVoterCount)
	}
	return nil
}

// CheckVoterChange returns an error unless a roster with nextTrackers can safely
// follow one with currentTrackers. One roster may add voters, replace a minority
// of them, or remove one of an even number. A voter is identified by its key.
func CheckVoterChange(currentTrackers, nextTrackers []index.Tracker) error {
	current, next := index.Roster{Trackers: currentTrackers}.Voters(), index.Roster{Trackers: nextTrackers}.Voters()
	if err := checkVoterCount(len(next)); err != nil {
		return err
	}
	removedCount := 0
	for _, voter := range current {
		if findTracker(next, voter.PublicKey) < 0 {
			removedCount++
		}
	}
	// Without one voter, each majority of an even number is still a majority of the others.
	isSafeRemoval := len(current)%2 == 0 && len(next) == len(current)-1
	if removedCount > 0 && len(next) != len(current) && !isSafeRemoval {
		return fmt.Errorf("removing a voting tracker would change their number from %d to %d: "+
			"replace it with another instead", len(current), len(next))
	}
	if limit := max(1, len(current)-computeMajority(len(current))); removedCount > limit {
		return fmt.Errorf("cannot replace %d of %d voting trackers at once: the limit is %d",
			removedCount, len(current), limit)
	}
	return nil
}
