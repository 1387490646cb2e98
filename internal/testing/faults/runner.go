package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testbed"
)

// Keys of [Result.PhaseDurations].
const (
	// PhaseRecovery lasts from the end of the overlapping faults until every machine has upgraded to a new generation.
	PhaseRecovery = "recovery"
	// PhaseSustained lasts until every machine has upgraded under each sustained fault, and offenders are banned.
	PhaseSustained = "sustained"
)

// maxReportedViolations limits the violations in an error. The history has the others.
const maxReportedViolations = 5

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*|panic serving.*`)

// Options configures [RunSchedule].
type Options struct {
	// Binary is the result of [BuildBinary]. Any other binary ignores clock jumps.
	Binary string
	// Directory receives all state, logs/, runner.log and, after a failure, history.json.
	Directory string
	// DaemonFlags is passed to every daemon.
	DaemonFlags []string
	// ArchiveSize is the size of one generation in bytes. Zero means [DefaultArchiveSize].
	ArchiveSize int64
	// SiteSize peers share one LAN behind a NAT. The NAT hides which of them sent a request to a mirror.
	SiteSize int
	// EnforcesLimits adds the limits on times, rates and server bytes, which only a host with idle processors meets.
	EnforcesLimits bool
}

// Result holds the measurements of one schedule.
type Result struct {
	EventCount int
	// UpgradeCount is the number of upgrades that finished during the overlapping faults.
	UpgradeCount int
	// PeerShare is the share of bytes from peers in the upgrade after all faults.
	PeerShare      float64
	PhaseDurations map[string]time.Duration
	// These are the slowest results of the liveness probes.
	MaxServerFetchDuration, MaxUploadRampDuration time.Duration
}

// CheckSupport returns the reason why this process cannot run schedules, or nil.
func CheckSupport() error {
	_, err := exec.LookPath("nft")
	return errors.Join(err, testbed.CheckNamespaceSupport(), crashfs.CheckSupport())
}

// RunSchedule runs schedule. It returns an error for a violated promise, a crashed
// daemon, or a publish or an upgrade that does not finish when it must.
func RunSchedule(ctx context.Context, schedule Schedule, options Options) (Result, error) {
	if schedule.HasDeltas {
		return runAndCheck(ctx, schedule, options, (*run).runDeltaSchedule)
	}
	return runAndCheck(ctx, schedule, options, (*run).runSchedule)
}

// runAndCheck creates the stopped nodes of schedule, calls scenario, and checks the logs and the history.
func runAndCheck(
	ctx context.Context, schedule Schedule, options Options, scenario func(*run, context.Context, *Result) error,
) (Result, error) {
	result := Result{PhaseDurations: make(map[string]time.Duration)}
	network, err := testbed.NewNetwork()
	if err != nil {
		return result, err
	}
	defer network.Close()
	cluster, err := testbed.NewCluster(testbed.Config{
		Binary:       options.Binary,
		Directory:    options.Directory,
		TrackerCount: schedule.TrackerCount,
		ReplicaCount: schedule.RosterReplicaCount,
		MirrorCount:  mirrorCount,
		Network:      network,
		OriginFlags: append(
			[]string{"--retained-generations", "4", "--delta-timeout", schedule.selectDeltaTimeout().String()},
			options.DaemonFlags...),
		TrackerFlags: options.DaemonFlags,
		PeerFlags:    options.DaemonFlags,
		ReplicaFlags: options.DaemonFlags,
	})
	if err != nil {
		return result, err
	}
	defer cluster.Close()
	log, err := os.Create(filepath.Join(options.Directory, "runner.log"))
	if err != nil {
		return result, err
	}
	defer log.Close()
	r := &run{
		enforcesLimits: options.EnforcesLimits,
		schedule:       schedule,
		daemonFlags:    options.DaemonFlags,
		logger:         slog.New(slog.NewTextHandler(log, nil)),
		recorder: checker.NewRecorder(
			"",
		),
		archive: newArchive(schedule, cmp.Or(options.ArchiveSize, DefaultArchiveSize)),
		cluster: cluster,
		daemons: make(map[Role][]*daemon),
	}

	ctx, cancel := context.WithCancel(ctx)
	if err = r.addSiteHosts(ctx, min(options.SiteSize, schedule.PeerCount)); err == nil {
		err = r.addDaemons()
	}
	if err == nil {
		err = errors.Join(scenario(r, ctx, &result), cluster.CheckNoCrashes())
	}
	cancel()
	err = errors.Join(err, r.stopCluster())
	if crash := r.searchLogs(crashPattern); crash != "" {
		err = errors.Join(err, errors.New(crash))
	}

	history := r.recorder.History()
	history.HasDeltas = schedule.HasDeltas
	result.EventCount, result.UpgradeCount = len(history.Events), int(r.upgradeCount.Load())
	if violations := checker.Check(history); len(violations) > 0 {
		err = errors.Join(
			fmt.Errorf("%d violations: %v", len(violations), violations[:min(len(violations), maxReportedViolations)]),
			err,
		)
	}
	if err != nil {
		encodedHistory, encodeError := json.Marshal(history)
		err = errors.Join(
			err,
			encodeError,
			os.WriteFile(filepath.Join(options.Directory, "history.json"), encodedHistory, 0o644),
		)
	}
	return result, err
}
