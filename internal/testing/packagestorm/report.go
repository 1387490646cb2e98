package packagestorm

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"pkgswarm/internal/testing/workload"
)

// MachineResult describes one machine from the acknowledgement until the end of its upgrade.
type MachineResult struct {
	MachineIndex int
	Class        string
	// Lag is the number of earlier generations that the machine skipped.
	Lag int
	// UpdateDuration is the part of Wait until apt had the new lists.
	Wait, UpdateDuration time.Duration
	// AttemptCount is the number of apt's runs. Error is set if the last one failed.
	AttemptCount int
	Error        string `json:",omitempty"`
	// PackageBytes is the size of the upgrade. The peer counts PayloadBytes, and the interface LinkBytes.
	PackageBytes, PayloadBytes, LinkBytes int64
	// PlainBytes is the share of PackageBytes that apt got in the plain form.
	PlainBytes int64
	// CPUSeconds and PeakResidentBytes cover the peer and its workers.
	CPUSeconds        float64
	PeakResidentBytes int64
	// DownlinkRate is in bytes per second.
	DownlinkRate float64
	Samples      []Sample
}

// Report is the result of a run.
type Report struct {
	// Bound and CompulsoryBytes are those of whole files.
	Bound, PublishDuration time.Duration
	CompulsoryBytes        int64
	// OriginBytes includes the trackers.
	OriginBytes, MirrorBytes int64
	// AbsentCount is the number of machines whose setup did not finish.
	AbsentCount int
	Machines    []MachineResult
}

// CountFailures returns the number of absent machines and failed upgrades.
func (r *Report) CountFailures() int {
	failureCount := r.AbsentCount
	for _, machine := range r.Machines {
		if machine.Error != "" {
			failureCount++
		}
	}
	return failureCount
}

// FormatTable returns the results of all upgrades that are not empty, and of each class and lag.
func (r *Report) FormatTable() string {
	var text strings.Builder
	groups := map[string][]MachineResult{}
	for _, machine := range r.Machines {
		if machine.Error != "" {
			fmt.Fprintf(&text, "machine %d failed: %.300s\n", machine.MachineIndex, machine.Error)
		} else if machine.PackageBytes == 0 {
			continue
		}
		lagGroup := "lag 0"
		if machine.Lag > 0 {
			lagGroup = "lag 1 or more"
		}
		for _, name := range []string{"all", "class " + machine.Class, lagGroup} {
			groups[name] = append(groups[name], machine)
		}
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tUPGRADES\tP50 S\tP99 S\tMAX S\tMEAN MB\tPAYLOAD\tON THE LINK\tMEAN CPU S\tPEAK MB"+
		"\tPLAIN\tMEAN UPDATE S")
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		fmt.Fprintf(table, "%s\t%s\n", name, formatGroup(groups[name]))
	}
	table.Flush()
	fmt.Fprintf(&text, "whole files: bound %.1f s, compulsory %.1f MB\n",
		r.Bound.Seconds(), float64(r.CompulsoryBytes)/1e6)
	fmt.Fprintf(&text, "origin and trackers sent %.1f MB, mirrors %.1f MB; publish %.1f s; %d machines absent\n",
		float64(r.OriginBytes)/1e6, float64(r.MirrorBytes)/1e6, r.PublishDuration.Seconds(), r.AbsentCount)
	return text.String()
}

func formatGroup(machines []MachineResult) string {
	var total MachineResult
	var waits []float64
	for _, machine := range machines {
		wait := machine.Wait.Seconds()
		if machine.Error != "" {
			wait = math.Inf(1)
		}
		waits = append(waits, wait)
		total.PackageBytes += machine.PackageBytes
		total.PayloadBytes += machine.PayloadBytes
		total.PlainBytes += machine.PlainBytes
		total.UpdateDuration += machine.UpdateDuration
		total.LinkBytes += machine.LinkBytes
		total.CPUSeconds += machine.CPUSeconds
		total.PeakResidentBytes = max(total.PeakResidentBytes, machine.PeakResidentBytes)
	}
	machineCount, packageBytes := float64(len(machines)), float64(total.PackageBytes)
	return fmt.Sprintf("%d\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f%%\t%.1f%%\t%.1f\t%.0f\t%.0f%%\t%.2f", len(machines),
		workload.ComputePercentile(waits, 50), workload.ComputePercentile(waits, 99), slices.Max(waits),
		packageBytes/machineCount/1e6, 100*float64(total.PayloadBytes)/packageBytes,
		100*float64(total.LinkBytes)/packageBytes, total.CPUSeconds/machineCount, float64(total.PeakResidentBytes)/1e6,
		100*float64(total.PlainBytes)/packageBytes, total.UpdateDuration.Seconds()/machineCount)
}
