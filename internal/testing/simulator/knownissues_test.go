package simulator

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/transfer/pacer"
)

// The tests of this file are expected failures. Each is named after the correct behavior.

// installConfig describes clients that install a whole archive at second 1, beside idle mirrors of 1 Gbit/s.
// The trace lists the clients, the holders and the idle peers in that order. Every downlink has 1 Gbit/s.
type installConfig struct {
	clientCount, holderCount, idleCount int
	fileCount                           int
	totalSize                           int64
	uplink                              workload.Rate
}

func generateInstalls(config installConfig) *workload.Trace {
	archiveConfig := workload.NewArchiveConfig(1, config.fileCount, config.totalSize)
	archiveConfig.CommonPackageSize = config.totalSize / int64(config.fileCount)
	trace := &workload.Trace{
		Archive: workload.NewArchive(archiveConfig), HistoryGenerationCount: 1,
		RoundTrips: workload.RoundTripRange{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond},
		Servers: workload.Servers{
			OriginUplink: 100 * workload.Mbit, TrackerCount: 1, MirrorCount: 1, MirrorUplink: 1000 * workload.Mbit,
		},
	}
	files := trace.Archive.ListChangedFiles(trace.Archive.ListPackageIndexes(), 0, 1)
	machine := workload.Machine{
		Class: workload.Class{Uplink: config.uplink, Downlink: 1000 * workload.Mbit}, Generation: 1,
	}
	trace.Machines = slices.Repeat([]workload.Machine{machine}, config.clientCount+config.holderCount+config.idleCount)
	for holderIndex := range config.holderCount {
		trace.Machines[config.clientCount+holderIndex].Stored = files
	}
	for machineIndex := range config.clientCount {
		start := time.Second + time.Duration(machineIndex)*20*time.Millisecond
		upgrade := workload.Upgrade{MachineIndex: machineIndex, Start: start, Files: files}
		trace.Upgrades = append(trace.Upgrades, upgrade)
	}
	return trace
}

// runWithoutFailure ends the test if the run has a defect other than its waits and its server bytes.
func runWithoutFailure(t *testing.T, trace *workload.Trace, config Config) *Result {
	t.Helper()
	config.Timeout = 10 * time.Minute
	result := runTrace(t, trace, config)
	if result.UnfinishedCount+result.FailureCount+result.BanCount > 0 {
		t.Fatalf("expected no unfinished upgrade, failure or ban, actual %d unfinished upgrades and %+v",
			result.UnfinishedCount, result.Counters)
	}
	return result
}

// expectSpeedFloorMiss expects that over 1% of the jobs of trace exceed their speed floor.
func expectSpeedFloorMiss(t *testing.T, trace *workload.Trace) {
	t.Helper()
	result, targets := runWithoutFailure(t, trace, Config{}), workload.Scenario{}.ComputeTargets(trace)
	testcheck.ExpectKnownIssue(t, result.countAboveSpeedFloor(targets) <= len(result.Upgrades)/100,
		"expected 99%% of the jobs within their speed floor, actual %s", result.FormatSummary(trace, targets))
}

// requireSpeedFloor is the control of expectSpeedFloorMiss, for a trace without the trigger.
func requireSpeedFloor(t *testing.T, trace *workload.Trace) {
	t.Helper()
	result, targets := runWithoutFailure(t, trace, Config{}), workload.Scenario{}.ComputeTargets(trace)
	if result.countAboveSpeedFloor(targets) > 0 {
		t.Errorf("control: expected no job above its speed floor, actual %s", result.FormatSummary(trace, targets))
	}
}

// expectServerExcess expects that the servers exceed maxBytes, and that reason accounts for most of the excess.
func expectServerExcess(t *testing.T, result *Result, maxBytes float64, reason string) {
	t.Helper()
	excessBytes := result.ServerBytes - int64(maxBytes)
	testcheck.ExpectKnownIssue(t, excessBytes <= 0, "expected at most %.0f server bytes, actual %d, by reason %v",
		maxBytes, result.ServerBytes, result.ServerBytesByReason)
	if actual := result.ServerBytesByReason[reason]; actual < excessBytes/2 {
		t.Errorf("bytes for %s: expected half of the excess of %d or more, actual %d", reason, excessBytes, actual)
	}
}

func TestRareFilesKeepServerBytesWithinTheirLimit(t *testing.T) {
	t.Parallel()
	for name, peerCount := range map[string]int{"production-storm": 12, "ephemeral-installs": 16} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trace, targets := generateSmallTrace(t, name, 0, peerCount)
			expectServerExcess(t, runWithoutFailure(t, trace, Config{}), targets.MaxServerBytes, "rare_file")
		})
	}
}

func TestSmallStormKeepsServerBytesWithinTheirLimit(t *testing.T) {
	t.Parallel()
	trace, targets := generateSmallTrace(t, "slow-storm", 0, 20)
	expectServerExcess(t, runWithoutFailure(t, trace, Config{}), targets.MaxServerBytes, "late_wait")
}

// Without a tracker, the few downloaders of a rare file do not find each other.
func TestRareFilesKeepTheirServerBytesInATrackerOutage(t *testing.T) {
	t.Parallel()
	ratio := measureRestartRatio(t, "fast-storm", 100, time.Minute, 1)
	testcheck.ExpectKnownIssue(t, ratio <= maxRestartRatio,
		"expected at most %v times the server bytes, actual %.2f", maxRestartRatio, ratio)
}

func TestStormOnVerySlowUplinksEndsInTimeWithoutFallback(t *testing.T) {
	t.Parallel()
	storm := workload.NewStormConfig(0, 16)
	storm.Archive = workload.NewArchiveConfig(0, 500, 30e6)
	storm.Archive.CommonPackageSize = 2e6
	trace := workload.GenerateScaledStorm(storm, 1.0/16)
	scenario, err := workload.FindScenario("slow-storm")
	testcheck.RequireNoError(t, err)
	result, targets := runWithoutFailure(t, trace, Config{HasBusyMirrors: true}), scenario.ComputeTargets(trace)
	expectServerExcess(t, result, targets.MaxServerBytes, "fallback")
	testcheck.ExpectKnownIssue(t, result.ComputeWait(99) <= targets.MaxP99,
		"expected a p99 of at most %.1f s, actual %.1f s", targets.MaxP99, result.ComputeWait(99))
}

func TestPartitionOfMostHoldersKeepsTheSpeedFloor(t *testing.T) {
	t.Parallel()
	trace := generateInstalls(installConfig{
		clientCount: 3, holderCount: 8, fileCount: 1, totalSize: 8e6, uplink: 20 * workload.Mbit,
	})
	// The clients and one holder are slow. They stay connected, with the origin and the second mirror.
	trace.Servers.MirrorCount = 2
	for machineIndex := range trace.Machines {
		if machine := &trace.Machines[machineIndex]; machineIndex < 4 {
			machine.Class.Uplink = workload.Mbit
		} else {
			machine.IsCutOff = true
		}
	}
	requireSpeedFloor(t, trace)
	trace.Partition = workload.Partition{Start: 1500 * time.Millisecond, End: 31 * time.Second}
	expectSpeedFloorMiss(t, trace)
}

func TestRareFileAmongCommonOnesKeepsItsSpeedFloor(t *testing.T) {
	t.Parallel()
	trace := generateInstalls(installConfig{
		clientCount: 1, holderCount: 8, fileCount: 10, totalSize: 20e6, uplink: 2 * workload.Mbit,
	})
	files := trace.Upgrades[0].Files
	for machineIndex := 2; machineIndex < len(trace.Machines); machineIndex++ {
		trace.Machines[machineIndex].Stored = files[1:]
	}
	expectSpeedFloorMiss(t, trace)
	trace.Upgrades[0].Files = files[:1]
	requireSpeedFloor(t, trace)
}

func TestJobsOfADayKeepTheirSpeedFloor(t *testing.T) {
	t.Parallel()
	trace, _ := generateSmallTrace(t, "production-day", 0, 30)
	expectSpeedFloorMiss(t, trace)
}

func TestRareFileWithManyDownloadersKeepsItsSpeedFloor(t *testing.T) {
	t.Parallel()
	config := installConfig{clientCount: 2, holderCount: 1, fileCount: 1, totalSize: 6e6, uplink: 2 * workload.Mbit}
	requireSpeedFloor(t, generateInstalls(config))
	config.clientCount = 10
	expectSpeedFloorMiss(t, generateInstalls(config))
}

func TestStormBesideAVeryFastMirrorKeepsTheSpeedFloor(t *testing.T) {
	t.Parallel()
	config := installConfig{clientCount: 16, holderCount: 4, fileCount: 1, totalSize: 60e6, uplink: 2 * workload.Mbit}
	trace := generateInstalls(config)
	trace.Servers.MirrorUplink = 10_000 * workload.Mbit
	expectSpeedFloorMiss(t, trace)
}

// This is the part of the next test's promise that holds: a client's small share of a mirror does not idle that mirror.
func TestStormOfALargeFileOnSlowUplinksHasNoLongTail(t *testing.T) {
	t.Parallel()
	for clientCount, totalSize := range map[int]int64{8: 100e6, 10: 80e6} {
		result := runWithoutFailure(t, generateInstalls(installConfig{
			clientCount: clientCount, holderCount: 4, fileCount: 1, totalSize: totalSize, uplink: 2 * workload.Mbit,
		}), Config{})
		if p50, p99 := result.ComputeWait(50), result.ComputeWait(99); p99 > 1.3*p50 {
			t.Errorf("%d clients: expected a p99 within 1.3 times the p50 of %.1f s, actual %.1f s",
				clientCount, p50, p99)
		}
	}
}

func TestStormOfALargeFileOnSlowUplinksKeepsTheSpeedFloor(t *testing.T) {
	t.Parallel()
	expectSpeedFloorMiss(t, generateInstalls(installConfig{
		clientCount: 10, holderCount: 4, fileCount: 1, totalSize: 80e6, uplink: 2 * workload.Mbit,
	}))
}

// countUpgradesLostWithOrigin destroys the origin once its uplink could have sent the requested
// new files copyCount times, and returns the number of upgrades that do not finish.
func countUpgradesLostWithOrigin(t *testing.T, trace *workload.Trace, copyCount float64) int {
	t.Helper()
	s := newSimulation(trace, Config{})
	var newBytes int64
	for file, b := range s.files {
		if file.Generation > trace.HistoryGenerationCount {
			newBytes += b.Size
		}
	}
	lossTime := pacer.ComputeTransferTime(int64(copyCount*float64(newBytes)), float64(trace.Servers.OriginUplink))
	for _, upgrade := range trace.Upgrades {
		if upgrade.Start >= lossTime {
			t.Fatalf("expected every upgrade to start before %v, actual start %v", lossTime, upgrade.Start)
		}
	}
	s.origin.scheduleAt(epoch+lossTime, func() {
		s.origin.isDestroyed = true
		s.origin.leaveSwarm()
	})
	testcheck.RequireNoError(t, s.runTrace(t.Context(), 2*time.Minute))
	return s.collectResult().UnfinishedCount
}

// The origin sends a large file with one downloader last, and below the rate of its uplink.
func TestUpgradesFinishWhenTheOriginIsLostAfterTheTimeForOneAndAHalfCopies(t *testing.T) {
	t.Parallel()
	trace := workload.GenerateStorm(workload.NewStormConfig(1, 60))
	trace.Servers.MirrorSyncDelay = 24 * time.Hour
	if unfinishedCount := countUpgradesLostWithOrigin(t, trace, 2); unfinishedCount > 0 {
		t.Errorf("control: expected no unfinished upgrade with copyCount 2, actual %d", unfinishedCount)
	}
	unfinishedCount := countUpgradesLostWithOrigin(t, trace, 1.5)
	testcheck.ExpectKnownIssue(t, unfinishedCount == 0, "expected no unfinished upgrade, actual %d", unfinishedCount)
}
