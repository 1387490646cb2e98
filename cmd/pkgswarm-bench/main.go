// Command pkgswarm-bench measures pkgswarm. docs/internals/benchmarks.md describes the method.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"pkgswarm/internal/cli"
)

func main() {
	root := &cobra.Command{Use: "pkgswarm-bench", Short: "Measure pkgswarm on seeded workloads"}
	root.AddCommand(newScenarioCommands()...)
	root.AddCommand(newBufferbloatCommand(), newGatewayLoadCommand())
	root.AddCommand(newTrackerCommand(), newOverloadCommand())
	root.AddCommand(newDownloadPairsCommand(), newDeltaCodecCommand())
	root.AddCommand(newFaultsCommand(), newLiesCommand(), newRollingUpgradeCommand())
	root.AddCommand(newLongevityCommands()...)
	root.AddCommand(newSimulateCommand())
	root.AddCommand(newMultiHostCommand())
	root.AddCommand(newPackageStormCommand(), cli.NewDeltaWorkerCommand())
	os.Exit(cli.Execute(root))
}
