package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/origin"
)

func newPublishCommand() *cobra.Command {
	var request origin.PublishRequest
	command := &cobra.Command{
		Use:   "publish ARCHIVE_DIRECTORY",
		Short: "Publish a directory as the next generation",
		Long: "Publish a Debian archive, or a plain tree, as the next generation. Exit code 0 means that the\n" +
			"generation is durable. An unchanged directory gives the current generation, so a retry is safe.",
		Args: cobra.ExactArgs(1),
	}
	stateDirectory, asJSON := addStateDirectoryFlag(command, originStateDirectory), addJSONFlag(command)
	command.Flags().BoolVar(&request.DryRun, "dry-run", false,
		"check the archive and count the changes, but publish nothing")
	command.Flags().BoolVar(&request.Verify, "verify", false,
		"first read every file in the origin's store, and replace the corrupt ones")
	command.MarkFlagsMutuallyExclusive("dry-run", "verify")
	command.Flags().BoolVar(&request.ExplainsDeltas, "explain-deltas", false,
		"say why each of the newest packages has no delta")
	command.Flags().StringVar(&request.Keyring, "keyring", "",
		"refuse a suite that apt would reject with this OpenPGP keyring `FILE`")
	command.Flags().StringArrayVar(&request.AllowOlderDate, "allow-older-date", nil,
		"accept a Date of `SUITE` that is older than the published one, as after a wrong clock; repeatable")
	command.Flags().StringArrayVar(&request.AllowExpired, "allow-expired", nil,
		"accept `SUITE` although its Valid-Until has passed; repeatable")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if arguments[0] == "" {
			return errors.New("ARCHIVE_DIRECTORY is empty")
		}
		request.ArchiveDirectory, err = filepath.Abs(arguments[0])
		if err != nil {
			return err
		}
		if command.Flags().Changed("keyring") {
			request.KeyringContent, err = os.ReadFile(request.Keyring)
			if err != nil {
				return fmt.Errorf("read keyring: %w", err)
			}
		}
		result, err := callWithProgress[origin.PublishResult](command, *stateDirectory, origin.PublishMethod, request)
		if err != nil {
			return err
		}
		printWarnings(command, result.Warnings)
		if *asJSON {
			return printJSON(command, result)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(),
			formatPublishResult(result)+formatCopies(result.Status)+formatDeltaExplanations(result))
		return err
	}
	return command
}

func formatPublishResult(result origin.PublishResult) string {
	changes := fmt.Sprintf("%d files, %d new or changed, %d removed; %s added in %d pieces, %d pieces retired",
		result.FileCount, result.ChangedFileCount, result.RemovedFileCount, humanize.Bytes(uint64(result.AddedBytes)),
		result.AddedPieceCount, result.RetiredPieceCount)
	switch {
	case result.Unchanged:
		return fmt.Sprintf("The archive is unchanged: generation %d is current.", result.Generation)
	case result.DryRun:
		return fmt.Sprintf("Dry run against generation %d: %s.", result.Generation, changes)
	}
	return fmt.Sprintf("Published generation %d: %s.", result.Generation, changes) + formatPublishedDeltas(result)
}

func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		command.PrintErrln("warning:", escapeUnprintable(warning, ""))
	}
}

func newGenerationsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "generations", Short: "List recent generations and how many peers are on each", Args: cobra.NoArgs,
	}
	stateDirectory, asJSON := addStateDirectoryFlag(command, originStateDirectory), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		list, err := control.Call[origin.GenerationList](command.Context(), *stateDirectory, origin.GenerationsMethod,
			control.Empty{}, nil)
		if err != nil {
			return err
		}
		printWarnings(command, list.Warnings)
		if *asJSON {
			return printJSON(command, list)
		}
		table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "GENERATION\tPEERS\tPUBLISHED (UTC)\tFILES\tCHANGED\tREMOVED\tADDED")
		for _, usage := range list.Generations {
			published, changes := "-", "-\t-\t-\t-"
			if !usage.Time.IsZero() {
				published = usage.Time.UTC().Format(time.DateTime)
			}
			if usage.FileCount > 0 {
				changes = fmt.Sprintf("%d\t%d\t%d\t%s", usage.FileCount, usage.ChangedFileCount, usage.RemovedFileCount,
					humanize.Bytes(uint64(usage.AddedBytes)))
			}
			fmt.Fprintf(table, "%d\t%d\t%s\t%s\n", usage.Generation.Generation, usage.PeerCount, published, changes)
		}
		return table.Flush()
	}
	return command
}
