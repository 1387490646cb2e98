package simulator

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// printClassUtilization prints, for each uplink rate and download state, the peer
// count, the utilization in the last second and the share of peers without a receiver.
func (s *simulation) printClassUtilization() {
	type total struct{ peerCount, utilization, idleCount float64 }
	totals := map[string]total{}
	for _, n := range s.nodes[1:] {
		name := fmt.Sprint(int(n.uplink.rate)/125000, n.scheduler.RemainingBytes() > 0)
		if n.uplink.rate > 1e6 && n.id < 60 && s.now > epoch && s.now <= epoch+3*time.Second {
			fmt.Println(n.scheduler.DescribeUplink()...)
		}
		t := totals[name]
		t.peerCount++
		t.utilization += float64(n.uplink.sentBytes-n.reportedBytes) / float64(n.uplink.rate)
		if n.scheduler.IsUplinkIdle() {
			t.idleCount++
		}
		totals[name], n.reportedBytes = t, n.uplink.sentBytes
	}
	if s.now > epoch && s.now <= epoch+8*time.Second {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t := totals[name]
			fmt.Printf("%s: %.0f %.2f %.2f | ", name, t.peerCount, t.utilization/t.peerCount, t.idleCount/t.peerCount)
		}
		fmt.Println()
	}
}
