package main

import (
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/serverload"
)

func newOverloadCommand() *cobra.Command {
	var load serverload.Config
	command := &cobra.Command{
		Use: "overload", Short: "Measure an HTTP server after a pause, and at twice its capacity", Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&load.Server, "server", serverload.ServerOrigin, "`ROLE`: origin, replica, serve or gateway")
	flags.IntVar(&load.Core, "core", 0, "`INDEX` of the core to which the server is pinned")
	flags.Int64Var(&load.FileSize, "file-size", 1_000_000, "approximate `BYTES` of the requested package")
	flags.DurationVar(&load.ClientTimeout, "client-timeout", 3*time.Second, "`DURATION` after which a client leaves")
	flags.DurationVar(&load.OverloadDuration, "duration", time.Minute, "`DURATION` of the overload")
	flags.Float64Var(&load.OverloadFactor, "factor", 2, "offered load in the overload, as a `MULTIPLE` of the capacity")
	command.RunE = func(*cobra.Command, []string) (err error) {
		load.Cluster.Directory, err = os.MkdirTemp("", "pkgswarm-overload-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(load.Cluster.Directory)
		result, err := serverload.Run(command.Context(), load)
		if err != nil {
			return err
		}
		return errors.Join(json.NewEncoder(command.OutOrStdout()).Encode(result), result.CheckCriteria())
	}
	addBinaryFlag(command, &load.Cluster.Binary)
	return command
}
