package cli

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin"
	"pkgswarm/internal/replication"
)

func newAddReplicaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-replica HOST:PORT",
		Short: "Add a replica, or change its key or URL",
		Long: "Add a replica. The command copies the files until a majority of the origin and the new set of\n" +
			"replicas is complete, so the first replica must already run with the key.",
		Args: cobra.ExactArgs(1),
	}
	stateDirectory := addStateDirectoryFlag(command, originStateDirectory)
	keyPath := command.Flags().String("key", "", "the replica's key `FILE`, which is created if it does not exist")
	proxyURL := command.Flags().String("url", "", "https `URL` of a proxy in front of the replica, for downloads")
	requireFlags(command, "key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		_, statErr := os.Stat(*keyPath)
		publicKey, err := loadOrCreateKey(*keyPath)
		if err != nil {
			return err
		}
		startCommand := fmt.Sprintf("'pkgswarm peer --prefetch all --key %s --listen %s'", *keyPath, arguments[0])
		if statErr != nil {
			command.PrintErrf("Created the key. Start the replica with %s.\n", startCommand)
		}
		replica := index.Replica{Address: arguments[0], PublicKey: publicKey, URL: *proxyURL}
		err = changeReplicas(command, *stateDirectory, origin.ReplicaChange{Add: []index.Replica{replica}})
		// The control socket transmits only the text of an error.
		if err != nil && strings.Contains(err.Error(), replication.ErrNoMajority.Error()) {
			return fmt.Errorf("%w; start the replica with %s, and repeat this command", err, startCommand)
		}
		return err
	}
	return command
}

func newRemoveReplicaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-replica HOST:PORT...",
		Short: "Remove replicas, once a majority of the remaining copies is complete",
		Args:  cobra.MinimumNArgs(1),
	}
	stateDirectory := addStateDirectoryFlag(command, originStateDirectory)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return changeReplicas(command, *stateDirectory, origin.ReplicaChange{Remove: arguments})
	}
	return command
}

func changeReplicas(command *cobra.Command, stateDirectory string, change origin.ReplicaChange) error {
	result, err := callWithProgress[origin.RosterResult](command, stateDirectory, origin.ReplicasMethod, change)
	if err != nil {
		return err
	}
	printWarnings(command, result.Warnings)
	return printRoster(command, result.Roster)
}

// formatCopies returns the lines that follow the result of a publish.
func formatCopies(status replication.Status) string {
	// A dry run, and an origin of the previous release, count none.
	if status.CopyCount == 0 {
		return ""
	}
	text := "\nThe files have " + status.FormatCopies() + "."
	for _, replica := range status.Replicas {
		if !replica.IsComplete {
			text += "\n" + escapeUnprintable(replica.String(), "")
		}
	}
	return text
}
