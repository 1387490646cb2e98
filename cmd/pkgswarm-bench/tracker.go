package main

import (
	"encoding/json"
	"flag"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/trackerload"
)

func newTrackerCommand() *cobra.Command {
	var loadFlags flag.FlagSet
	load := trackerload.NewOptions(&loadFlags)
	load.Logger = slog.Default()
	command := &cobra.Command{
		Use: "tracker", Short: "Measure trackers under the load of many connected peers", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.AddGoFlagSet(&loadFlags)
	flags.StringArrayVar(&load.Cluster.TrackerFlags, "tracker-flag", nil,
		"additional `FLAG` for each tracker; may be repeated")
	command.RunE = func(*cobra.Command, []string) (err error) {
		load.Cluster.Directory, err = os.MkdirTemp("", "pkgswarm-tracker-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(load.Cluster.Directory)
		result, err := load.Run(command.Context())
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
