package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/faults"
)

func newRollingUpgradeCommand() *cobra.Command {
	options := faults.Options{EnforcesLimits: true}
	var seed uint64
	var peerCount int
	command := &cobra.Command{
		Use: "rolling-upgrade RELEASED_BINARY",
		Short: "Replace an earlier release's daemons during publishes and upgrades, " +
			"and check the promises (needs root)",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Directory, err = os.MkdirTemp("", "rolling-upgrade-")
			if err != nil {
				return err
			}
			result, err := faults.RunRollingUpgrade(command.Context(), seed, peerCount, arguments[0], options)
			if err != nil {
				return fmt.Errorf("see %s: %w", options.Directory, err)
			}
			fmt.Fprintf(command.OutOrStdout(),
				"seed %d passed: %d upgrades during the replacement, %d checked events\n",
				seed, result.UpgradeCount, result.EventCount)
			return os.RemoveAll(options.Directory)
		},
	}
	addBinaryFlag(command, &options.Binary)
	flags := command.Flags()
	flags.Uint64Var(&seed, "seed", 1, "`SEED` of the workload and of the restart times")
	flags.IntVar(&peerCount, "peers", 30, "`COUNT` of peers")
	flags.Int64Var(&options.ArchiveSize, "archive-size", 10_000_000, "`BYTES` in one generation of the archive")
	return command
}
