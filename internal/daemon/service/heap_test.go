package service

import (
	"runtime"
	"runtime/metrics"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	LimitHeapGrowth(PeerHeapGrowth)
	waitForPercent := func(description string, expectedPercent uint64) {
		testcheck.WaitUntil(t, description, func() bool {
			runtime.GC()
			samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			metrics.Read(samples)
			return samples[0].Value.Uint64() == expectedPercent
		})
	}
	liveData := make([]byte, 10*PeerHeapGrowth)
	waitForPercent("a large heap has the minimum percentage", minGCPercent)
	runtime.KeepAlive(liveData)
	waitForPercent("a small heap has the default percentage", defaultGCPercent)
}
