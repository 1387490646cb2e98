package latedelta

import (
	"context"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/origin/deltabuild"
)

const (
	dialTimeout = 10 * time.Second
	// The origin asks for the waiter counts every demandInterval while builds are pending. Otherwise it sends
	// a message every keepaliveInterval, which detects a tracker that has lost its connections and results.
	demandInterval    = time.Second
	keepaliveInterval = 30 * time.Second
)

var feedRetries = backoff.Policy{Initial: 200 * time.Millisecond, Max: 5 * time.Second}

// feedInput is zero while there is nothing to send.
type feedInput struct {
	hasDeltas      bool
	rosterSequence uint64
}

func (p *Publisher) readFeedInput() feedInput {
	sequence := p.config.ReadRoster().Sequence
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.deltas) == 0 {
		return feedInput{}
	}
	return feedInput{true, sequence}
}

// runFeeds keeps a connection to each tracker until ctx ends.
func (p *Publisher) runFeeds(ctx context.Context, _ feedInput) {
	var feeds sync.WaitGroup
	defer feeds.Wait()
	for _, tracker := range p.config.ReadRoster().Trackers {
		feeds.Go(func() {
			defer p.recordDemand(tracker, nil)
			for failureCount := 1; ; failureCount++ {
				err := p.sendResults(ctx, tracker)
				p.config.Logger.Debug("late delta connection ended", "tracker", tracker.Address, "error", err)
				if !notify.WaitForDelay(ctx, feedRetries.ComputeDelay(failureCount)) {
					return
				}
			}
		})
	}
}

// sendResults sends tracker every document, and then each new one, until the connection fails or ctx ends.
func (p *Publisher) sendResults(ctx context.Context, tracker index.Tracker) error {
	identity, err := transport.NewIdentityFromKey(p.config.Key)
	if err != nil {
		return err
	}
	dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	conn, err := identity.Dial(dialContext, tracker.Address, trackerwire.LateDeltaProtocol, tracker.PublicKey[:])
	if err != nil {
		return err
	}
	stream := trackerwire.NewStream(conn, trackerwire.MaxClientMessageSize)
	ctx, cancel := context.WithCancelCause(ctx)
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer stream.Close()
	defer cancel(nil)
	answers := make(chan struct{}, 1)
	receiver.Go(func() {
		for {
			var demand trackerpb.LateDeltaDemand
			if err := stream.Receive(&demand, trackerwire.MaxServerMessageSize); err != nil {
				cancel(err)
				return
			}
			if demand.HasCounts {
				p.recordDemand(tracker, demand.WaiterCounts)
			}
			notify.SendSignal(answers)
		}
	})
	sent, message := map[index.DeltaID]uint64{}, &trackerpb.LateDeltas{}
	for demandTime := (time.Time{}); ; {
		interval := keepaliveInterval
		if p.config.Builder.CountPending() > 0 {
			interval = demandInterval
			if message.RequestsDemand = time.Since(demandTime) >= interval; message.RequestsDemand {
				demandTime = time.Now()
			}
		}
		stream.ExpectResponse()
		stream.Send(message, 0)
		select {
		case <-answers:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		message = &trackerpb.LateDeltas{}
		generation := p.Generation()
		p.changes.WaitWithTimeout(ctx, interval, func() bool {
			message.Documents = p.takeUnsent(sent)
			return len(message.Documents) > 0 || p.Generation() != generation
		})
	}
}

// takeUnsent returns as many documents whose serials are not in sent as fit a message, and updates sent.
func (p *Publisher) takeUnsent(sent map[index.DeltaID]uint64) (documents [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id := range sent {
		if p.deltas[id] == nil {
			delete(sent, id)
		}
	}
	for id, delta := range p.deltas {
		if len(documents) < trackerwire.MaxLateDeltaCount && sent[id] != delta.serial && delta.document != nil {
			documents, sent[id] = append(documents, delta.document), delta.serial
		}
	}
	return documents
}

// recordDemand makes the builder start with the deltas for which the most peers wait. The time of a build and its
// saving for one peer both grow with the package, so this order saves the most bytes by any deadline.
func (p *Publisher) recordDemand(tracker index.Tracker, waiterCounts map[uint64]uint32) {
	demand := map[deltabuild.PairID]int{}
	p.mutex.Lock()
	if p.waiterCounts[tracker.PublicKey] = waiterCounts; len(waiterCounts) == 0 {
		delete(p.waiterCounts, tracker.PublicKey)
	}
	for _, counts := range p.waiterCounts {
		for id, waiterCount := range counts {
			if delta := p.deltas[index.DeltaID(id)]; delta != nil {
				demand[delta.ID()] += int(waiterCount)
			}
		}
	}
	p.mutex.Unlock()
	if len(demand) > 0 {
		p.config.Builder.SortQueue(func(pair deltabuild.Pair) int { return demand[pair.ID()] })
	}
}
