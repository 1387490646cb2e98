package scheduler

import (
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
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

func TestRateGrowsMoreSlowlyAfterAnOvershoot(t *testing.T) {
	measureGrowth := func(firstDelay time.Duration) float64 {
		u, n, now := newUplink(peerUplinkLimits), &neighbor{}, time.Hour
		u.recordDelay(n, now, firstDelay)
		now += 2 * startupQuietTime
		u.capacity, u.limitedAt = initialUplinkCapacity/2, now
		u.recordDelay(n, now, 0)
		return u.capacity / (initialUplinkCapacity / 2)
	}
	if ordinary, cautious := measureGrowth(0), measureGrowth(2*overshootDelay); cautious <= 1 || cautious >= ordinary {
		t.Errorf("growth after an overshoot: expected between 1 and %.2f, actual %.2f", ordinary, cautious)
	}
}
