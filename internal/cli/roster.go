package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin"
)

// rosterEditor turns a subcommand's arguments into a change of the current roster.
type rosterEditor func(current index.Roster, arguments []string) (origin.RosterChange, error)

func newRosterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "roster",
		Short: "Show or change the signed list of origin, replicas, trackers and mirrors, and the rollout percentage",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newRosterSubcommand("show", "Print the roster", func(index.Roster, []string) (origin.RosterChange, error) {
			return origin.RosterChange{}, nil
		}),
		newAddMirrorCommand(),
		newRosterSubcommand("set-mirror-rate URL RATE",
			"Limit what all peers together take from a mirror to speed up downloads; 0 removes the limit",
			editMirrorRate),
		newRosterSubcommand("remove-mirror URL", "Remove a mirror",
			func(_ index.Roster, arguments []string) (origin.RosterChange, error) {
				return origin.RosterChange{RemoveMirrors: arguments}, nil
			}),
		newRosterSubcommand("replace-mirror OLD_URL NEW_URL", "Replace a mirror, keeping its rate", editMirrorURL),
		newRosterSubcommand("set-origin URL", "Change the origin's URL",
			func(_ index.Roster, arguments []string) (origin.RosterChange, error) {
				return origin.RosterChange{OriginURL: arguments[0]}, nil
			}),
		newRosterSubcommand("set-rollout PERCENT", "Set the share of peers that use the swarm; at 0 all use mirrors",
			editRollout),
		newRosterSubcommand("set-speed-floor default|strict",
			"Choose how long clients wait for peers; strict shortens waits and takes more from the mirrors",
			editSpeedFloor),
		newRosterSubcommand("remove-tracker HOST:PORT", "Remove a tracker",
			func(_ index.Roster, arguments []string) (origin.RosterChange, error) {
				return origin.RosterChange{RemoveTrackers: arguments}, nil
			}),
		newAddTrackerCommand(),
		newReplaceTrackerCommand(),
		newAddReplicaCommand(),
		newRemoveReplicaCommand(),
	)
	return command
}

// newRosterSubcommand returns a command that takes the arguments named in use, applies edit's change and prints the
// roster.
func newRosterSubcommand(use, short string, edit rosterEditor) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(strings.Count(use, " "))}
	stateDirectory := addStateDirectoryFlag(command, originStateDirectory)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// A replacement copies the rate, vote or region, which the origin may have missed a change of.
		isReplacement := strings.HasPrefix(command.Name(), "replace-")
		current, err := changeRoster(command, *stateDirectory, origin.RosterChange{Refresh: isReplacement})
		if err != nil {
			return err
		}
		if strings.Contains(command.Name(), "mirror") {
			arguments[0] = resolveMirrorURL(current.Roster.Mirrors, arguments[0])
		}
		change, err := edit(current.Roster, arguments)
		if err != nil {
			return err
		}
		result, err := changeRoster(command, *stateDirectory, change)
		if err != nil {
			return err
		}
		return printRoster(command, result.Roster)
	}
	return command
}

// resolveMirrorURL returns the element of mirrors that differs from mirrorURL at most in a final slash,
// or else mirrorURL.
func resolveMirrorURL(mirrors []string, mirrorURL string) string {
	for _, spelling := range []string{mirrorURL, mirrorURL + "/", strings.TrimSuffix(mirrorURL, "/")} {
		if slices.Contains(mirrors, spelling) {
			return spelling
		}
	}
	return mirrorURL
}

func editRollout(_ index.Roster, arguments []string) (origin.RosterChange, error) {
	percent, err := strconv.Atoi(strings.TrimSuffix(arguments[0], "%"))
	if err != nil {
		return origin.RosterChange{}, fmt.Errorf("PERCENT %q is not an integer from 0 to 100", arguments[0])
	}
	return origin.RosterChange{RolloutPercent: &percent}, nil
}

func editSpeedFloor(_ index.Roster, arguments []string) (origin.RosterChange, error) {
	if arguments[0] != "default" && arguments[0] != "strict" {
		return origin.RosterChange{}, fmt.Errorf("the speed floor %q is neither default nor strict", arguments[0])
	}
	return origin.RosterChange{StrictSpeedFloor: new(arguments[0] == "strict")}, nil
}

func newAddMirrorCommand() *cobra.Command {
	var rate config.Rate
	edit := func(_ index.Roster, arguments []string) (origin.RosterChange, error) {
		change := origin.RosterChange{AddMirrors: arguments}
		if rate > 0 {
			change.MirrorRates = map[string]int64{arguments[0]: int64(rate)}
		}
		return change, nil
	}
	command := newRosterSubcommand("add-mirror URL", "Add a mirror", edit)
	command.Flags().Var(&rate, "rate", "limit on what all peers together take from the mirror to speed up downloads")
	return command
}

func editMirrorRate(_ index.Roster, arguments []string) (origin.RosterChange, error) {
	rates, err := parseMirrorRates([]string{arguments[0] + "=" + arguments[1]})
	return origin.RosterChange{MirrorRates: rates}, err
}

// parseMirrorRates parses values of the form URL=RATE.
func parseMirrorRates(values []string) (map[string]int64, error) {
	rates := map[string]int64{}
	for _, value := range values {
		separatorIndex := strings.LastIndex(value, "=")
		if separatorIndex < 0 {
			return nil, fmt.Errorf("mirror rate %q does not have the form URL=RATE", value)
		}
		var rate config.Rate
		if err := rate.Set(value[separatorIndex+1:]); err != nil {
			return nil, fmt.Errorf("RATE %q: %w", value[separatorIndex+1:], err)
		}
		rates[value[:separatorIndex]] = int64(rate)
	}
	return rates, nil
}

func editMirrorURL(current index.Roster, arguments []string) (origin.RosterChange, error) {
	listedURL := resolveMirrorURL(current.Mirrors, arguments[1])
	if listedURL != arguments[0] && slices.Contains(current.Mirrors, listedURL) &&
		slices.Contains(current.Mirrors, arguments[0]) {
		return origin.RosterChange{}, fmt.Errorf(
			"NEW_URL %q is already in the roster; use 'pkgswarm roster remove-mirror' for OLD_URL", arguments[1])
	}
	return origin.RosterChange{
		RemoveMirrors: arguments[:1],
		AddMirrors:    arguments[1:],
		MirrorRates:   map[string]int64{arguments[1]: current.MirrorRates[arguments[0]]},
	}, nil
}

func newAddTrackerCommand() *cobra.Command {
	var tracker index.Tracker
	var keyPath string
	command := newRosterSubcommand("add-tracker HOST:PORT", "Add a tracker",
		func(_ index.Roster, arguments []string) (_ origin.RosterChange, err error) {
			tracker.Address = arguments[0]
			tracker.PublicKey, err = loadOrCreateKey(keyPath)
			return origin.RosterChange{AddTrackers: []index.Tracker{tracker}}, err
		})
	addTrackerKeyFlag(command, &keyPath)
	command.Flags().BoolVar(&tracker.Voting, "voting", false, "let the tracker vote on publishes")
	command.Flags().StringVar(&tracker.Region, "region", "", "`NAME` of the region whose peers prefer the tracker")
	return command
}

func newReplaceTrackerCommand() *cobra.Command {
	var keyPath, region string
	command := newRosterSubcommand("replace-tracker OLD_HOST:PORT NEW_HOST:PORT",
		"Replace a tracker's address, key or region, keeping its vote",
		func(current index.Roster, arguments []string) (origin.RosterChange, error) {
			trackerIndex, err := origin.FindTracker(current, arguments[0])
			if err != nil {
				return origin.RosterChange{}, err
			}
			tracker := current.Trackers[trackerIndex]
			tracker.Address, tracker.Region = arguments[1], cmp.Or(region, tracker.Region)
			tracker.PublicKey, err = loadOrCreateKey(keyPath)
			return origin.RosterChange{RemoveTrackers: arguments[:1], AddTrackers: []index.Tracker{tracker}}, err
		})
	addTrackerKeyFlag(command, &keyPath)
	command.Flags().StringVar(&region, "region", "", "new region `NAME`")
	return command
}

func addTrackerKeyFlag(command *cobra.Command, keyPath *string) {
	command.Flags().StringVar(keyPath, "key", "", "the tracker's key `FILE`, which is created if it does not exist")
	requireFlags(command, "key")
}

func loadOrCreateKey(keyPath string) (index.PublicKey, error) {
	key, err := index.LoadKey(keyPath)
	if errors.Is(err, os.ErrNotExist) {
		key = index.GenerateKey()
		err = index.SaveKey(keyPath, key)
	}
	if err != nil {
		return index.PublicKey{}, err
	}
	return index.DerivePublicKey(key), nil
}

func newWithdrawCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "withdraw PATH|SHA256...",
		Short: "Make every node delete and refuse a file",
		Long: "Sign a revocation of a file's content. Every node deletes and refuses it, under any path.\n" +
			"It has no time limit and needs no tracker majority. Static mirrors keep the file until it leaves the " +
			"archive.",
		Args: cobra.MinimumNArgs(1),
	}
	stateDirectory := addStateDirectoryFlag(command, originStateDirectory)
	isExpiry := command.Flags().Bool("expire", false,
		"remove these hashes, whose files are past retention, from the list of withdrawals")
	isUndo := command.Flags().Bool("undo", false, "end the withdrawal of these files, so that nodes serve them again")
	reason := command.Flags().String("reason", "", "one line of `TEXT` that apt shows when it refuses the file")
	command.MarkFlagsMutuallyExclusive("expire", "undo", "reason")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *isExpiry {
			return expireWithdrawals(command, *stateDirectory, arguments)
		}
		change := origin.RosterChange{Withdraw: arguments, Reason: strings.TrimSpace(*reason)}
		if *isUndo {
			change = origin.RosterChange{UndoWithdrawals: arguments}
		}
		result, err := changeRoster(command, *stateDirectory, change)
		verb := "Withdrew"
		if *isUndo {
			verb = "Restored"
		}
		for _, contentHash := range slices.Concat(result.Restored, result.Withdrawn) {
			line := fmt.Sprintln(verb, contentHash, escapeUnprintable(result.Paths[contentHash], ""))
			fmt.Fprintln(command.OutOrStdout(), strings.TrimSpace(line))
		}
		if result.MirrorError != "" {
			return errors.New(result.MirrorError)
		}
		return err
	}
	return command
}

func expireWithdrawals(command *cobra.Command, stateDirectory string, arguments []string) (err error) {
	hashes := make([]index.Hash, len(arguments))
	for argumentIndex, argument := range arguments {
		hashes[argumentIndex], err = index.ParseHash(argument)
		if err != nil {
			return err
		}
	}
	result, err := changeRoster(command, stateDirectory, origin.RosterChange{ExpireWithdrawals: hashes})
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "The roster lists %d of at most %d withdrawals\n",
			len(result.Roster.Withdrawn), index.MaxWithdrawnCount)
	}
	return err
}

func changeRoster(
	command *cobra.Command, stateDirectory string, change origin.RosterChange,
) (origin.RosterResult, error) {
	result, err := control.Call[origin.RosterResult](command.Context(), stateDirectory,
		origin.RosterMethod, change, nil)
	if result.Unconfirmed {
		result.Warnings = append(result.Warnings, "no tracker majority confirmed the roster; "+
			"if the origin has missed a newer one, the two are merged")
	}
	printWarnings(command, result.Warnings)
	return result, err
}

// printRoster writes roster in the form that it has in swarm.toml.
func printRoster(command *cobra.Command, roster index.Roster) error {
	return toml.NewEncoder(command.OutOrStdout()).Encode(roster)
}
