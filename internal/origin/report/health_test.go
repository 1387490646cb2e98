package report

import (
	"testing"
	"time"

	"pkgswarm/internal/daemon/monitoring"
)

func TestThresholdsSelectTheSeverity(t *testing.T) {
	checkSpread := func(age time.Duration, peerCount int) func(*findingList) {
		publishes := []Publish{{Time: time.Now()}, {Time: time.Now().Add(-age), PeerCount: peerCount}}
		return func(l *findingList) { l.checkSpread(Report{OnlinePeerCount: 100, Publishes: publishes}) }
	}
	checkLag := func(lag time.Duration) func(*findingList) {
		return func(l *findingList) { l.checkMirrors([]Mirror{{Reachable: true, LagSeconds: int64(lag.Seconds())}}) }
	}
	for name, test := range map[string]struct {
		check    func(*findingList)
		expected monitoring.Severity
	}{
		"publish is still spreading": {checkSpread(maxSpreadTime/2, 10), monitoring.OK},
		"publish has spread":         {checkSpread(2*maxSpreadTime, 95), monitoring.OK},
		"publish has not spread":     {checkSpread(2*maxSpreadTime, 80), monitoring.Warning},
		"mirror lags briefly":        {checkLag(time.Hour), monitoring.OK},
		"mirror lags long":           {checkLag(maxMirrorLag + time.Second), monitoring.Warning},
	} {
		var findings findingList
		if test.check(&findings); len(findings) != 1 || findings[0].Severity != test.expected {
			t.Errorf("%s: expected one finding of severity %s, actual %v", name, test.expected, findings)
		}
	}
}
