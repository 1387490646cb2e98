package cli

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/origin"
)

const deltaThreadsFlag = "delta-threads"

func addDeltaFlags(command *cobra.Command, settings *origin.Config) {
	settings.PrefetchDeltaWait = origin.DefaultPrefetchDeltaWait
	command.Flags().IntVar(&settings.DeltaThreadCount, deltaThreadsFlag, 0,
		"build deltas with `N` threads; 0 disables deltas (default: one for each core and 8GB of memory)")
	command.Flags().Var((*config.Duration)(&settings.DeltaTimeout), "delta-timeout",
		"longest `DURATION` for which a publish waits for its deltas (default: they follow the publish)")
	command.Flags().Var((*config.Duration)(&settings.PrefetchDeltaWait), "prefetch-delta-wait",
		"longest `DURATION` for which a peer's prefetch waits for a delta that follows its publish")
}

// NewDeltaWorkerCommand returns the hidden command through which a program runs the delta codec in a child process.
func NewDeltaWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: deltaworker.CommandName, Short: "Build or apply one delta for the parent process", Hidden: true,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return deltaworker.Serve(command.Context()) },
	}
}

func newPrepareDeltasCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare-deltas PACKAGE_FILE...",
		Short: "Build the deltas of new packages before their publish",
		Long: "Build the delta of each .deb file from its published predecessor, so that a publish within 7 days\n" +
			"includes it. The origin reads the files, whose names must be NAME_VERSION_ARCHITECTURE.deb.",
		Args: cobra.MinimumNArgs(1),
	}
	stateDirectory, asJSON := addStateDirectoryFlag(command, originStateDirectory), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var request origin.PrepareDeltasRequest
		for _, argument := range arguments {
			path, err := filepath.Abs(argument)
			if err != nil {
				return err
			}
			request.Paths = append(request.Paths, path)
		}
		ctx := command.Context()
		summary, err := control.Call[origin.DeltaSummary](ctx, *stateDirectory, origin.PrepareDeltasMethod, request,
			nil)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, summary)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), formatDeltaSummary(summary))
		return err
	}
	return command
}

func formatDeltaSummary(summary origin.DeltaSummary) string {
	return fmt.Sprintf("Deltas for %s: %s, which saves %s.", english.Plural(summary.DeltaCount, "package", ""),
		humanize.Bytes(uint64(summary.DeltaBytes)), humanize.Bytes(uint64(summary.DeltaSavedBytes)))
}

// formatPublishedDeltas returns lines to append to the result of a publish.
func formatPublishedDeltas(result origin.PublishResult) (lines string) {
	if result.DeltaCount > 0 {
		lines += "\n" + formatDeltaSummary(result.DeltaSummary)
	}
	if result.PendingDeltaCount > 0 {
		lines += fmt.Sprintf("\nThe deltas of %s are pending, and follow as they are built.",
			english.Plural(result.PendingDeltaCount, "package", ""))
	}
	return lines
}

// formatDeltaExplanations returns lines to append to the result of a publish.
func formatDeltaExplanations(result origin.PublishResult) string {
	var lines strings.Builder
	for _, packagePath := range slices.Sorted(maps.Keys(result.PackagesWithoutDelta)) {
		fmt.Fprintf(&lines, "\nNo delta for %s: %s", packagePath, result.PackagesWithoutDelta[packagePath])
	}
	return lines.String()
}
