package bench

import (
	"context"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// trackerOutageStart is the end of the reference storm's start window, when most machines are downloading.
	trackerOutageStart    = 5 * time.Second
	trackerOutageDuration = time.Minute
)

func newTrackerOutageStorm() Scenario {
	return Scenario{
		Scenario: workload.Scenario{
			Name: "tracker-outage-storm", Description: "The storm with all trackers down for 60 s from its peak",
			MachineCount: 250, GenerateTrace: workload.GenerateStorm,
		},
		Configure:          func(options *Options) { options.HasTrackerOutage = true },
		configureReference: func(_ *workload.Trace, options *Options) { options.HasTrackerOutage = false },
		compareReference: func(report, reference *Report) {
			report.RequireAtMost("p99 seconds within 1.5 x fault-free + 5", report.P99(), 1.5*reference.P99()+5)
			report.RequireAtMost("server MB within 1.5 x fault-free",
				convertToMegabytes(report.ServerBytes.Total), 1.5*convertToMegabytes(reference.ServerBytes.Total))
		},
	}
}

// runTrackerOutage kills every tracker, and starts them again after trackerOutageDuration.
func (r *run) runTrackerOutage(ctx context.Context) error {
	if err := r.sleepUntil(ctx, trackerOutageStart); err != nil {
		return err
	}
	for _, tracker := range r.cluster.Trackers {
		tracker.Kill()
	}
	r.options.Logger.Info("killed the trackers")
	if err := r.sleepUntil(ctx, trackerOutageStart+trackerOutageDuration); err != nil {
		return err
	}
	return testbed.StartNodes(ctx, r.cluster.Trackers)
}
