package cli

import (
	"os"
	"os/exec"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"

	"pkgswarm/internal/cli/demo"
	"pkgswarm/internal/daemon/control"
)

func newDemoCommand() *cobra.Command {
	configuration := demo.Config{ArchiveSize: 40_000_000}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a whole swarm on loopback and upgrade its machines",
		Long: `Generate an archive, start an origin, two replicas, three trackers, a mirror and the peers,
publish several generations, and upgrade each peer's private apt root. It needs no privileges,
uses only 127.0.0.1, and removes its data from $TMPDIR when it ends.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			configuration.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			configuration.Output = command.OutOrStdout()
			configuration.ShowProgress = func(action func(control.ProgressFunc) error) error {
				if !isTerminal(configuration.Output) {
					return action(func(control.Progress) {})
				}
				bars := &progressBars{container: mpb.New(mpb.WithOutput(configuration.Output))}
				defer bars.close()
				return action(bars.showProgress)
			}
			return demo.Run(command.Context(), configuration)
		},
	}
	_, aptError := exec.LookPath("apt-get")
	flags := command.Flags()
	flags.IntVar(&configuration.PeerCount, "peers", 20, "number of peers")
	flags.IntVar(&configuration.PackageCount, "packages", 200, "number of packages in the archive")
	flags.Var(&configuration.ArchiveSize, "archive-size", "total size of the packages")
	flags.IntVar(&configuration.GenerationCount, "generations", 4, "number of generations to publish")
	flags.Uint64Var(&configuration.Seed, "seed", 1, "seed of the archive and of the installed sets")
	flags.BoolVar(&configuration.UseApt, "apt", aptError == nil,
		`upgrade with apt and dpkg, if installed, instead of "pkgswarm get"`)
	flags.BoolVar(&configuration.KeepRunning, "keep-running", false, "leave the swarm running until Ctrl-C")
	return command
}
