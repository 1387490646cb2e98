package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/cli/doctor"
	"pkgswarm/internal/daemon/control"
)

// packagedSwarmPath is the swarm file of the Debian package's peer.
const packagedSwarmPath = "/etc/pkgswarm/swarm.toml"

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check a peer and apt's setup, an origin and its swarm, or a tracker",
		Long: "Check this machine's peer, and name the fix of each problem. The exit code is 1 if a check fails.\n" +
			"With the origin's state directory, check the trackers, replicas, mirrors and peers.\n" +
			"With a tracker's, check its votes and links.",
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
			*stateDirectory = selectDoctorDirectory()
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

// selectDoctorDirectory prefers a packaged server, even a stopped one, to a peer that does not run.
func selectDoctorDirectory() string {
	running := selectStateDirectory(peerStateDirectory, originStateDirectory, trackerStateDirectory)
	if control.IsListening(running) {
		return running
	}
	for _, directory := range []string{originStateDirectory, trackerStateDirectory} {
		if _, err := os.ReadDir(directory); errors.Is(err, fs.ErrPermission) || doctor.DetectRole(directory) != "peer" {
			return directory
		}
	}
	return peerStateDirectory
}
