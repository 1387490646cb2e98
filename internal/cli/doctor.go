package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/cli/doctor"
	"pkgswarm/internal/daemon/control"
)

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check a peer and apt's setup, an origin and its swarm, or a tracker",
		Long: "Check this machine's peers, and name the fix of each problem. The exit code is 1 if a check fails.\n" +
			"With the origin's state directory, check the trackers, replicas, mirrors and peers.\n" +
			"With a tracker's, check its votes and links.",
		Args: cobra.NoArgs,
	}
	stateDirectory := addPeerDirectoryFlags(command)
	resolveSystem := addAptRootFlag(command)
	asJSON := addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		system, err := resolveSystem()
		if err != nil {
			return err
		}
		var findings []doctor.Finding
		if selectsDaemon(command) {
			system.ArchiveName = command.Flag(nameFlag).Value.String()
			findings = checkDaemon(command.Context(), *stateDirectory, system)
		} else {
			findings = checkMachine(command.Context(), system)
		}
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
		checkWidth := 13
		for _, finding := range findings {
			checkWidth = max(checkWidth, len(finding.Check))
		}
		for _, finding := range findings {
			printLine := func(severity, check, text string) {
				line := fmt.Sprintf("%-8s %-*s %s", severity, checkWidth, check, text)
				fmt.Fprintln(command.OutOrStdout(), escapeUnprintable(line, ""))
			}
			printLine(string(finding.Severity), finding.Check, finding.Message)
			if finding.Fix != "" {
				printLine("", "", "fix: "+finding.Fix)
			}
		}
		return err
	}
	return command
}

// checkMachine checks the packaged daemon, unless the machine has only named archives, and then each of those.
func checkMachine(ctx context.Context, system aptconfig.System) (findings []doctor.Finding) {
	names, stateDirectory := listNamedArchives(system.Root), selectDoctorDirectory()
	if _, err := os.Stat(defaultSwarmPath); err == nil || len(names) == 0 || stateDirectory != peerStateDirectory {
		findings = checkDaemon(ctx, stateDirectory, system)
	}
	for _, name := range names {
		system.ArchiveName = string(name)
		for _, finding := range checkDaemon(ctx, name.locateStateDirectory(), system) {
			finding.Check = string(name) + ": " + finding.Check
			findings = append(findings, finding)
		}
	}
	return findings
}

// checkDaemon checks a peer against the archive of apt that has stateDirectory, or else the one that system selects.
func checkDaemon(ctx context.Context, stateDirectory string, system aptconfig.System) []doctor.Finding {
	if system.ArchiveName == "" {
		configuration, _ := system.ReadConfiguration(ctx) // The checks report a failure.
		absoluteDirectory, _ := filepath.Abs(stateDirectory)
		for _, archive := range configuration.ListArchives() {
			if archive.StateDirectory == absoluteDirectory {
				system.ArchiveName = archive.Name
			}
		}
	}
	var swarmPath string
	if name := archiveName(system.ArchiveName); stateDirectory == name.locateStateDirectory() {
		swarmPath = name.locateSwarmFile()
	}
	return doctor.RunChecks(ctx, stateDirectory, swarmPath, system)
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
