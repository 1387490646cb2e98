package simulator

import (
	"net/netip"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/workload"
)

// Without seeds, the waits of these traces exceed 1.25 x their bound + 3 s by over 100 s in all.
func TestFirstMachinesOfAStaggeredStormFollowTheirBounds(t *testing.T) {
	t.Parallel()
	const maxExcessSeconds = 50
	scenario, err := workload.FindScenario("staggered-storm")
	testcheck.RequireNoError(t, err)
	for name, claimsFastUplinks := range map[string]bool{"unknown uplinks": false, "false uplinks": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var excessSeconds, originBytes, maxOriginBytes float64
			for _, seed := range []uint64{5, 8} {
				trace := scenario.GenerateTrace(workload.NewStormConfig(seed, scenario.MachineCount))
				maxOriginBytes += scenario.ComputeTargets(trace).MaxOriginBytes
				trace.RemoveUpgradesAfter(20 * time.Second)
				targets, s := scenario.ComputeTargets(trace), newSimulation(trace, Config{})
				for _, n := range s.nodes {
					if claimsFastUplinks && !n.isContentServer && n.machine.Class.Uplink <= 10*workload.Mbit {
						n.scheduler.SetNetwork(netip.MustParsePrefix("192.0.2.0/24"), int64(1000*workload.Mbit))
					}
				}
				testcheck.RequireNoError(t, s.runTrace(t.Context(), 5*time.Minute))
				result := s.collectResult()
				for _, upgrade := range result.Upgrades {
					limit := 1.25*targets.JobBounds[upgrade.upgradeIndex] + 3
					excessSeconds += max(convertToSeconds(upgrade.Wait)-limit, 0)
				}
				originBytes += float64(result.OriginBytes)
			}
			t.Logf("%.1f s; %.0f of %.0f bytes", excessSeconds, originBytes, maxOriginBytes)
			if excessSeconds > maxExcessSeconds || originBytes > maxOriginBytes {
				t.Errorf("expected at most %d s above the limits and %.0f origin bytes, actual %.1f s and %.0f bytes",
					maxExcessSeconds, maxOriginBytes, excessSeconds, originBytes)
			}
		})
	}
}

// A fifth of this trace's machines are reachable, so those behind symmetric NATs have few seeds.
func TestStaggeredStormWithFewReachablePeersKeepsItsJobLimits(t *testing.T) {
	t.Parallel()
	trace := workload.GenerateStaggeredStorm(workload.NewStormConfig(3, 100))
	trace.RemoveUpgradesAfter(15 * time.Second)
	lateness := runWithoutFailure(t, trace, Config{}).ComputeJobLateness(workload.Scenario{}.ComputeTargets(trace))
	testcheck.ExpectKnownIssue(t, lateness.LateCount <= 5 && lateness.VeryLateCount == 0,
		"expected at most 5 late jobs and no very late one, actual %v", lateness)
}
