package main

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/testing/simulator"
	"pkgswarm/internal/testing/workload"
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{Use: "simulate", Short: "Simulate a storm with the production scheduler and source table", Args: cobra.NoArgs}
	flags := command.Flags()
	seeds := flags.UintSlice("seed", []uint{1}, "seeds of the traces, one run each")
	peerCount := flags.Int("peers", 250, "number of machines")
	packageCount := flags.Int("packages", 5000, "number of packages")
	archiveSize := config.Size(2e9)
	flags.Var(&archiveSize, "archive-size", "total `SIZE` of the packages")
	roundTrips := flags.DurationSlice("round-trip", []time.Duration{2 * time.Millisecond}, "round-trip time between any two hosts, or the `MIN,MAX` of a uniform distribution")
	timeout := flags.Duration("timeout", time.Hour, "simulated time after which an upgrade's wait counts as infinite")
	mirrorCount := flags.Uint("mirrors", 0, "`COUNT` of mirrors that share the reference storm's mirror capacity, or 0 for 10 Mbit/s each")
	isFreshInstall := flags.Bool("fresh-installs", false, "simulate installs on empty peers instead of upgrades")
	hasNATs := flags.Bool("nat", false, "put 80% of the machines behind NATs, as in nat-storm")
	syncDelay := flags.Duration("mirror-sync-delay", 30*time.Second, "time until the mirrors have the new generation")
	isBrief := flags.Bool("brief", false, "print one line per run")
	command.RunE = func(*cobra.Command, []string) error {
		if *peerCount < 1 || *packageCount < 1 {
			return fmt.Errorf("--peers is %d and --packages is %d, expected at least 1", *peerCount, *packageCount)
		}
		for _, seed := range *seeds {
			storm := workload.NewStormConfig(uint64(seed), *peerCount)
			storm.Archive = workload.NewArchiveConfig(uint64(seed), *packageCount, int64(archiveSize))
			storm.Servers.MirrorSyncDelay = *syncDelay
			if servers := &storm.Servers; *mirrorCount > 0 {
				servers.MirrorUplink *= workload.Rate(servers.MirrorCount) / workload.Rate(*mirrorCount)
				servers.MirrorCount = int(*mirrorCount)
			}
			generate := workload.GenerateStorm
			if *isFreshInstall {
				generate = workload.GenerateFreshInstalls
			} else if *hasNATs {
				generate = workload.GenerateNATStorm
			}
			trace := generate(storm)
			result, err := simulator.Run(command.Context(), trace, simulator.Config{
				MinRoundTrip: slices.Min(*roundTrips), MaxRoundTrip: slices.Max(*roundTrips), Timeout: *timeout, Logger: slog.Default(),
			})
			if result == nil {
				return err
			}
			if !*isBrief {
				fmt.Fprint(command.OutOrStdout(), result.FormatDetails(trace))
			}
			fmt.Fprintln(command.OutOrStdout(), result.FormatSummary(trace))
			if err != nil {
				return err
			}
		}
		return nil
	}
	return command
}
