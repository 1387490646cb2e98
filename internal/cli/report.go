package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/origin/report"
)

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report",
		Short: "Show what the swarm has delivered and saved, and what it has cost its users",
		Long: "Show the sums of all peers' figures, which the origin keeps by hour for 400 days.\n" +
			"A finished download is included within 20 s. With --json, the output also has each hour.",
		Args: cobra.NoArgs,
	}
	stateDirectory, asJSON := addStateDirectoryFlag(command, originStateDirectory), addJSONFlag(command)
	request := report.Request{RefreshesTrackers: true}
	request.Period = report.DefaultPeriod
	command.Flags().Var((*config.Duration)(&request.Period), "since",
		"cover this `DURATION` up to now, from the start of its first hour")
	command.Flags().StringVar(&request.Package, "package", "",
		"also count the online machines that store each version of the package `NAME`")
	command.RunE = func(*cobra.Command, []string) error {
		if request.Period <= 0 {
			return fmt.Errorf("--since: expected a positive duration, actual %v", request.Period)
		}
		if command.Flags().Changed("package") && request.Package == "" {
			return errors.New("--package: expected a name, actual an empty value")
		}
		result, err := control.Call[report.Report](command.Context(), *stateDirectory, monitoring.ReportMethod,
			request, nil)
		if err != nil {
			return err
		}
		printWarnings(command, result.Warnings)
		if *asJSON {
			return printJSON(command, result)
		}
		return printTables(command, func(table io.Writer) {
			writeReport(table, result)
			writeVersions(table, request.Package, result)
		})
	}
	return command
}

// printTables aligns the tab-separated columns that write produces, and escapes the text of other machines.
func printTables(command *cobra.Command, write func(table io.Writer)) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	write(table)
	table.Flush()
	_, err := fmt.Fprint(command.OutOrStdout(), escapeUnprintable(text.String(), "\n"))
	return err
}

func formatByteCount(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }

func writeReport(table io.Writer, result report.Report) {
	fmt.Fprintf(table, "Swarm %s since %s\n\n", result.Swarm, result.Since.Local().Format("2006-01-02 15:04"))
	health := string(result.Health)
	if result.Health != monitoring.OK {
		health += ` (run "pkgswarm doctor")`
	}
	fmt.Fprintf(table, "Health\t%s\n", health)
	fmt.Fprintf(table, "Online machines\t%d (at most %d)\n", result.OnlinePeerCount,
		max(result.OnlinePeerCount, result.MaxOnlinePeerCount))
	fmt.Fprintf(table, "Packages delivered\t%s\n", formatByteCount(result.PackageBytes))
	fmt.Fprintf(table, "Saved with deltas\t%s\n", formatByteCount(result.BytesSavedWithDeltas))
	fmt.Fprintf(table, "From peers\t%s\n", formatByteCount(result.BytesFromPeers))
	fmt.Fprintf(table, "From servers\t%s\n", formatByteCount(result.BytesFromServers))
	bytesByURL := result.ServerBytesByURL
	for _, serverURL := range slices.SortedFunc(maps.Keys(bytesByURL), func(left, right string) int {
		return cmp.Or(cmp.Compare(bytesByURL[right], bytesByURL[left]), strings.Compare(left, right))
	}) {
		fmt.Fprintf(table, "  %s\t%s\n", serverURL, formatByteCount(bytesByURL[serverURL]))
	}
	if result.Offload != nil {
		fmt.Fprintf(table, "Offload\t%.1f%%\n", 100**result.Offload)
	}
	if waits := result.WaitSeconds; waits.SampleCount > 0 {
		fmt.Fprintf(table, "Wait for packages\tmedian %s s, p99 %s s (%s)\n", humanize.FtoaWithDigits(waits.Median, 2),
			humanize.FtoaWithDigits(waits.P99, 2), english.Plural(int(waits.SampleCount), "wait", ""))
	}
	if uploads := result.DailyUploadBytes; uploads.SampleCount > 0 {
		fmt.Fprintf(table, "Daily upload per machine\tmedian %s, p99 %s\n",
			formatByteCount(int64(uploads.Median)), formatByteCount(int64(uploads.P99)))
	}
	if result.ExcludedBytes > 0 {
		fmt.Fprintf(table, "Excluded as implausible\t%s\n", formatByteCount(result.ExcludedBytes))
	}
}

func writeVersions(table io.Writer, packageName string, result report.Report) {
	if len(result.Versions) > 0 {
		fmt.Fprintf(table, "\nVERSION OF %s\tSTATE\tONLINE MACHINES THAT STORE IT\n", packageName)
	}
	for _, version := range result.Versions {
		state := map[bool]string{true: "live", false: "retired"}[version.IsLive]
		if version.IsWithdrawn {
			state = "withdrawn"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\n", version.Version, state, version.HolderCount)
	}
}

func newMirrorsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "mirrors", Short: "Ask each mirror whether it answers, and show how far it lags", Args: cobra.NoArgs,
	}
	stateDirectory, asJSON := addStateDirectoryFlag(command, originStateDirectory), addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		mirrors, err := control.Call[[]report.Mirror](command.Context(), *stateDirectory, report.MirrorsMethod,
			control.Empty{}, nil)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, mirrors)
		}
		return printTables(command, func(table io.Writer) {
			if len(mirrors) == 0 {
				fmt.Fprintln(table, "The roster has no mirror; add one with 'pkgswarm roster add-mirror'.")
				return
			}
			fmt.Fprintln(table, "MIRROR\tGENERATION\tSTATE")
			for _, mirror := range mirrors {
				generation := "-"
				if mirror.Generation > 0 {
					generation = fmt.Sprint(mirror.Generation)
				}
				fmt.Fprintf(table, "%s\t%s\t%s\n", escapeUnprintable(mirror.URL, ""), generation,
					escapeUnprintable(describeMirror(mirror), ""))
			}
		})
	}
	return command
}

func describeMirror(mirror report.Mirror) string {
	switch {
	case !mirror.Reachable:
		return "unreachable: " + mirror.Error
	case mirror.Error != "":
		return mirror.Error
	case mirror.MissingPublishCount > 0:
		return fmt.Sprintf("lags by %s and %v", english.Plural(mirror.MissingPublishCount, "publish", "publishes"),
			time.Duration(mirror.LagSeconds)*time.Second)
	}
	return "current"
}
