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
