package tracker

import (
	"context"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/tracker/sourcetable"
)

const (
	jobQueueLength = 4096
	// maxJobBatchLength bounds the time for which one batch holds server.mutex.
	maxJobBatchLength = 64
)

// tableJob is the part of one client message that needs the source table.
type tableJob struct {
	client         *client
	announce       discovery.Announce
	connectTargets []uint64
	done           chan struct{}
}

// submitJob waits until job is applied, so each connection has at most one in the queue.
func (s *server) submitJob(ctx context.Context, job tableJob) error {
	// A peer that took a busy tracker for a failed one would add a handshake and all its keys to the load.
	acknowledgement := time.AfterFunc(trackerwire.ResponseTimeout/4, func() {
		job.client.stream.Send(&trackerpb.ServerMessage{}, 0)
	})
	defer acknowledgement.Stop()
	select {
	case <-ctx.Done():
	case s.jobs <- job:
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-job.done:
		return nil
	}
}

// processJobs applies jobs and maintains the table until ctx is canceled. It never
// waits for a batch to fill: batches, and with them parallelism, grow with the load.
func (s *server) processJobs(ctx context.Context) {
	for ticks := time.Tick(sourcetable.MaintenanceInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			s.mutex.Lock()
			s.table.Maintain()
			s.mutex.Unlock()
		case job := <-s.jobs:
			jobs := append(make([]tableJob, 0, min(1+len(s.jobs), maxJobBatchLength)), job)
			for len(jobs) < cap(jobs) {
				jobs = append(jobs, <-s.jobs)
			}
			s.applyJobs(jobs)
		}
	}
}

func (s *server) applyJobs(jobs []tableJob) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	announces := make([]sourcetable.PeerAnnounce, 0, len(jobs))
	for _, job := range jobs {
		if c := job.client; s.clients[c.id] == c {
			announces = append(announces, sourcetable.PeerAnnounce{Peer: c.id, Announce: job.announce})
			for _, target := range job.connectTargets {
				s.table.RelayConnectRequest(c.id, discovery.PeerID(target))
			}
		}
		close(job.done)
	}
	s.table.AnnounceBatch(announces)
}
