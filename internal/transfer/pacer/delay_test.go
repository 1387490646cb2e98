package pacer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestQueuesAtHalfOfTheReceiversNeverLookLikeAQueueAtTheOrigin(t *testing.T) {
	p, random := New(Limits{MaxDelaySamples: 64}), rand.New(rand.NewPCG(1, 2))
	for sampleIndex := range 10_000 {
		now := time.Duration(sampleIndex) * time.Millisecond
		sample := delaySample{&Path{}, time.Duration(random.IntN(2)) * time.Second, now}
		if delay := p.filterDelay(sample); sampleIndex >= 64 && delay > 0 {
			t.Fatalf("sample %d: expected no delay, actual %v", sampleIndex, delay)
		}
	}
}

func TestShortLivedPathGetsABaseOnABusyUplinkOnlyWithoutAQueue(t *testing.T) {
	for queueDelay, expected := range map[time.Duration]bool{0: true, 2 * targetDelay: false} {
		p, path := New(Limits{MaxDelaySamples: 64}), &Path{}
		p.RecordSend(time.Hour, 32<<10)
		p.adjustRate(time.Hour, queueDelay)
		p.RecordAnswer(time.Hour, path, p.StartProbe(time.Hour, path, true), 0)
		if actual := path.HasBase(time.Hour); actual != expected {
			t.Errorf("queue of %v: expected base %v, actual %v", queueDelay, expected, actual)
		}
	}
}

func TestOnlyASlowUplinkWithARecentQueueOnAllPathsIgnoresTheLeastDelay(t *testing.T) {
	const queueDelay = 2 * targetDelay
	for _, test := range []struct {
		rate               float64
		queueAge, expected time.Duration
	}{
		{minFastRate / 2, fluctuationTime / 2, queueDelay},
		{minFastRate / 2, 2 * fluctuationTime, 0},
		{minFastRate, fluctuationTime / 2, 0},
	} {
		p := New(Limits{MaxDelaySamples: 8})
		p.SetMeasuredRate(test.rate)
		for range 8 {
			p.filterDelay(delaySample{&Path{}, queueDelay, time.Hour})
		}
		var actual time.Duration
		for _, delay := range []time.Duration{0, queueDelay, queueDelay, queueDelay} {
			actual = p.filterDelay(delaySample{&Path{}, delay, time.Hour + test.queueAge})
		}
		if actual != test.expected {
			t.Errorf("rate %g, queue %v ago: expected a delay of %v, actual %v",
				test.rate, test.queueAge, test.expected, actual)
		}
	}
}

func TestOffersReplaceAProbeUnlessAFastUplinkShowsAQueue(t *testing.T) {
	for _, rate := range []float64{minFastRate / 2, minFastRate} {
		for _, delay := range []time.Duration{0, 2 * targetDelay} {
			p := New(Limits{MaxDelaySamples: 8})
			p.SetMeasuredRate(rate)
			p.adjustRate(time.Hour, delay)
			p.StartProbe(time.Hour, &Path{}, false)
			if expected := rate >= minFastRate && delay > 0; p.IsProbeDue(time.Hour) != expected {
				t.Errorf("rate %g, delay %v: expected a due probe: %t, actual %t", rate, delay, expected, !expected)
			}
		}
	}
}

func TestProbeBehindAPieceOfAFastUplinkIsASample(t *testing.T) {
	p := New(Limits{MaxDelaySamples: 8})
	p.SetMeasuredRate(10 * minFastRate)
	p.nextSendTime = time.Hour
	p.RecordSend(time.Hour, 4*burstAllowance)
	if probe := p.StartProbe(time.Hour, &Path{}, false); probe.followsBurst {
		t.Errorf("expected a sample behind a piece of %v, actual %+v", p.nextSendTime-time.Hour, probe)
	}
}

func TestProbeBehindTheCongestionWindowOfALongPathIsNoSample(t *testing.T) {
	const pieceSize = 16 << 10
	for roundTrip, expected := range map[time.Duration]bool{maxRoundTrip / 2: false, time.Second: true} {
		p, path := New(Limits{MaxDelaySamples: 8}), &Path{}
		now := time.Hour + roundTrip
		p.RecordAnswer(now, path, p.StartProbe(time.Hour, path, false), 0)
		for range 4 {
			path.RecordSend(now, pieceSize)
		}
		if actual := p.StartProbe(now, path, false).followsBurst; actual != expected {
			t.Errorf("round trip %v: expected an ignored probe: %t, actual %t", roundTrip, expected, actual)
		}
		for range 4 {
			path.RecordDelivery(now, pieceSize)
			path.RecordSend(now, pieceSize)
		}
		if p.StartProbe(now, path, false).followsBurst {
			t.Errorf("round trip %v: expected a sample once the window has grown, actual none", roundTrip)
		}
	}
}

func TestLongerRouteOfAReferencePathIsNoQueue(t *testing.T) {
	const delay = 500 * time.Millisecond
	for answerTime, expected := range map[time.Duration]time.Duration{delay + targetDelay: delay, 2 * delay: 0} {
		p, path := New(Limits{MaxDelaySamples: 8}), &Path{}
		p.RecordAnswer(time.Hour, path, p.StartProbe(time.Hour, path, false), 0)
		probe := p.StartProbe(time.Hour, path, false)
		probe.IsReference = true
		p.RecordAnswer(time.Hour+answerTime, path, probe, uint32(delay.Milliseconds()))
		if p.queueDelay != expected {
			t.Errorf("answer time %v: expected a queue of %v, actual %v", answerTime, expected, p.queueDelay)
		}
	}
}
