package pacer_test

import (
	"testing"
	"time"

	"pkgswarm/internal/transfer/pacer"
)

const (
	pieceSize   = 16 << 10
	oneWayDelay = 30 * time.Millisecond
)

// link is a first-in, first-out bottleneck with one receiver and a sender that always has data.
type link struct {
	pacer.Pacer
	path                     pacer.Path
	rate                     float64
	now, freeAt, clockOffset time.Duration
	// competingDelay is the standing queue of other traffic.
	competingDelay time.Duration
	events         map[time.Duration][]func()
	deliveredBytes int
	probeCount     int
	pieceSize      int
}

func newLink(rate float64) *link {
	limits := pacer.Limits{MaxWindow: 8 << 20, MaxDelaySamples: 8}
	return &link{
		Pacer: pacer.New(limits), rate: rate, now: time.Hour, events: map[time.Duration][]func(){},
		pieceSize: pieceSize,
	}
}

// transmit calls onReply, with the arrival time at the receiver, when the reply to size bytes returns.
func (l *link) transmit(size int, onReply func(arrivedAt time.Duration)) {
	l.freeAt = max(l.freeAt, l.now) + pacer.ComputeTransferTime(int64(size), l.rate)
	arrivedAt := l.freeAt + l.competingDelay + oneWayDelay
	replyTime := (arrivedAt + oneWayDelay).Truncate(time.Millisecond)
	l.events[replyTime] = append(l.events[replyTime], func() { onReply(arrivedAt) })
}

func (l *link) sendProbe() {
	probe := l.StartProbe(l.now, &l.path, false)
	l.probeCount++
	l.transmit(0, func(arrivedAt time.Duration) {
		l.probeCount--
		delay := pacer.ComputeOneWayDelay(arrivedAt+l.clockOffset, pacer.EncodeTimestamp(probe.SentAt))
		l.RecordAnswer(l.now, &l.path, probe, delay)
	})
}

// measureUtilization runs the link for duration and returns the share of its rate that the sender used.
func (l *link) measureUtilization(duration time.Duration) float64 {
	l.deliveredBytes = 0
	for end := l.now + duration; l.now < end; l.now += time.Millisecond {
		for _, apply := range l.events[l.now] {
			apply()
		}
		delete(l.events, l.now)
		if l.FinishDraining(l.now) {
			l.sendProbe()
		} else if l.IsProbeDue(l.now) && l.probeCount < 8 {
			l.RecordProbeAttempt(l.now, l.path.HasBase(l.now))
			l.sendProbe()
		}
		for sentAt := l.now; l.CanSend(l.now, l.pieceSize); {
			l.RecordSend(l.now, l.pieceSize)
			l.transmit(l.pieceSize, func(time.Duration) {
				l.Release(l.pieceSize)
				l.RecordDelivery(l.now, sentAt, l.pieceSize, true)
				l.deliveredBytes += l.pieceSize
			})
		}
		l.RecordLimited(l.now)
	}
	return float64(l.deliveredBytes) / l.rate / duration.Seconds()
}

func TestPacerFillsALinkWithAShortQueue(t *testing.T) {
	for _, rate := range []float64{60e3, 250e3, 2.5e6, 25e6} {
		l := newLink(rate)
		l.measureUtilization(15 * time.Second)
		utilization := l.measureUtilization(10 * time.Second)
		queueLimit := 100*time.Millisecond + pacer.ComputeTransferTime(2*pieceSize, rate)
		if queue := l.freeAt - l.now; utilization < 0.9 || queue > queueLimit {
			t.Errorf("rate %.0f: expected utilization 0.9 and a queue below %v, actual %.2f and %v",
				rate, queueLimit, utilization, queue)
		}
	}
}

func TestRateRecoversFromAnOutageOfAnyLength(t *testing.T) {
	for outage := time.Second; outage <= time.Minute; outage += time.Second {
		l := newLink(2e6)
		l.measureUtilization(5 * time.Second)
		l.freeAt += outage
		l.measureUtilization(outage + 5*time.Second)
		if utilization := l.measureUtilization(3 * time.Second); utilization < 0.85 {
			t.Errorf("5 s after an outage of %v: expected utilization 0.85, actual %.3f", outage, utilization)
		}
	}
}

func TestRateRecoversFromAJumpOfTheReceiversClock(t *testing.T) {
	for _, offset := range []time.Duration{-9 * time.Second, -time.Second, time.Second, 9 * time.Second} {
		l := newLink(2e6)
		l.measureUtilization(5 * time.Second)
		l.clockOffset = offset
		if utilization := l.measureUtilization(5 * time.Second); utilization < 0.85 {
			t.Errorf("jump of %v: expected utilization 0.85, actual %.3f", offset, utilization)
		}
	}
}

func TestPacerYieldsToAStandingQueue(t *testing.T) {
	l := newLink(2e6)
	l.measureUtilization(5 * time.Second)
	l.competingDelay = 130 * time.Millisecond
	l.measureUtilization(3 * time.Second)
	if utilization := l.measureUtilization(time.Second); utilization > 0.25 {
		t.Errorf("expected utilization below 0.25, actual %.2f", utilization)
	}
}

func TestRateRecoversAfterCompetingTrafficEnds(t *testing.T) {
	l := newLink(500e3)
	l.measureUtilization(5 * time.Second)
	l.competingDelay = 300 * time.Millisecond
	l.measureUtilization(10 * time.Second)
	l.competingDelay = 0
	l.measureUtilization(8 * time.Second)
	if utilization := l.measureUtilization(2 * time.Second); utilization < 0.85 {
		t.Errorf("8 s after the competing traffic: expected utilization 0.85, actual %.2f", utilization)
	}
}

func TestLargePiecesFillASlowLinkAndYieldToAStandingQueue(t *testing.T) {
	for _, rate := range []float64{250e3, 500e3, 2.5e6} {
		for _, size := range []int{4 * pieceSize, 16 * pieceSize} {
			l := newLink(rate)
			l.pieceSize = size
			l.measureUtilization(15 * time.Second)
			utilization := l.measureUtilization(30 * time.Second)
			queueLimit := 100*time.Millisecond + pacer.ComputeTransferTime(int64(2*size), rate)
			if queue := l.freeAt - l.now; utilization < 0.9 || queue > queueLimit {
				t.Errorf("rate %.0f, size %d: expected utilization 0.9 and a queue below %v, actual %.2f and %v",
					rate, size, queueLimit, utilization, queue)
			}
			l.competingDelay = 130 * time.Millisecond
			l.measureUtilization(20 * time.Second)
			if utilization := l.measureUtilization(40 * time.Second); utilization > 0.25 {
				t.Errorf("rate %.0f, size %d: expected utilization below 0.25 beside a standing queue, actual %.2f",
					rate, size, utilization)
			}
			l.competingDelay = 0
			l.measureUtilization(20 * time.Second)
			if utilization := l.measureUtilization(time.Minute); utilization < 0.85 {
				t.Errorf("rate %.0f, size %d: expected utilization 0.85 after the standing queue, actual %.2f",
					rate, size, utilization)
			}
		}
	}
}
