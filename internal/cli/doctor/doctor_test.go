package doctor

import (
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/peer"
)

func TestEveryProblemHasItsSeverityAndNamesAFix(t *testing.T) {
	now := time.Now()
	system := aptconfig.System{Root: t.TempDir()}
	withoutInstallation := RunChecks(t.Context(), t.TempDir(), "", system)
	for name, test := range map[string]struct {
		actual   Finding
		expected monitoring.Severity
	}{
		"apt not enabled":  {withoutInstallation[0], Failure},
		"replica's apt":    {checkApt(t.Context(), system, "", peer.Status{Prefetch: peer.PrefetchAll}), OK},
		"no daemon":        {withoutInstallation[1], Failure},
		"no generation":    {checkGeneration(peer.Status{InRollout: true}), Failure},
		"first generation": {checkGeneration(peer.Status{InRollout: true, LatestGeneration: new(uint64(1))}), Warning},
		"outside rollout":  {checkGeneration(peer.Status{}), Warning},
		"two heads":        {checkGeneration(peer.Status{Generation: 1, ConflictingGeneration: 1}), Failure},
		"stalled download": {checkDownloads(peer.Status{LongestStall: &peer.StallStatus{Fix: "fix"}}), Failure},
		"full store":       {checkStore(peer.Status{StoreFull: true}), Warning},
		"on hold":          {checkGeneration(peer.Status{Generation: 1, OnHold: true}), Warning},
		"no tracker":       {checkTrackers(peer.Status{Sharing: "internet"}), Warning},
		"LAN sharing":      {checkTrackers(peer.Status{Sharing: "lan"}), Warning},
		"behind NAT":       {checkReachability(peer.Status{Sharing: "internet", TrackerConnected: true}), Warning},
		"reachable": {
			checkReachability(peer.Status{Sharing: "internet", TrackerConnected: true, Reachable: true}), OK,
		},
		"clock behind":      {checkClock(peer.Status{Generation: 1, HeadTime: now.Add(time.Minute)}, now), Failure},
		"clock ahead":       {checkClock(peer.Status{Generation: 1, HeadTime: now.AddDate(-1, 0, 0)}, now), Warning},
		"clock correct":     {checkClock(peer.Status{Generation: 1, HeadTime: now.Add(-time.Hour)}, now), OK},
		"missing directory": {checkDisk(t.TempDir()+"/missing", peerRole), Failure},
	} {
		if test.actual.Severity != test.expected || (test.actual.Fix == "") != (test.expected == OK) {
			t.Errorf("%s: expected severity %s, and a fix for a problem, actual %+v", name, test.expected, test.actual)
		}
	}
}

func TestMissingSwarmFileIsNamed(t *testing.T) {
	swarmPath := t.TempDir() + "/swarm.toml"
	actual := RunChecks(t.Context(), t.TempDir(), swarmPath, aptconfig.System{Root: t.TempDir()})[1]
	if !strings.Contains(actual.Message, swarmPath) || !strings.Contains(actual.Fix, swarmPath) {
		t.Errorf("expected a message and a fix that name %s, actual %+v", swarmPath, actual)
	}
}

func TestDecomposedSwarmNameIsNamedOnlyWithoutAGeneration(t *testing.T) {
	for generation, expected := range []bool{true, false} {
		actual := checkGeneration(peer.Status{Swarm: "cafe\u0301", InRollout: true, Generation: uint64(generation)})
		if strings.Contains(actual.Message, "decomposed") != expected {
			t.Errorf("generation %d: expected a mention of the name: %t, actual %+v", generation, expected, actual)
		}
	}
}
