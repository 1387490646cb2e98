package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/bench"
)

func newGatewayLoadCommand() *cobra.Command {
	options := bench.NewOptions()
	var load bench.GatewayLoad
	command := &cobra.Command{
		Use: "gateway-load", Short: "The wait for a package while many clients of its gateway request unknown paths",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if load.ClientCount < 1 {
				return fmt.Errorf("--clients is %d, expected at least 1", load.ClientCount)
			}
			report, err := bench.RunGatewayLoad(command.Context(), load, options)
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
	flags.Uint64Var(&load.Seed, "seed", 1, "seed of the archive")
	flags.IntVar(&load.ClientCount, "clients", 2000, "number of connections to the gateway")
	flags.IntVar(&load.UnknownPathCount, "unknown-paths", 5000, "number of requests in each burst, over all clients")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "`DIR` in which to keep the daemons' logs")
	flags.StringArrayVar(&options.Environment, "environment", nil, "`NAME=VALUE` for the environment of every daemon")
	return command
}
