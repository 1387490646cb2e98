// Package cli implements the pkgswarm command line, one file per command or
// group of related commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes.
const (
	exitSuccess = 0
	exitFailure = 1
	// exitInvalidConfiguration is EX_CONFIG of sysexits.h. The packaged services do not restart after it.
	exitInvalidConfiguration = 78
	exitInterrupted          = 130
)

// configurationError is an error in a daemon's configuration file.
type configurationError struct{ error }

// version is set by packaging/build through the linker.
var version = "development"

// NewRootCommand returns the pkgswarm command with all subcommands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "pkgswarm",
		Short:   "Distribute a Debian archive peer to peer, for unmodified apt",
		Version: version,
	}
	addCommandGroup(root, "Peer commands:",
		newJoinCommand(),
		newLeaveCommand(),
		newPeerCommand(),
		newStatusCommand(),
		newGetCommand(),
		newListCommand(),
		newHoldCommand(),
		newUnholdCommand(),
		newVerifyCommand(),
		newCleanCommand(),
		newImportCommand(),
		newAptCommand(),
		newDoctorCommand(),
	)
	addCommandGroup(root, "Archive commands:",
		newServeCommand(),
		newInitCommand(),
		newOriginCommand(),
		newPublishCommand(),
		newPrepareDeltasCommand(),
		newListPlainHashesCommand(),
		newGenerationsCommand(),
		newReportCommand(),
		newMirrorsCommand(),
		newRosterCommand(),
		newWithdrawCommand(),
		newRotateKeyCommand(),
	)

	addCommandGroup(root, "Tracker commands:", newTrackerCommand())

	addCommandGroup(root, "Demonstration:", newDemoCommand())
	root.AddCommand(NewDeltaWorkerCommand(), newArchiveWriterCommand(), newDecodeTextCommand())
	return root
}

// Execute runs root with the process's arguments and returns the exit code.
// The first SIGINT or SIGTERM cancels the command's context; a second one ends the process.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root.SilenceErrors = true
	root.SilenceUsage = true
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if isInterruption(ctx, err) {
		root.PrintErrf("%s: interrupted\n", command.CommandPath())
		return exitInterrupted
	}
	root.PrintErrf("%s: %s\n", command.CommandPath(), escapeUnprintable(err.Error(), "\n\t"))
	if errors.As(err, &configurationError{}) {
		return exitInvalidConfiguration
	}
	return exitFailure
}

// isInterruption reports whether err results from the cancellation of ctx.
func isInterruption(ctx context.Context, err error) bool {
	return ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx)))
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
