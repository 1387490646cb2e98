package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/bench"
)

func newBufferbloatCommand() *cobra.Command {
	options := bench.NewBufferbloatOptions()
	var seed uint64
	var requesterCount int
	command := &cobra.Command{
		Use: "bufferbloat", Short: "Ping time and a competing upload on a 5 Mbit/s uplink with a 500 ms buffer",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if requesterCount < 1 {
				return fmt.Errorf("--requesters is %d, expected at least 1", requesterCount)
			}
			report, err := bench.RunBufferbloat(command.Context(), seed, requesterCount, options)
			if err != nil {
				return err
			}
			if fmt.Fprint(command.OutOrStdout(), report.FormatTable()); !report.HasPassed() {
				return errors.New("criteria not met")
			}
			return nil
		},
	}
	addBinaryFlag(command, &options.Binary)
	flags := command.Flags()
	flags.Uint64Var(&seed, "seed", 1, "seed of the archive")
	flags.IntVar(&requesterCount, "requesters", 4, "number of machines that download from the measured one")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "`DIR` in which to keep the daemons' logs")
	flags.StringArrayVar(&options.Environment, "environment", nil, "`NAME=VALUE` for the environment of every daemon")
	flags.StringVar(&options.CongestionControl, "congestion-control", options.CongestionControl,
		"TCP `ALGORITHM` of all hosts")
	flags.DurationVar(&options.RoundTrips.Min, "min-round-trip", options.RoundTrips.Min,
		"shortest added round-trip time")
	flags.DurationVar(&options.RoundTrips.Max, "max-round-trip", options.RoundTrips.Max,
		"longest added round-trip time")
	return command
}
