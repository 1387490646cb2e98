package packagestorm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"pkgswarm/internal/testing/workload"
)

const (
	// An interval counts as computing above minBusyCoreCount, and else as transfer above minBusyLinkShare of the
	// downlink.
	minBusyCoreCount = 0.75
	minBusyLinkShare = 0.5
	// The download has ended at downloadedShare of the received bytes, because control messages continue.
	downloadedShare     = 0.98
	slowestMachineCount = 3
)

// activities divides a machine's time.
type activities struct {
	computing, transfer, disk, waitingForLists, waitingForData time.Duration
}

// addMachine classifies each interval between the samples of machine until endTime.
func (a *activities) addMachine(machine MachineResult, endTime time.Duration) {
	var previous Sample
	for _, sample := range machine.Samples {
		duration := min(sample.Time, endTime) - max(previous.Time, 0)
		switch seconds := (sample.Time - previous.Time).Seconds(); {
		case duration <= 0:
		case sample.CPUSeconds-previous.CPUSeconds >= minBusyCoreCount*seconds:
			a.computing += duration
		case float64(sample.ReceivedBytes-previous.ReceivedBytes) >= minBusyLinkShare*machine.DownlinkRate*seconds:
			a.transfer += duration
		case sample.IsBlockedOnDisk:
			a.disk += duration
		case previous.Time < machine.UpdateDuration:
			a.waitingForLists += duration
		default:
			a.waitingForData += duration
		}
		previous = sample
	}
}

func (a activities) String() string {
	percent := (a.computing + a.transfer + a.disk + a.waitingForLists + a.waitingForData).Seconds() / 100
	return fmt.Sprintf("computing %.0f%%, transfer %.0f%%, disk %.0f%%, waiting for lists %.0f%%, for data %.0f%%",
		a.computing.Seconds()/percent, a.transfer.Seconds()/percent, a.disk.Seconds()/percent,
		a.waitingForLists.Seconds()/percent, a.waitingForData.Seconds()/percent)
}

// findDownloadEnd returns the time at which the machine had received downloadedShare of its bytes.
func (m MachineResult) findDownloadEnd() time.Duration {
	for _, sample := range m.Samples {
		if float64(sample.ReceivedBytes) >= downloadedShare*float64(m.LinkBytes) {
			return sample.Time
		}
	}
	return m.Wait
}

// computeLimit returns the time that the machine's cores or its downlink need for the work that they did.
func (m MachineResult) computeLimit() time.Duration {
	return time.Duration(max(m.CPUSeconds/coresPerMachine, float64(m.LinkBytes)/m.DownlinkRate) * float64(time.Second))
}

// FormatPhases returns the times at which the upgrades ended each phase, the machines' activities until 90% of them had
// finished, and a line for each of the slowest machines.
func (r *Report) FormatPhases() string {
	machines := slices.DeleteFunc(slices.Clone(r.Machines), func(machine MachineResult) bool {
		return machine.Error != "" || machine.PackageBytes == 0 || len(machine.Samples) == 0
	})
	if len(machines) == 0 {
		return ""
	}
	slices.SortFunc(machines, func(a, b MachineResult) int { return cmp.Compare(b.Wait, a.Wait) })
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PHASE\t50% S\t90% S\tLAST S")
	writePhase := func(name string, getTime func(MachineResult) time.Duration) (p90 float64) {
		var times []float64
		for _, machine := range machines {
			times = append(times, getTime(machine).Seconds())
		}
		p90 = workload.ComputePercentile(times, 90)
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\n",
			name, workload.ComputePercentile(times, 50), p90, slices.Max(times))
		return p90
	}
	writePhase("lists refreshed", func(machine MachineResult) time.Duration { return machine.UpdateDuration })
	writePhase("downloaded", MachineResult.findDownloadEnd)
	p90 := writePhase("finished", func(machine MachineResult) time.Duration { return machine.Wait })
	writePhase("limit of cores and downlink", MachineResult.computeLimit)
	table.Flush()
	var total activities
	for _, machine := range machines {
		total.addMachine(machine, time.Duration(p90*float64(time.Second)))
	}
	fmt.Fprintf(&text, "until 90%%: %s\n", total)
	for _, machine := range machines[:min(len(machines), slowestMachineCount)] {
		var own activities
		own.addMachine(machine, machine.Wait)
		fmt.Fprintf(&text, "machine %d: %.1f s, lag %d, received %.0f of %.0f MB, %.1f CPU s; %s\n",
			machine.MachineIndex, machine.Wait.Seconds(), machine.Lag, float64(machine.LinkBytes)/1e6,
			float64(machine.PackageBytes)/1e6, machine.CPUSeconds, own)
	}
	return text.String()
}
