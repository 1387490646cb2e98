// Package bench plays workload traces against pkgswarm and two baselines, with
// one process and one shaped network namespace per node, and reports waits and
// bytes as measured from outside. docs/internals/benchmarks.md describes the method.
package bench

import (
	"context"
	"log/slog"
	"time"

	"pkgswarm/internal/testing/testbed"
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
	UseAccessRouters bool `json:"use_access_routers"`
	// MinRoundTrip and MaxRoundTrip limit the round-trip time added between two hosts.
	MinRoundTrip time.Duration `json:"min_round_trip_ns"`
	MaxRoundTrip time.Duration `json:"max_round_trip_ns"`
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
	// Prefetch runs peers with "--prefetch installed". An upgrade then sends no
	// request, and ends when the peer has stored its files.
	Prefetch bool `json:"prefetch"`
	// InjectFaults kills or pauses a tracker, the origin and some peers during the run.
	InjectFaults bool `json:"inject_faults"`

	// AddHost, if set, creates the host of a machine and returns it with the host
	// whose link is shaped and counted, which may be a router in front of it. It
	// is called concurrently, and is responsible for dropping inbound connections.
	AddHost func(ctx context.Context, router *testbed.Host, machineIndex int) (host, linkHost *testbed.Host, err error) `json:"-"`

	Logger *slog.Logger `json:"-"`
}

// NewOptions returns the options of the reference measurements.
func NewOptions() Options {
	return Options{System: Pkgswarm, Directory: "/dev/shm", QueueDelay: 100 * time.Millisecond, IdleTime: 2 * time.Second, Logger: slog.Default()}
}
