package cli

import (
	"encoding/json"

	"github.com/spf13/cobra"
)

const (
	stateDirectoryFlag = "state-directory"

	// State directories of the Debian package's services.
	peerStateDirectory    = "/var/lib/pkgswarm-peer"
	originStateDirectory  = "/var/lib/pkgswarm-origin"
	trackerStateDirectory = "/var/lib/pkgswarm-tracker"
)

// addStateDirectoryFlag adds --state-directory to a command that calls a daemon.
func addStateDirectoryFlag(command *cobra.Command, defaultDirectory string) *string {
	return command.Flags().String(stateDirectoryFlag, defaultDirectory, "state `DIR` of the running daemon")
}

// addJSONFlag adds --json.
func addJSONFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print JSON")
}

// requireFlags marks the named flags as required. It panics if one is not defined.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
		command.Flags().Lookup(name).Usage += " (required)"
	}
}

// printJSON writes value to the command's standard output as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
