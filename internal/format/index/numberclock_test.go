package index

import (
	"testing"
	"time"
)

func TestNumberClockStaysInItsEpochAndIsInvertible(t *testing.T) {
	creationTime := time.Date(2030, time.March, 1, 0, 0, 0, 0, time.UTC)
	swarm := &Swarm{Roster: Roster{Sequence: ComputeCreationSequence(creationTime)}}
	if actual := swarm.CreationTime(); !actual.Equal(creationTime) {
		t.Fatalf("expected creation time %s, actual %s", creationTime, actual)
	}
	for _, epoch := range []Epoch{0, 1, maxEpoch} {
		clock := swarm.NewNumberClock(epoch)
		first := Numbers{epoch.FirstGeneration(), epoch.FirstPieceNumber()}
		for _, wrongTime := range []time.Time{time.Unix(0, 0), creationTime.AddDate(51, 0, 0)} {
			if actual := clock.ComputeNumbers(wrongTime); actual != first {
				t.Errorf("time %s: expected %+v, actual %+v", wrongTime, first, actual)
			}
		}
		previous := first
		for age := time.Second; age <= numberClockLifetime; age += age / 3 {
			numbers := clock.ComputeNumbers(creationTime.Add(age))
			if numbers.Generation <= previous.Generation || numbers.PieceNumber <= previous.PieceNumber ||
				numbers.PieceNumber-first.PieceNumber > numberClockShare*pieceNumbersPerEpoch {
				t.Fatalf("age %s: numbers %+v are not between %+v and the limit", age, numbers, previous)
			}
			previous = numbers
			for _, next := range []Numbers{{numbers.Generation + 1, 0}, {0, numbers.PieceNumber + 1}} {
				reached := clock.ComputeNumbers(clock.ComputeTime(next))
				if reached.Generation < next.Generation || reached.PieceNumber < next.PieceNumber {
					t.Fatalf("expected at least %+v at its own time, actual %+v", next, reached)
				}
			}
		}
	}
}
