package trackerload

import (
	"context"
	"flag"
	"time"
)

// Options holds the command line of a run.
type Options struct {
	Config
	recordingConfig RecordingConfig
	recordingPath   string
}

// NewOptions defines the flags of a run in flags. Its result is valid once these are parsed.
func NewOptions(flags *flag.FlagSet) *Options {
	o := &Options{recordingConfig: NewRecordingConfig(1)}
	storm := &o.recordingConfig
	flags.IntVar(&o.Cluster.TrackerCount, "trackers", 1, "`COUNT` of trackers")
	flags.IntVar(&o.TrackerCoreCount, "tracker-cores", 8,
		"`COUNT` of cores to which each tracker is pinned, or 0 for no pinning")
	flags.IntVar(&o.PeerCount, "peers", 19_000, "`COUNT` of connected peers")
	flags.IntVar(&o.WaitingCount, "waiting", 19_000, "`COUNT` of the peers that run apt; the others prefetch")
	flags.StringVar(&o.Fault, "fault", FaultNone,
		"`FAULT` in the middle of the window: none; kill, pause or stall (for 8 s) of one tracker; or restart of all")
	flags.Uint64Var(&storm.Seed, "seed", storm.Seed, "`SEED` of the workload")
	flags.IntVar(&storm.MachineCount, "recorded-peers", storm.MachineCount, "`COUNT` of simulated machines")
	flags.DurationVar(&storm.Window, "window", storm.Window, "`DURATION` within which apt starts")
	flags.DurationVar(&o.PrefetchWindow, "prefetch-window", 100*time.Second,
		"`DURATION` within which the prefetches start")
	flags.DurationVar(&storm.Duration, "duration", storm.Duration, "`DURATION` of the replay")
	flags.StringVar(&o.recordingPath, "recording", "", "`FILE` that keeps the recording for later runs")
	return o
}

// Run records the storm unless it is saved, and then is like [Run].
func (o *Options) Run(ctx context.Context) (result Result, err error) {
	if err := o.validate(); err != nil {
		return Result{}, err
	}
	o.Logger.Info("recording", "machine_count", o.recordingConfig.MachineCount)
	if o.Recording, err = LoadOrRecord(ctx, o.recordingPath, o.recordingConfig); err != nil {
		return Result{}, err
	}
	return Run(ctx, o.Config)
}
