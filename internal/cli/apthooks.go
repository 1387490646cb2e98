package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/hold"
	"pkgswarm/internal/aptmethod/withdrawal"
	"pkgswarm/internal/format/aptprotocol"
)

// newAptHookCommands returns the hidden commands of apt's scripts. Each reads apt's configuration from standard input.
func newAptHookCommands() (commands []*cobra.Command) {
	addCommand := func(name, summary string, run func(*cobra.Command, child.Message) error) {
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
	addCommand("check-lists", "Fail if apt's lists are later than the held generation", checkLists)
	addCommand("remove-later-lists", "Delete the lists that fail check-lists, and fail if there were any",
		removeLaterLists)
	addCommand("copy-overrides", "Renew apt's copy of the peer's hold and withdrawals", copyOverrides)
	addCommand("print-savings", "Print what peers and deltas have saved since the last such line", printSavings)
	addCommand("print-peer-withdrawals", "Print the newest withdrawals for the hook of f16bded", printWithdrawalsAsJSON)
	return commands
}

func printWithdrawals(command *cobra.Command, firstMessage child.Message) error {
	_, err := command.OutOrStdout().Write(withdrawal.FetchWithdrawals(command.Context(), firstMessage).FormatLines())
	return err
}

// printWithdrawalsAsJSON serves the earlier hook, which stays until "apt enable" runs with the new binary.
func printWithdrawalsAsJSON(command *cobra.Command, firstMessage child.Message) error {
	withdrawals := withdrawal.FetchWithdrawals(command.Context(), firstMessage)
	return json.NewEncoder(command.OutOrStdout()).Encode(aptprotocol.Overrides{Withdrawals: withdrawals})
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
	answer, _ := aptprotocol.FetchOverrides(ctx, configuration.Settings().GatewayAddress,
		aptprotocol.LoadOverrides(configuration).GatewayKey, aptprotocol.NoConfirmation)
	// A peer of f16bded sends neither its hold nor its signed states.
	if len(answer.SignedStates) > 0 && !answer.IsOnHold {
		return nil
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

// copyOverrides accepts no other swarm than the one that "apt enable" has recorded, because any local process can
// listen on the port of a stopped peer.
func copyOverrides(command *cobra.Command, firstMessage child.Message) error {
	const peerTimeoutDivisor = 4
	configuration := firstMessage.ParseConfiguration()
	previous := aptprotocol.ReadOverrides(configuration.LocateScripts())
	overrides := aptprotocol.CopyOverrides(command.Context(), configuration.Settings(),
		configuration.PeerTimeout()/peerTimeoutDivisor)
	if overrides.SwarmName == "" || previous.SwarmName != "" && !previous.IsSameSwarm(overrides) {
		return errors.New("no peer of the recorded swarm has answered")
	}
	return overrides.Save(configuration.LocateScripts())
}
