package cli

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/index"
)

// Defaults of the Debian package.
const (
	defaultGatewayAddress = "127.0.0.1:9977"
	defaultSwarmPath      = "/etc/pkgswarm/swarm.toml"
)

func newAptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apt",
		Short: "Switch apt's sources to or from the peer",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newAptEnableCommand(), newAptDisableCommand())
	return command
}

func newAptEnableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Make the distribution's apt sources use the peer",
		Long: `Make the distribution's apt sources try the peer's gateway first, and their
current mirror second. A source belongs to the distribution if its URI is the
swarm's origin or one of its mirrors, or is given with --archive-url. Other
sources do not change. Running the command again is safe.`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	resolveSystem := addAptRootFlag(command)
	swarmPath := flags.String("swarm", defaultSwarmPath, "swarm `FILE` that lists the distribution's servers")
	archiveURLs := flags.StringArray("archive-url", nil, "switch the sources with this `URL` instead of those in --swarm; repeatable")
	gatewayAddress := flags.String("gateway", defaultGatewayAddress, "`HOST:PORT` of the peer's gateway")
	command.RunE = func(*cobra.Command, []string) error {
		if len(*archiveURLs) == 0 {
			swarm, err := index.LoadSwarm(*swarmPath)
			if err != nil {
				return err
			}
			*archiveURLs = slices.Concat(swarm.Roster.Mirrors, []string{swarm.Roster.OriginURL})
		}
		system, err := resolveSystem()
		if err != nil {
			return err
		}
		paths, err := system.Enable(*gatewayAddress, *archiveURLs)
		if err != nil {
			return err
		}
		for _, path := range paths {
			fmt.Fprintf(command.OutOrStdout(), "%s uses the gateway at %s\n", path, *gatewayAddress)
		}
		return nil
	}
	return command
}

func newAptDisableCommand() *cobra.Command {
	command := &cobra.Command{Use: "disable", Short: "Restore the apt sources that 'apt enable' switched", Args: cobra.NoArgs}
	resolveSystem := addAptRootFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		system, err := resolveSystem()
		if err != nil {
			return err
		}
		paths, err := system.Disable()
		if err != nil {
			return err
		}
		for _, path := range paths {
			fmt.Fprintf(command.OutOrStdout(), "restored %s\n", path)
		}
		fmt.Fprintln(command.OutOrStdout(), "apt does not use pkgswarm")
		return nil
	}
	return command
}

// addAptRootFlag adds --apt-root, and returns a function that resolves its value.
func addAptRootFlag(command *cobra.Command) func() (aptconfig.System, error) {
	root := command.Flags().String("apt-root", "/", "`DIR` that is apt's Dir setting")
	return func() (aptconfig.System, error) {
		absoluteRoot, err := filepath.Abs(*root)
		return aptconfig.System{Root: absoluteRoot}, err
	}
}
