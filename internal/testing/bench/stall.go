package bench

import (
	"context"
	"sync"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const stallSampleInterval = 200 * time.Millisecond

// measureStall returns the longest stall of the peer's downloads from start until ctx is canceled.
func (p *swarmPeer) measureStall(ctx context.Context, start time.Time) Seconds {
	var meter workload.StallMeter
	totalBytes := p.fetchCounters(ctx).sumReceived()
	for isLast := false; !isLast; {
		isLast = testbed.SleepUntil(ctx, time.Now().Add(stallSampleInterval)) != nil
		newBytes := max(p.fetchCounters(ctx).sumReceived()-totalBytes, 0)
		totalBytes += newBytes
		meter.RecordBytes(time.Since(start), newBytes)
	}
	return Seconds(meter.LongestStall().Seconds())
}

// runMeasuredUpgrade runs upgrade, and measures its stalls if the trace asks for them.
func (r *run) runMeasuredUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error {
	var measuring sync.WaitGroup
	defer measuring.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.trace.MeasuresStalls && r.swarm != nil {
		peer := r.swarm.peers[upgrade.MachineIndex]
		measuring.Go(func() { result.LongestStall = peer.measureStall(ctx, result.start) })
	}
	return r.system.runUpgrade(ctx, upgrade, result)
}

// findLongestStall returns the longest stall of any upgrade.
func (r *Report) findLongestStall() (longest Seconds) {
	for _, upgrade := range r.Upgrades {
		longest = max(longest, upgrade.LongestStall)
	}
	return longest
}
