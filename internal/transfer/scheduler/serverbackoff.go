package scheduler

import "time"

// The fallback needs no grant, so nothing else limits how often a large swarm retries servers that are overloaded.

const (
	// Without a client, the pause after a failed round of servers doubles from serverRetryInterval,
	// up to backoffPerPeer for each peer of the swarm and at most maxRetryWait.
	backoffPerPeer   = 5 * time.Millisecond
	maxBackoffShifts = 16
)

// serverBackoff counts the consecutive rounds in which neither the mirrors nor the content servers delivered.
type serverBackoff struct {
	failureCount int
	endsAt       time.Duration
}

// recordFailedRound starts the next pause. Rounds that fail during one count once.
func (s *Scheduler) recordFailedRound() {
	b, limit := &s.servers.backoff, min(time.Duration(s.estimateSwarmSize())*backoffPerPeer, maxRetryWait)
	if s.now >= b.endsAt && limit > serverRetryInterval {
		pause := min(serverRetryInterval<<b.failureCount, limit)
		b.failureCount, b.endsAt = min(b.failureCount+1, maxBackoffShifts), s.now+s.drawDuration(pause/2, pause)
	}
}

// isInBackoff reports whether d leaves the servers alone. Other peers depend on a lease holder and on a mirror.
func (s *Scheduler) isInBackoff(d *download) bool {
	return s.now < s.servers.backoff.endsAt && !s.spare.isWaiting && !d.hasClient() && !d.lease.isHolder && !s.IsMirror
}
