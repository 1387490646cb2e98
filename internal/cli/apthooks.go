package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/hold"
	"pkgswarm/internal/aptmethod/withdrawal"
	"pkgswarm/internal/format/aptprotocol"
)

// peerTimeoutDivisor shortens the timeout of a request that only updates apt's copy of the overrides.
const peerTimeoutDivisor = 4

// hookFunction implements a hidden command. firstMessage has apt's configuration.
type hookFunction func(command *cobra.Command, firstMessage child.Message) error

// newAptHookCommands returns the hidden commands of apt's scripts. Each reads apt's configuration from standard input.
func newAptHookCommands() (commands []*cobra.Command) {
	addCommand := func(name, summary string, run hookFunction) {
		commands = append(commands, &cobra.Command{
			Use: name, Short: summary, Hidden: true, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error {
				firstMessage, err := child.ReadHookConfiguration(command.InOrStdin())
				if err != nil {
					return err
				}
				return run(command, firstMessage)
			},
		})
	}
	addCommand("print-withdrawals", "Print the newest withdrawals", printWithdrawals)
	addCommand("check-lists", "Fail if apt's lists are later than the held generation", runForEachArchive(checkLists))
	addCommand("remove-later-lists", "Delete the lists that fail check-lists, and fail if there were any",
		runForEachArchive(removeLaterLists))
	addCommand("review-ahead-lists", "Return to the mirror's lists if the swarm cannot deliver the later ones",
		func(command *cobra.Command, firstMessage child.Message) error {
			// The previous update may have ended before its last hook.
			return errors.Join(restoreSavedLists(command, firstMessage),
				runForEachArchive(reviewAheadLists)(command, firstMessage))
		})
	addCommand("restore-saved-lists", "Undo a return to the mirror whose indexes apt has not downloaded",
		restoreSavedLists)
	addCommand("copy-overrides", "Renew apt's copy of the peer's hold and withdrawals",
		runForEachArchive(copyOverrides))
	addCommand("print-savings", "Print what peers and deltas have saved since the last such line", printSavings)
	return append(commands, newAptKeepVersionsCommand(), newAptCheckPinsCommand())
}

// runForEachArchive returns a function that calls run with each archive selected, also after a failure.
func runForEachArchive(run hookFunction) hookFunction {
	return func(command *cobra.Command, firstMessage child.Message) error {
		var errs []error
		for _, selection := range firstMessage.ListArchiveSelections() {
			err := run(command, selection)
			if name := selection.ParseConfiguration().Settings().Name; err != nil && name != "" {
				err = fmt.Errorf("archive %[1]s (--name %[1]s): %[2]w", name, err)
			}
			errs = append(errs, err)
		}
		return errors.Join(errs...)
	}
}

func printWithdrawals(command *cobra.Command, firstMessage child.Message) error {
	_, err := command.OutOrStdout().Write(withdrawal.FetchWithdrawals(command.Context(), firstMessage).FormatLines())
	return err
}

// checkLists trusts a running peer over the record, because a copy in a read-only /etc can outlast its hold.
func checkLists(command *cobra.Command, firstMessage child.Message) error {
	configuration := firstMessage.ParseConfiguration()
	err := hold.Read(configuration).CheckLists(configuration.ListsDirectory())
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), configuration.PeerTimeout())
	defer cancel()
	answer, _ := aptprotocol.NewGateway(configuration).FetchOverrides(ctx, aptprotocol.NoConfirmation)
	// A failed request has no signed state.
	if len(answer.SignedStates) > 0 && !answer.IsOnHold {
		return nil
	}
	return err
}

func reviewAheadLists(command *cobra.Command, firstMessage child.Message) error {
	listPaths, err := aptmethod.ReviewAheadLists(command.Context(), firstMessage)
	for _, listPath := range listPaths {
		fmt.Fprintf(command.ErrOrStderr(), "W: pkgswarm: %s returns to the mirror's earlier version, "+
			"because the swarm cannot deliver the files of the later one\n", filepath.Base(listPath))
	}
	return err
}

func restoreSavedLists(command *cobra.Command, firstMessage child.Message) error {
	listPaths, err := aptconfig.Lists{Directory: firstMessage.ParseConfiguration().ListsDirectory()}.RestoreSuites()
	for _, listPath := range listPaths {
		fmt.Fprintf(command.ErrOrStderr(), "W: pkgswarm: %s keeps its later version, "+
			"because this update has not downloaded the mirror's indexes\n", filepath.Base(listPath))
	}
	return err
}

func removeLaterLists(command *cobra.Command, firstMessage child.Message) error {
	if checkLists(command, firstMessage) == nil {
		return nil
	}
	configuration := firstMessage.ParseConfiguration()
	releaseNames, err := hold.Read(configuration).RemoveLaterLists(configuration.ListsDirectory())
	if err != nil || len(releaseNames) == 0 {
		return err
	}
	return fmt.Errorf("%w; deleted the lists of %s", hold.ErrLaterLists, strings.Join(releaseNames, ", "))
}

// copyOverrides accepts no other swarm and no other gateway key than the recorded ones, because any local process can
// listen on the port of a stopped peer.
func copyOverrides(command *cobra.Command, firstMessage child.Message) error {
	configuration := firstMessage.ParseConfiguration()
	listPath := filepath.Join(configuration.Settings().StateDirectory, aptconfig.WithdrawnListName)
	previous := aptprotocol.ReadOverrides(configuration.LocateCopy())
	if _, err := os.Stat(listPath); err == nil && len(previous.GatewayKey) > 0 {
		return nil // apt reads the peer's own files, and needs only the key of the copy.
	}
	settings := configuration.Settings()
	overrides, err := aptprotocol.NewGateway(configuration).CopyOverrides(command.Context(), settings.StateDirectory,
		configuration.PeerTimeout()/peerTimeoutDivisor)
	if errors.Is(err, aptprotocol.ErrNotThePeer) {
		// The scripts discard standard error.
		fmt.Fprintf(command.OutOrStdout(), "pkgswarm: ignoring the gateway at %s, which lacks the recorded key; "+
			"if it is a new peer, run 'pkgswarm apt enable%s'\n",
			settings.GatewayAddress, archiveName(settings.Name).formatFlag())
		return err
	}
	if overrides.SwarmName == "" || previous.SwarmName != "" && !previous.IsSameSwarm(overrides) {
		return errors.New("no peer of the recorded swarm has answered")
	}
	if len(overrides.GatewayKey) == 0 {
		overrides.GatewayIdentity = previous.GatewayIdentity
	}
	return overrides.Save(configuration.LocateCopy())
}
