package doctor

import (
	"testing"
	"time"

	"pkgswarm/internal/aptconfig"
)

func TestEveryProblemHasItsSeverityAndNamesAFix(t *testing.T) {
	now := time.Now()
	withoutInstallation := RunChecks(t.Context(), t.TempDir(), aptconfig.System{Root: t.TempDir()})
	for name, test := range map[string]struct {
		actual   Finding
		expected Severity
	}{
		"apt not enabled":   {withoutInstallation[0], Failure},
		"no daemon":         {withoutInstallation[1], Failure},
		"no generation":     {checkGeneration(peerStatus{}), Failure},
		"on hold":           {checkGeneration(peerStatus{Generation: 1, OnHold: true}), Warning},
		"no tracker":        {checkTrackers(peerStatus{Sharing: "internet"}), Warning},
		"LAN sharing":       {checkTrackers(peerStatus{Sharing: "lan"}), OK},
		"behind NAT":        {checkReachability(peerStatus{Sharing: "internet", TrackerConnected: true}), Warning},
		"reachable":         {checkReachability(peerStatus{Sharing: "internet", TrackerConnected: true, Reachable: true}), OK},
		"clock behind":      {checkClock(peerStatus{Generation: 1, HeadTime: now.Add(time.Minute)}, now), Failure},
		"clock ahead":       {checkClock(peerStatus{Generation: 1, HeadTime: now.AddDate(-1, 0, 0)}, now), Warning},
		"clock correct":     {checkClock(peerStatus{Generation: 1, HeadTime: now.Add(-time.Hour)}, now), OK},
		"missing directory": {checkDisk(t.TempDir() + "/missing"), Failure},
	} {
		if test.actual.Severity != test.expected || (test.actual.Fix == "") != (test.expected == OK) {
			t.Errorf("%s: expected severity %s, and a fix for a problem, actual %+v", name, test.expected, test.actual)
		}
	}
}
