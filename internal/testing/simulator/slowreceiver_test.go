package simulator

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/testing/workload"
)

// generateSlowReceivers returns a trace in which each client takes another file of 20 MB from one sender with
// 200 Mbit/s. The last client starts 4 s after the others, and has no slow downlink.
func generateSlowReceivers(slowCount int, slowDownlink workload.Rate, hasHolder bool) *workload.Trace {
	const fileSize, roundTrip, senderUplink = 20e6, 80 * time.Millisecond, 200 * workload.Mbit
	archiveConfig := workload.NewArchiveConfig(1, 1, fileSize)
	archiveConfig.CommonPackageSize = fileSize
	clientCount := slowCount + 1
	trace := &workload.Trace{
		Archive: workload.NewArchive(archiveConfig), HistoryGenerationCount: clientCount,
		RoundTrips: workload.RoundTripRange{Min: roundTrip, Max: roundTrip},
		Servers:    workload.Servers{OriginUplink: senderUplink, TrackerCount: 1},
	}
	holder := workload.Machine{
		Class: workload.Class{Uplink: senderUplink, Downlink: senderUplink}, Generation: clientCount,
	}
	for clientIndex := range clientCount {
		files := []workload.File{trace.Archive.FileAt(workload.CommonPackage, clientIndex+1)}
		trace.Archive.AddGeneration(0, workload.CommonPackage)
		holder.Stored = append(holder.Stored, files...)
		class, start := workload.Class{Uplink: 2 * workload.Mbit, Downlink: slowDownlink}, time.Second
		if clientIndex == slowCount {
			class, start = holder.Class, 5*time.Second
		}
		trace.Machines = append(trace.Machines, workload.Machine{Class: class, Generation: clientCount})
		trace.Upgrades = append(trace.Upgrades, workload.Upgrade{MachineIndex: clientIndex, Start: start, Files: files})
	}
	if hasHolder {
		trace.Machines = append(trace.Machines, holder)
	}
	return trace
}

// Alone, the last client needs 3 s. At the rate of the others it would need 16 s or more.
func TestSlowReceiversDoNotSlowAnotherReceiver(t *testing.T) {
	t.Parallel()
	const maxWait, maxMeanWait = 15 * time.Second, 6 * time.Second
	var totalWait, runCount time.Duration
	for _, hasHolder := range []bool{false, true} {
		for _, slowCount := range []int{1, 2, 5} {
			for _, downlink := range []workload.Rate{workload.Mbit, 4 * workload.Mbit, 10 * workload.Mbit} {
				trace := generateSlowReceivers(slowCount, downlink, hasHolder)
				result := runTrace(t, trace, Config{Timeout: 2 * maxWait, DestroysOrigin: hasHolder})
				wait := result.Upgrades[slices.IndexFunc(result.Upgrades, func(upgrade UpgradeResult) bool {
					return upgrade.MachineIndex == slowCount
				})].Wait
				if wait > maxWait {
					t.Errorf("holder %t, %d receivers with %g Mbit/s: expected a wait of at most %v, actual %v",
						hasHolder, slowCount, downlink/workload.Mbit, maxWait, wait)
				}
				totalWait, runCount = totalWait+min(wait, 2*maxWait), runCount+1
			}
		}
	}
	t.Logf("mean wait: %v", totalWait/runCount)
	if actual := totalWait / runCount; actual > maxMeanWait {
		t.Errorf("mean wait: expected at most %v, actual %v", maxMeanWait, actual)
	}
}
