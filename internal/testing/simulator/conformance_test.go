package simulator

import (
	"testing"
	"time"

	"pkgswarm/internal/testing/conformance"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/transfer/scheduler"
)

func TestEffectsKeepTheirContract(t *testing.T) {
	t.Parallel()
	conformance.RunSuite(t, func(t *testing.T, scenario conformance.Scenario, attach func(*scheduler.Scheduler)) {
		storm := workload.NewStormConfig(1, scenario.PeerCount)
		storm.Archive = workload.NewArchiveConfig(1, scenario.FileCount,
			int64(scenario.FileCount*scenario.MeanFileSize))
		if !scenario.HasMirror {
			storm.Servers.MirrorCount = 0
		}
		trace := workload.GenerateStorm(storm)
		for upgradeIndex, upgrade := range trace.Upgrades {
			files := trace.Archive.ListChangedFiles(trace.Archive.ListPackageIndexes(), 0, upgrade.Generation)
			trace.Upgrades[upgradeIndex].Files = files
			trace.Machines[upgrade.MachineIndex].Stored = nil
		}
		s := newSimulation(trace, Config{})
		for _, peer := range s.nodes[1:] {
			attach(peer.scheduler)
		}
		testcheck.RequireNoError(t, s.network.runUntil(t.Context(), 5*time.Minute, func() bool { return false }))
		if unfinishedCount := s.collectResult().UnfinishedCount; unfinishedCount > 0 {
			t.Errorf("unfinished upgrades: expected 0, actual %d", unfinishedCount)
		}
	})
}
