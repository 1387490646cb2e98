package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/testing/longevity"
	"pkgswarm/internal/testing/workload"
)

func newLongevityCommands() []*cobra.Command {
	return []*cobra.Command{
		newSoakCommand("soak", "Run many peers through many generations, and check their history",
			longevity.SoakConfig{
				GenerationCount: 2000, PeerCount: 50, PiecesPerGeneration: 1000, RoundLength: 5, CheckHistory: true,
			}),
		newSoakCommand("aging", "Compare the costs of an old swarm with those of a young one",
			longevity.SoakConfig{
				GenerationCount: 15_000, PeerCount: 3, PiecesPerGeneration: 8000, RoundLength: 25, EnterNextEpoch: true,
			}),
		newArchiveSizeCommand(),
		newPublishTimeCommand(),
		newExportSwitchCommand(),
		newLargeFileCommand(),
		newCommandsCommand(),
	}
}

// newLongevityCommand returns a command that runs measure in a temporary directory and prints its result.
func newLongevityCommand(
	name, summary string, measure func(context.Context, longevity.Config) (any, error),
) *cobra.Command {
	common := longevity.Config{Logger: slog.Default()}
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	command.Flags().Uint64Var(&common.Seed, "seed", 1, "`SEED` of the workload")
	command.RunE = func(*cobra.Command, []string) (err error) {
		common.Directory, err = os.MkdirTemp("", "pkgswarm-"+name+"-")
		if err != nil {
			return err
		}
		result, err := measure(command.Context(), common)
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		if err := errors.Join(err, encoder.Encode(result)); err != nil {
			return fmt.Errorf("%w\nstate and logs are kept in %s", err, common.Directory)
		}
		return os.RemoveAll(common.Directory)
	}
	addBinaryFlag(command, &common.Binary)
	return command
}

func newSoakCommand(name, summary string, soak longevity.SoakConfig) *cobra.Command {
	var plotPath string
	command := newLongevityCommand(name, summary, func(ctx context.Context, common longevity.Config) (any, error) {
		report, err := longevity.RunSoak(ctx, common, soak)
		if plotPath != "" && len(report.Samples) > 0 {
			svg, plotErr := report.RenderSVG()
			err = errors.Join(err, plotErr, os.WriteFile(plotPath, svg, 0o644))
		}
		return report, err
	})
	flags := command.Flags()
	flags.IntVar(&soak.GenerationCount, "generations", soak.GenerationCount, "`COUNT` of publishes")
	flags.IntVar(&soak.PeerCount, "peers", soak.PeerCount, "`COUNT` of peers")
	flags.IntVar(&soak.PiecesPerGeneration, "pieces", soak.PiecesPerGeneration,
		"`COUNT` of piece numbers that each publish issues for sparse files")
	flags.StringVar(&plotPath, "plot", "", "SVG `FILE` for a plot of each role's resources")
	return command
}

func newArchiveSizeCommand() *cobra.Command {
	size := longevity.ArchiveSizeConfig{TotalSize: 90e9}
	command := newLongevityCommand("archive-size",
		"Measure what the index of a large archive of sparse files costs a peer",
		func(ctx context.Context, common longevity.Config) (any, error) {
			return longevity.MeasureArchiveSize(ctx, common, size)
		})
	addArchiveSizeFlags(command, &size)
	return command
}

func newPublishTimeCommand() *cobra.Command {
	size, replicaCount := longevity.ArchiveSizeConfig{TotalSize: 90e9}, 2
	baseline := longevity.PublishSubject{Name: "baseline"}
	command := newLongevityCommand("publish-time",
		"Compare each publish of a large archive with a copy of its new files",
		func(ctx context.Context, common longevity.Config) (any, error) {
			subjects := []longevity.PublishSubject{
				{Name: "candidate", Binary: common.Binary, ReplicaCount: replicaCount},
			}
			if baseline.Binary != "" {
				subjects = append(subjects, baseline)
			}
			return longevity.MeasurePublishTime(ctx, common, size, subjects)
		})
	command.Flags().StringVar(&baseline.Binary, "baseline", "", "another pkgswarm `FILE`, which publishes alternately")
	command.Flags().IntVar(&baseline.ReplicaCount, "baseline-replicas", 0, "`COUNT` of the baseline's replicas")
	command.Flags().IntVar(&replicaCount, "replicas", replicaCount, "`COUNT` of replicas in the roster")
	addArchiveSizeFlags(command, &size)
	return command
}

func newExportSwitchCommand() *cobra.Command {
	size := longevity.ArchiveSizeConfig{TotalSize: 2e9}
	command := newLongevityCommand("export-switch", "Measure what each publish costs an exporting peer",
		func(ctx context.Context, common longevity.Config) (any, error) {
			return longevity.MeasureExportSwitch(ctx, common, size)
		})
	addArchiveSizeFlags(command, &size)
	return command
}

func newCommandsCommand() *cobra.Command {
	size, replicaCount := longevity.ArchiveSizeConfig{TotalSize: 2e9}, 1
	command := newLongevityCommand("commands", "Time each command, and the synchronization of exporting mirrors",
		func(ctx context.Context, common longevity.Config) (any, error) {
			return longevity.MeasureCommands(ctx, common, size, replicaCount)
		})
	addArchiveSizeFlags(command, &size)
	command.Flags().IntVar(&replicaCount, "replicas", replicaCount, "`COUNT` of exporting mirrors")
	return command
}

func addArchiveSizeFlags(command *cobra.Command, size *longevity.ArchiveSizeConfig) {
	command.Flags().IntVar(&size.PackageCount, "packages", 60_000, "`COUNT` of packages")
	command.Flags().Var((*config.Size)(&size.TotalSize), "size", "total `SIZE` of the packages")
	command.Flags().IntVar(&size.UpdateCount, "updates", 3, "`COUNT` of publishes that replace 2% of the packages")
}

func newLargeFileCommand() *cobra.Command {
	size, linkRate := config.Size(2.2e9), config.Rate(0)
	command := newLongevityCommand("file-size", "Measure time and memory for one file from each kind of source",
		func(ctx context.Context, common longevity.Config) (any, error) {
			return longevity.MeasureLargeFile(ctx, common, int64(size), workload.Rate(linkRate))
		})
	command.Flags().Var(&size, "size", "`SIZE` of the file")
	command.Flags().Var(&linkRate, "link-rate", "`RATE` of each peer's link; 0 is unlimited")
	return command
}
