package pacer

import (
	"testing"
	"time"

	"pkgswarm/internal/format/index"
)

func TestRateGrowsMoreSlowlyAfterAnOvershoot(t *testing.T) {
	measureGrowth := func(firstDelay time.Duration) float64 {
		p, now := New(Limits{MaxDelaySamples: 8}), time.Hour
		p.adjustRate(now, firstDelay)
		now += 2 * minUncongestedTime
		p.capacity, p.limitedAt = initialCapacity/2, now
		p.adjustRate(now, 0)
		return p.capacity / (initialCapacity / 2)
	}
	if ordinary, actual := measureGrowth(0), measureGrowth(2*overshootDelay); actual <= 1 || actual >= ordinary {
		t.Errorf("growth after an overshoot: expected between 1 and %.2f, actual %.2f", ordinary, actual)
	}
}

func TestOnlyTheDelayAfterAPieceHasLeftLowersTheRate(t *testing.T) {
	const pieceSize, delay = 4 * index.MinPieceSize, 200 * time.Millisecond
	for _, followsBurst := range []bool{true, false} {
		p, path, now := New(Limits{MaxDelaySamples: 8}), &Path{}, time.Hour
		p.RecordAnswer(now, path, p.StartProbe(now, path, false), 0)
		p.RecordSend(now, pieceSize)
		if !followsBurst {
			now = p.burstEndsAt
		}
		p.RecordAnswer(now+delay, path, p.StartProbe(now, path, false), EncodeTimestamp(delay))
		if isLowered := p.pacingRate < initialCapacity; isLowered == followsBurst {
			t.Errorf("probe follows a burst: %v; expected a lowered rate: %v, actual rate %.0f",
				followsBurst, !followsBurst, p.pacingRate)
		}
	}
}

func TestOnlyALastingQueueLowersTheRateSteeply(t *testing.T) {
	for _, isLasting := range []bool{false, true} {
		p := New(Limits{MaxDelaySamples: 8})
		for elapsed := time.Duration(0); elapsed < 2*maxOwnQueueTime; elapsed += delaySampleInterval {
			now, delay := time.Hour+elapsed, 130*time.Millisecond
			if !isLasting && elapsed%(10*delaySampleInterval) == 0 {
				delay = targetDelay
			}
			p.rate.rate, p.rate.updatedAt = initialCapacity, now
			p.adjustRate(now, delay)
		}
		if share := p.capacity / initialCapacity; (share < 0.25) != isLasting {
			t.Errorf("isLasting %v: expected a capacity below a quarter %v, actual share %.2f",
				isLasting, isLasting, share)
		}
	}
}

func TestLowDeliveryRateReplacesThePeakRateOnlyWithAQueue(t *testing.T) {
	const measuredRate = 30e6
	for delay, isReplaced := range map[time.Duration]bool{0: false, 2 * targetDelay: true} {
		p := New(Limits{MaxDelaySamples: 8})
		p.SetMeasuredRate(measuredRate)
		for now := time.Hour; now < time.Hour+3*time.Second; now += delaySampleInterval {
			p.adjustRate(now, delay)
			p.RecordDelivery(now, now-delaySampleInterval, index.MinPieceSize, true)
		}
		if share := p.PeakRate() / measuredRate; (isReplaced && share > 0.01) || (!isReplaced && share < 0.8) {
			t.Errorf("delay %v: expected a replaced peak rate: %t, actual a share of %.3f", delay, isReplaced, share)
		}
	}
}

func TestPauseAfterALargePieceEndsSoonAfterTheCompetingTraffic(t *testing.T) {
	const size, answerTime, maxPause = 4 * index.MinPieceSize, 50 * time.Millisecond, 3 * time.Second
	p, path, sentAt := New(Limits{MaxDelaySamples: 8}), &Path{}, time.Hour
	p.RecordAnswer(sentAt, path, p.StartProbe(sentAt-answerTime, path, false), 0)
	p.capacity, p.pacingRate, p.congestedAt = minCapacity, minCapacity, sentAt
	p.RecordSend(sentAt, size)
	p.Release(size)
	now := sentAt + 2*answerTime
	p.RecordDelivery(now, sentAt, size, true)
	for ; !p.CanSend(now, size); now += answerTime {
		p.RecordLimited(now)
		if p.IsProbeDue(now) {
			p.RecordAnswer(now+answerTime, path, p.StartProbe(now, path, false), 0)
		}
	}
	if pause := now - sentAt; pause > maxPause {
		t.Errorf("expected a pause of at most %v, actual %v", maxPause, pause)
	}
}
