package multihost

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
)

// maxPrintedCount limits each list of errors in the text. The JSON has all of them.
const maxPrintedCount = 5

// Summary is the outcome of a run.
type Summary struct {
	HostCount  int                 `json:"host_count"`
	EventCount int                 `json:"event_count"`
	Storms     []*StormSummary     `json:"storms"`
	Violations []checker.Violation `json:"violations"`
	// HostErrors describes the hosts that failed or did not finish.
	HostErrors []string `json:"host_errors"`
}

// StormSummary describes one timed generation.
type StormSummary struct {
	Generation int           `json:"generation"`
	Faults     string        `json:"faults,omitempty"`
	Report     *bench.Report `json:"-"`
	// UpgraderBound is the bound without the uplinks of the machines that skip the storm.
	UpgraderBound float64      `json:"upgrader_bound_seconds"`
	Breakdown     *Breakdown   `json:"breakdown"`
	RestartCounts map[Role]int `json:"restart_counts"`
	// RestartedWait describes the peers that restarted, including their outage.
	RestartedWait bench.Distribution `json:"restarted_wait_seconds"`
	// RetriedErrors holds the first failed attempts of each upgrade.
	RetriedErrors []string `json:"retried_errors"`
}

// HasPassed reports whether every host finished, every promise held and every storm met its criteria.
func (s *Summary) HasPassed() bool {
	return len(s.Violations)+len(s.HostErrors) == 0 && !slices.ContainsFunc(s.Storms, func(storm *StormSummary) bool {
		return !storm.Report.HasPassed()
	})
}

// FormatTables returns the summary as text.
func (s *Summary) FormatTables() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	s.writeWaits(table)
	s.writeUsage(table)
	for _, storm := range s.Storms {
		storm.writeBreakdown(table)
	}
	table.Flush()
	text.WriteString("\n")
	for _, storm := range s.Storms {
		if len(storm.RestartCounts) > 0 {
			fmt.Fprintf(&text, "generation %d: restarts %v; restarted peers waited p50 %.1f s, max %.1f s\n",
				storm.Generation, storm.RestartCounts, storm.RestartedWait.P50, storm.RestartedWait.Max)
		}
		if len(storm.RetriedErrors) > 0 {
			writeList(&text, fmt.Sprintf("generation %d: requests that failed and were repeated", storm.Generation),
				storm.RetriedErrors)
		}
		for _, criterion := range storm.Report.Criteria {
			if !criterion.Passed {
				fmt.Fprintf(&text, "FAIL generation %d: %s: %s\n", storm.Generation, criterion.Name, criterion.Detail)
			}
		}
	}
	writeList(&text, fmt.Sprintf("Errors of %d hosts", s.HostCount), s.HostErrors)
	writeList(&text, fmt.Sprintf("Violations in %d events", s.EventCount), s.Violations)
	return text.String()
}

func (s *Summary) writeWaits(table io.Writer) {
	fmt.Fprintln(table,
		"generation\tfaults\tupgrades\tfailed\tp50 s\tp99 s\tmax s\tbound s\tupgrader bound s\twire time s\t"+
			"server MB\t/ compulsory\toffload")
	for _, storm := range s.Storms {
		report, all := storm.Report, storm.Report.Groups[0]
		serverBytes := float64(report.ServerBytes.Total)
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.2f\t%.1f%%\n",
			storm.Generation, cmp.Or(storm.Faults, "none"),
			all.UpgradeCount, all.FailureCount, all.Wait.P50, all.Wait.P99, all.Wait.Max, report.Bound.Wait,
			storm.UpgraderBound, report.WireSeconds, serverBytes/1e6, serverBytes/float64(report.CompulsoryBytes),
			100*(1-serverBytes/float64(report.DemandBytes)))
	}
}

func (s *Summary) writeUsage(table io.Writer) {
	fmt.Fprint(table,
		"\nCPU seconds of all processes of a role, and the median and maximum of their peak resident MB\ngeneration")
	for _, role := range s.Storms[0].Report.Roles {
		fmt.Fprintf(table, "\t%s CPU\tmedian MB\tmax MB", role.Name)
	}
	fmt.Fprintln(table, "\tpeak CPU of all hosts")
	for _, storm := range s.Storms {
		fmt.Fprint(table, storm.Generation)
		for _, role := range storm.Report.Roles {
			fmt.Fprintf(table, "\t%.1f\t%.0f\t%.0f",
				role.CPUSeconds, float64(role.MedianPeakResidentBytes)/1e6, float64(role.MaxPeakResidentBytes)/1e6)
		}
		fmt.Fprintf(table, "\t%.0f%%\n", 100*storm.Report.PeakHostCPU)
	}
}

func (s *StormSummary) writeBreakdown(table io.Writer) {
	fmt.Fprintf(table, "\nGeneration %d: the publish took %.2f s\n", s.Generation, s.Report.PublishSeconds)
	writeDistributions := func(title string, rows []NamedDistribution) {
		fmt.Fprintf(table, "%s\tp50\tp90\tp99\tmax\n", title)
		for _, row := range rows {
			fmt.Fprintf(table, "  %s\t%.2f\t%.2f\t%.2f\t%.2f\n", row.Name, row.P50, row.P90, row.P99, row.Max)
		}
	}
	writeDistributions("Seconds after the acknowledgement", s.Breakdown.Phases)
	writeDistributions("Seconds of one request", s.Breakdown.Requests)
	writeRow := func(title string, formatCell func(Usage) string) {
		fmt.Fprint(table, title)
		for _, usage := range s.Breakdown.Usages {
			fmt.Fprint(table, "\t", formatCell(usage))
		}
		fmt.Fprintln(table)
	}
	writeShares := func(title string, selectSeconds func(Usage) float64) {
		writeRow("  "+title, func(u Usage) string {
			return fmt.Sprintf("%.2f (%.1f%%)", selectSeconds(u), 100*selectSeconds(u)/u.Seconds)
		})
	}
	writeRow("Mean seconds of an upgrade", func(u Usage) string { return u.Name })
	writeShares("in all", func(u Usage) float64 { return u.Seconds })
	for _, current := range allStates {
		writeShares("waiting for "+string(current), func(u Usage) float64 { return u.SecondsByState[current] })
	}
	writeShares("meanwhile computing", func(u Usage) float64 { return u.RunSeconds })
	writeShares("meanwhile in the run queue", func(u Usage) float64 { return u.RunQueueSeconds })
	writeShares("meanwhile on disk", func(u Usage) float64 { return u.DiskSeconds })
	writeShares("meanwhile sending", func(u Usage) float64 { return u.SendSeconds })
	writeShares("meanwhile receiving", func(u Usage) float64 { return u.ReceiveSeconds })
	writeRow("Mean start, s; mean MB", func(u Usage) string {
		return fmt.Sprintf("%.1f; %.1f", u.MeanStartSeconds, u.MeanBytes/1e6)
	})
	writeRow("Lagging; most on one machine", func(u Usage) string {
		return fmt.Sprintf("%.0f%%; %.0f%%", 100*u.LaggingFraction, 100*u.TopMachineFraction)
	})
}

func writeList[Item any](text io.Writer, title string, items []Item) {
	fmt.Fprintf(text, "%s: %d\n", title, len(items))
	for _, item := range items[:min(len(items), maxPrintedCount)] {
		fmt.Fprintf(text, "  %v\n", item)
	}
}

// WriteFiles writes summary.json, summary.txt and the report of each storm to outputDirectory.
func (s *Summary) WriteFiles(outputDirectory string) error {
	encoded, err := json.MarshalIndent(s, "", " ")
	for _, storm := range s.Storms {
		err = errors.Join(err, storm.Report.WriteFiles(outputDirectory))
	}
	prefix := filepath.Join(outputDirectory, "summary")
	return errors.Join(err, os.WriteFile(prefix+".json", encoded, 0o644),
		os.WriteFile(prefix+".txt", []byte(s.FormatTables()), 0o644))
}
