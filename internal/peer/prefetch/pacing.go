package prefetch

import (
	"math/rand/v2"
	"time"
)

const (
	// startInterval is the mean time between the starts of two peers' prefetches. At this rate they leave most of the
	// trackers' capacity to waiting clients.
	startInterval = time.Second / 2000
	// maxWindow leaves three of the five minutes in which a security fix must arrive to the transfer.
	maxWindow = 2 * time.Minute
)

// ComputeWindow returns the time over which the prefetches after a publish start, in a swarm of swarmSize online peers.
func ComputeWindow(swarmSize int) time.Duration {
	return min(time.Duration(swarmSize)*startInterval, maxWindow)
}

// DrawDelay returns one peer's time from a new generation to the start of its prefetch.
func DrawDelay(swarmSize int, random *rand.Rand) time.Duration {
	return time.Duration(random.Float64() * float64(ComputeWindow(swarmSize)))
}

// Pacer decides when a peer's passes start. It has no I/O. The zero value starts the first pass at once, because
// daemons do not start together.
type Pacer struct {
	hasFinished bool
	startTime   time.Time
}

// HandlePublish returns the time at which the pass for a change that all peers learn at now starts. It does not
// postpone a pass that is due or running, so that frequent publishes cannot prevent every prefetch.
func (p *Pacer) HandlePublish(now time.Time, delay time.Duration) time.Time {
	if p.hasFinished {
		p.hasFinished, p.startTime = false, now.Add(delay)
	}
	return p.startTime
}

// StartNow ends the delay of the pending pass, and returns now. Lists that are ahead of apt's mirror name packages
// that only the swarm has, so the peer fetches them while that is reachable.
func (p *Pacer) StartNow(now time.Time) time.Time {
	p.startTime = now
	return now
}

// FinishPass records the end of an attempt that was not canceled.
func (p *Pacer) FinishPass() { p.hasFinished = true }
