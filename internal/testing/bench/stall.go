package bench

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const stallSampleInterval = 200 * time.Millisecond

// measureStall returns the longest stall of host's downlink from start until ctx is canceled.
func measureStall(ctx context.Context, host *testbed.Host, start time.Time) (Seconds, error) {
	var meter workload.StallMeter
	previous, err := host.ReadCounters()
	for isLast := false; err == nil && !isLast; {
		isLast = testbed.SleepUntil(ctx, time.Now().Add(stallSampleInterval)) != nil
		var current testbed.Counters
		current, err = host.ReadCounters()
		meter.RecordBytes(time.Since(start), current.ReceivedBytes-previous.ReceivedBytes)
		previous = current
	}
	return Seconds(meter.LongestStall().Seconds()), err
}

// runMeasuredUpgrade runs upgrade until ctx ends. It also measures the stalls if the scenario limits them.
func (r *run) runMeasuredUpgrade(ctx context.Context, upgrade workload.Upgrade, result *UpgradeResult) error {
	if !r.trace.MeasuresStalls {
		return r.system.runUpgrade(ctx, upgrade, result)
	}
	stallContext, stopMeasuring := context.WithCancel(ctx)
	stallError := make(chan error, 1)
	go func() {
		var err error
		result.LongestStall, err = measureStall(stallContext, r.linkHosts[upgrade.MachineIndex], result.start)
		stallError <- err
	}()
	err := r.system.runUpgrade(ctx, upgrade, result)
	stopMeasuring()
	return errors.Join(err, <-stallError)
}

// findLongestStall returns the longest stall of any upgrade.
func (r *Report) findLongestStall() (longest Seconds) {
	for _, upgrade := range r.Upgrades {
		longest = max(longest, upgrade.LongestStall)
	}
	return longest
}
