package bench

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

func TestEveryScenarioHasAPlayableTrace(t *testing.T) {
	for _, scenario := range ListScenarios() {
		trace := scenario.GenerateTrace(workload.NewStormConfig(1, 40))
		if len(trace.Upgrades) == 0 {
			t.Errorf("%s: the trace has no upgrade", scenario.Name)
		}
		publishTimes := map[int]time.Duration{}
		for _, publish := range trace.Publishes {
			publishTimes[publish.Generation] = publish.Time
		}
		for _, upgrade := range trace.Upgrades {
			machine := trace.Machines[upgrade.MachineIndex]
			if upgrade.Start < max(machine.JoinTime, publishTimes[upgrade.Generation]) {
				t.Errorf("%s: machine %d starts at %s, before it joins or its generation is published",
					scenario.Name, upgrade.MachineIndex, upgrade.Start)
			}
			// A machine stores what it has prefetched since its last upgrade.
			hasPrefetched := trace.HasPrefetch && machine.PeerGeneration > 0
			if !hasPrefetched && slices.ContainsFunc(upgrade.Files, func(file workload.File) bool {
				return slices.Contains(machine.Stored, file)
			}) {
				t.Errorf("%s: machine %d requests a file that it stores", scenario.Name, upgrade.MachineIndex)
			}
		}
	}
}

func newSmallConfig() workload.StormConfig {
	config := workload.NewStormConfig(1, 6)
	config.Archive = workload.NewArchiveConfig(1, 100, 5e6)
	config.HistoryGenerationCount = 3
	config.StartWindow = time.Second
	config.RoundTrips = workload.RoundTripRange{}
	return config
}

func generateSmallDay() *workload.Trace {
	config := newSmallConfig()
	config.Servers.MirrorSyncDelay = time.Second
	return workload.GenerateOrdinaryDay(config, 2, 3*time.Second)
}

func runSmallTrace(t *testing.T, options Options) (*workload.Trace, *Report) {
	t.Helper()
	trace := workload.GenerateStorm(newSmallConfig())
	if options.System == Pkgswarm {
		trace = generateSmallDay()
		// Real apt downloads the newest version, so its files must not depend on when the second publish ends.
		aptUpgrade := &trace.Upgrades[0]
		aptUpgrade.Files = slices.DeleteFunc(aptUpgrade.Files, func(file workload.File) bool {
			return file != trace.Archive.FileAt(file.PackageIndex, trace.Archive.GenerationCount())
		})
	}
	return trace, playTrace(t, trace, options)
}

func playTrace(t *testing.T, trace *workload.Trace, options Options) *Report {
	t.Helper()
	_, nftError := exec.LookPath("nft")
	_, nginxError := exec.LookPath("nginx")
	if err := errors.Join(testbed.CheckNamespaceSupport(), nftError, nginxError,
		exec.Command(pythonPath, "-c", "import libtorrent").Run()); err != nil {
		t.Skip(err)
	}
	options.Directory, options.IdleTime, options.Logger = t.TempDir(), 0, slog.New(slog.DiscardHandler)
	report, err := Run(t.Context(), trace, options)
	if err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(options.Directory); len(entries) > 0 || err != nil {
		t.Errorf("expected an empty directory after the run, actual %v, error %v", entries, err)
	}
	if err := report.WriteFiles(t.TempDir()); err != nil {
		t.Error(err)
	}
	return report
}

func TestEverySystemDeliversATraceAndIsCounted(t *testing.T) {
	binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for _, system := range []SystemName{Pkgswarm, Nginx, Libtorrent} {
		t.Run(string(system), func(t *testing.T) {
			t.Parallel()
			options := NewOptions()
			options.System, options.Binary, options.AptCount = system, binary, 1
			trace, report := runSmallTrace(t, options)
			all := report.Groups[0]
			if all.UpgradeCount != len(trace.Upgrades) || all.FailureCount > 0 ||
				all.ReceivedBytes < report.DemandBytes || report.ServerBytes.Total < report.CompulsoryBytes {
				t.Errorf("expected %d successful upgrades with all of their bytes counted, actual:\n%s",
					len(trace.Upgrades), report.FormatTables())
			}
		})
	}
}

func TestFailedUpgradeCountsAsInfiniteWait(t *testing.T) {
	options := NewOptions()
	options.System, options.Timeout = Nginx, time.Nanosecond
	_, report := runSmallTrace(t, options)
	if report.RequireAtMost("p99 seconds", report.P99(), 60); !math.IsInf(report.P99(), 1) || report.HasPassed() {
		t.Errorf("expected an infinite p99 and a failed criterion, actual:\n%s", report.FormatTables())
	}
}

func TestMirrorsAloneServeFilesThatALaterPublishRetires(t *testing.T) {
	trace, options := generateSmallDay(), NewOptions()
	options.System = Nginx
	first, second := trace.Publishes[0].Generation, trace.Publishes[1].Generation
	replacement := trace.Archive.ListChangedFiles(trace.Archive.ListPackageIndexes(), first, second)[0]
	retiredFile := trace.Archive.FileAt(replacement.PackageIndex, first)
	trace.Upgrades[0].Generation, trace.Upgrades[0].Files = first, []workload.File{retiredFile}
	trace.Upgrades[1].Generation, trace.Upgrades[1].Files = second, []workload.File{replacement}
	trace.Upgrades[0].Start, trace.Upgrades[1].Start, trace.Upgrades = 0, 0, trace.Upgrades[:2]
	report := playTrace(t, trace, options)
	if syncTime := trace.FindMirrorSyncTime(second).Seconds(); report.Groups[0].FailureCount > 0 ||
		report.listWaits()[1] < syncTime {
		t.Errorf("expected no failure, and a wait of at least %g s for generation %d, actual:\n%s",
			syncTime, second, report.FormatTables())
	}
}
