// Package bench plays workload traces against pkgswarm and two baselines, with
// one process and one shaped network namespace per node, and reports waits and
// bytes as measured from outside. docs/internals/benchmarks.md describes the method.
package bench

import (
	"log/slog"
	"time"

	"pkgswarm/internal/testing/workload"
)

// SystemName selects what distributes the files.
type SystemName string

// The systems that can play a trace.
const (
	Pkgswarm   SystemName = "pkgswarm"
	Nginx      SystemName = "nginx"
	Libtorrent SystemName = "libtorrent"
)

// Options describes how a trace is played.
type Options struct {
	System SystemName `json:"system"`
	// Binary is the path of pkgswarm.
	Binary string `json:"binary"`
	// Directory is the parent of the run's temporary directory.
	Directory string `json:"directory"`
	// LogDirectory, if set, receives the daemons' logs and is not removed.
	LogDirectory string   `json:"-"`
	OriginFlags  []string `json:"origin_flags,omitempty"`
	TrackerFlags []string `json:"tracker_flags,omitempty"`
	PeerFlags    []string `json:"peer_flags,omitempty"`
	// Environment holds NAME=VALUE entries for every daemon.
	Environment []string `json:"environment,omitempty"`

	// QueueDelay is the length of each shaped link's queue.
	QueueDelay time.Duration `json:"queue_delay_ns"`
	// UseAccessRouters moves each machine's uplink queue from its own interface to a router.
	// That of an unreachable machine is then a NAT.
	UseAccessRouters bool `json:"use_access_routers"`
	// RoundTrips, if set, replaces the trace's round-trip times.
	RoundTrips *workload.RoundTripRange `json:"round_trips_ns,omitempty"`
	// CongestionControl overrides the kernel's default TCP algorithm.
	CongestionControl string `json:"congestion_control,omitempty"`

	// ShapedHistoryCount is the number of generations before the timed run that use shaped links.
	ShapedHistoryCount int `json:"shaped_history_count"`
	// RestartPeers restarts every peer before the timed run, so that no session is open.
	RestartPeers bool `json:"restart_peers"`
	// IdleTime separates the earlier generations from the timed run.
	IdleTime time.Duration `json:"idle_time_ns"`
	// Timeout is the wait after which an upgrade fails. Zero derives it from the bound.
	Timeout time.Duration `json:"timeout_ns"`

	// AptCount is the number of machines that run real apt.
	AptCount int `json:"apt_count"`
	// SyncAfterApt adds the time to flush the file system to each upgrade of stock apt.
	SyncAfterApt bool `json:"sync_after_apt"`
	// DisableMDNS stands for a LAN without multicast.
	DisableMDNS bool `json:"disable_mdns"`
	// SiteFlags, if set, spreads the machines of the LAN over three subnets, and is passed to each of them.
	SiteFlags []string `json:"site_flags,omitempty"`
	// SkipReference omits a scenario's reference run, and the criteria that need it.
	SkipReference bool `json:"skip_reference"`
	// InjectFaults kills or pauses a tracker, the origin and some peers during the run.
	InjectFaults bool `json:"inject_faults"`
	// HasTrackerOutage kills all trackers at the peak of a storm, and restarts them a minute later.
	HasTrackerOutage bool `json:"has_tracker_outage"`
	// ReplicaCount replicas each have an uplink like the origin's. Their bytes count as the origin's.
	ReplicaCount int `json:"replica_count"`
	// DestroyOrigin kills the origin once its link could have sent OriginCopyCount copies of the requested new files.
	DestroyOrigin   bool    `json:"destroy_origin"`
	OriginCopyCount float64 `json:"origin_copy_count"`

	Logger *slog.Logger `json:"-"`
}

func (o *Options) selectRoundTrips(trace *workload.Trace) workload.RoundTripRange {
	if o.RoundTrips != nil {
		return *o.RoundTrips
	}
	return trace.RoundTrips
}

// NewOptions returns the options of the reference measurements.
func NewOptions() Options {
	return Options{
		System: Pkgswarm, Directory: "/dev/shm", Logger: slog.Default(),
		QueueDelay: 100 * time.Millisecond, IdleTime: 2 * time.Second,
	}
}
