package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/cli/doctor"
)

// packagedSwarmPath is the swarm file of the Debian package's peer.
const packagedSwarmPath = "/etc/pkgswarm/swarm.toml"

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check apt's setup, the peer, trackers, reachability, clock and disk",
		Long: "Check this machine's peer, and name the fix of each problem. The exit code is 1 if a check fails.\n" +
			"With the origin's state directory, check the trackers and count the copies of the files.",
		Args: cobra.NoArgs,
	}
	stateDirectory := addStateDirectoryFlag(command, peerStateDirectory)
	resolveSystem := addAptRootFlag(command)
	asJSON := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		system, err := resolveSystem()
		if err != nil {
			return err
		}
		if !command.Flags().Changed(stateDirectoryFlag) {
			*stateDirectory = selectStateDirectory(peerStateDirectory, originStateDirectory)
		}
		var swarmPath string
		if *stateDirectory == peerStateDirectory {
			swarmPath = packagedSwarmPath
		}
		findings := doctor.RunChecks(command.Context(), *stateDirectory, swarmPath, system)
		if err := command.Context().Err(); err != nil {
			return err
		}
		if slices.ContainsFunc(findings, func(finding doctor.Finding) bool {
			return finding.Severity == doctor.Failure
		}) {
			err = errors.New("at least one check failed")
		}
		if *asJSON {
			return errors.Join(printJSON(command, findings), err)
		}
		for _, finding := range findings {
			fmt.Fprintf(command.OutOrStdout(), "%-8s %-13s %s\n", finding.Severity, finding.Check, finding.Message)
			if finding.Fix != "" {
				fmt.Fprintf(command.OutOrStdout(), "%22s fix: %s\n", "", finding.Fix)
			}
		}
		return err
	}
	return command
}
