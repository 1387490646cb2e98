package main

import (
	"encoding/json"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/testing/trackerload"
)

func newTrackerCommand() *cobra.Command {
	load := trackerload.Config{Fault: trackerload.FaultNone, Logger: slog.Default()}
	command := &cobra.Command{
		Use: "tracker", Short: "Measure trackers under the load of many connected peers", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.IntVar(&load.Cluster.TrackerCount, "trackers", 1, "`COUNT` of trackers")
	flags.IntVar(&load.TrackerCoreCount, "tracker-cores", 8,
		"`COUNT` of cores to which each tracker is pinned, or 0 for no pinning")
	flags.IntVar(&load.PeerCount, "peers", 100_000, "`COUNT` of connected peers; each needs a file descriptor")
	flags.IntVar(&load.AnnounceCount, "announces", 50_000, "`COUNT` of upgrades, each with one announce")
	flags.DurationVar(&load.Window, "window", 10*time.Second, "`DURATION` within which the upgrades start")
	flags.Var(config.NewEnum(&load.Fault, trackerload.FaultNone, trackerload.FaultKill, trackerload.FaultPause),
		"fault",
		"what happens to one tracker after a third of the window")
	flags.StringArrayVar(&load.Cluster.TrackerFlags, "tracker-flag", nil,
		"additional `FLAG` for each tracker; may be repeated")
	flags.Uint64Var(&load.Seed, "seed", 1, "`SEED` of the workload")
	command.RunE = func(*cobra.Command, []string) (err error) {
		load.Cluster.Directory, err = os.MkdirTemp("", "pkgswarm-tracker-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(load.Cluster.Directory)
		result, err := trackerload.Run(command.Context(), load)
		if err != nil {
			return err
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	addBinaryFlag(command, &load.Cluster.Binary)
	return command
}
