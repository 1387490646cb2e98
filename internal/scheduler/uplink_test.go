package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/index"
	"pkgswarm/internal/wire/sessionpb"
)

func TestOnlyTheDelayAfterAPieceHasLeftLowersTheRate(t *testing.T) {
	const pieceSize, delay = 4 * index.MinPieceSize, 200 * time.Millisecond
	for _, followsBurst := range []bool{true, false} {
		r := newRecorder()
		n, u := r.neighbors.get(neighborID), &r.uplinks[wideAreaLink]
		n.delayBase.measure(r.now, 0, true)
		u.recordSend(r.now, pieceSize)
		if !followsBurst {
			r.SetTime(u.burstEndsAt)
		}
		r.sendProbe(n)
		r.HandleMessage(neighborID, &sessionpb.Message{Answers: []*sessionpb.Answer{{OneWayDelay: encodeTimestamp(delay)}}})
		if isLowered := u.pacingRate < initialUplinkCapacity; isLowered == followsBurst {
			t.Errorf("probe follows a burst: %v; expected a lowered rate: %v, actual rate %.0f", followsBurst, !followsBurst, u.pacingRate)
		}
	}
}
