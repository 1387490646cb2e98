package workload

import (
	"fmt"
	"strings"
	"time"
)

// FormatReachability names what separates the class's machines from the Internet.
func (c Class) FormatReachability() string {
	switch {
	case !c.Unreachable:
		return "public"
	case c.HasSymmetricNAT:
		return "symmetric"
	case c.DropsHolePunches:
		return "firewalled"
	default:
		return "punchable"
	}
}

// FormatShape returns a few lines that describe the machines, the servers and the bound.
func (t *Trace) FormatShape() string {
	links, reachabilities, states := map[string]int{}, map[string]int{}, map[string]int{}
	for _, machine := range t.Machines {
		links[fmt.Sprintf("%.1f/%.0f", machine.Class.Uplink/Mbit, machine.Class.Downlink/Mbit)]++
		reachabilities[machine.Class.FormatReachability()]++
		for state, isSet := range map[string]bool{
			"empty":   machine.Generation == 0,
			"lagging": machine.Generation > 0 && machine.Generation < t.HistoryGenerationCount,
			"storing": len(machine.Stored) > 0,
			"joining": machine.JoinTime > 0,
			"leaving": machine.LeaveTime > 0 || machine.LeavesAfterUpgrades,
		} {
			if isSet {
				states[state]++
			}
		}
	}
	var lastStart time.Duration
	for _, upgrade := range t.Upgrades {
		lastStart = max(lastStart, upgrade.Start)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "machines: up/down Mbit/s %v, %v, %v\n", links, reachabilities, states)
	fmt.Fprintf(&text, "servers: origin %.1f Mbit/s, %d mirrors of %.1f Mbit/s in sync after %.0f s\n",
		t.Servers.OriginUplink/Mbit, t.Servers.MirrorCount, t.Servers.MirrorUplink/Mbit,
		t.Servers.MirrorSyncDelay.Seconds())
	fmt.Fprintf(&text, "%d earlier generations; starts within %.0f s; bound %+v\n",
		t.HistoryGenerationCount, lastStart.Seconds(), t.ComputeBound())
	return strings.ReplaceAll(text.String(), "map[", "[")
}
