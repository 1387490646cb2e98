package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/peer/importer"
	"pkgswarm/internal/peer/listing"
	"pkgswarm/internal/peer/verification"
)

// peerCall describes a command that makes one call to the peer and prints the response.
type peerCall[Response any] struct {
	method string
	// buildRequest is nil for a method without a request.
	buildRequest   func(arguments []string) (any, error)
	formatResponse func(Response) string
}

func (c peerCall[Response]) configureCommand(command *cobra.Command) *cobra.Command {
	stateDirectory, printsJSON := addPeerDirectoryFlags(command), addJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) (err error) {
		var request any = control.Empty{}
		if c.buildRequest != nil {
			if request, err = c.buildRequest(arguments); err != nil {
				return err
			}
		}
		response, err := callWithProgress[Response](command, *stateDirectory, c.method, request)
		if err != nil {
			return err
		}
		if *printsJSON {
			return printJSON(command, response)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), c.formatResponse(response))
		return err
	}
	return command
}

func formatFileTotals(fileCount int, totalSize int64) string {
	return fmt.Sprintf("%s (%s)", english.Plural(fileCount, "file", ""), humanize.Bytes(uint64(totalSize)))
}

func newGetCommand() *cobra.Command {
	return peerCall[peer.FileTotals]{
		method:       peer.GetMethod,
		buildRequest: func(paths []string) (any, error) { return peer.GetRequest{Paths: paths}, nil },
		formatResponse: func(totals peer.FileTotals) string {
			return "Complete: " + formatFileTotals(totals.FileCount, totals.TotalSize) + "."
		},
	}.configureCommand(&cobra.Command{
		Use: "get PATH...", Short: "Store files of the archive, and wait until all are complete",
		Args: cobra.MinimumNArgs(1),
	})
}

func newHoldCommand() *cobra.Command {
	return newHoldCall(true, "On hold at generation %d.").
		configureCommand(&cobra.Command{
			Use: "hold", Short: "Stay on the current generation, also after a restart", Args: cobra.NoArgs,
		})
}

func newUnholdCommand() *cobra.Command {
	return newHoldCall(false, "Following the swarm from generation %d.").
		configureCommand(&cobra.Command{Use: "unhold", Short: "Follow new generations again", Args: cobra.NoArgs})
}

func newHoldCall(onHold bool, responseFormat string) peerCall[peer.HoldResponse] {
	return peerCall[peer.HoldResponse]{
		method:       peer.HoldMethod,
		buildRequest: func([]string) (any, error) { return peer.HoldRequest{OnHold: onHold}, nil },
		formatResponse: func(response peer.HoldResponse) string {
			return fmt.Sprintf(responseFormat, response.Generation)
		},
	}
}

func newVerifyCommand() *cobra.Command {
	return peerCall[verification.Result]{
		method: peer.VerifyMethod,
		formatResponse: func(response verification.Result) string {
			if response.CorruptCount == 0 {
				return "Verified " + formatFileTotals(response.FileCount, response.TotalSize) + "."
			}
			return fmt.Sprintf("Checked %s. Deleted %d corrupt, and fetched those of the current generation again.",
				formatFileTotals(response.FileCount, response.TotalSize), response.CorruptCount)
		},
	}.configureCommand(&cobra.Command{
		Use: "verify", Short: "Hash every stored file, and replace the corrupt ones", Args: cobra.NoArgs,
	})
}

func newCleanCommand() *cobra.Command {
	var request peer.CleanRequest
	command := peerCall[peer.FileTotals]{
		method:       peer.CleanMethod,
		buildRequest: func([]string) (any, error) { return request, nil },
		formatResponse: func(totals peer.FileTotals) string {
			return "Removed " + formatFileTotals(totals.FileCount, totals.TotalSize) + "."
		},
	}.configureCommand(&cobra.Command{
		Use: "clean", Short: "Delete the stored files that neither the current generation nor apt's lists name",
		Long: "Delete the stored files that neither the current generation nor apt's lists name,\n" +
			"the files that the peer only relayed, and the package deltas that it has used.\n" +
			"Several apts can use one peer, so it keeps the files of every retained generation that it has served.",
		Args: cobra.NoArgs,
	})
	command.Flags().BoolVar(&request.IncludesEarlierLists, "all", false,
		"also delete the files that only lists before the newest served ones name")
	return command
}

func newImportCommand() *cobra.Command {
	return peerCall[importer.Result]{
		method: peer.ImportMethod,
		buildRequest: func(arguments []string) (any, error) {
			directory, err := filepath.Abs(arguments[0])
			return peer.ImportRequest{Directory: directory}, err
		},
		formatResponse: func(response importer.Result) string {
			return fmt.Sprintf("Imported %s. Skipped %d already stored, %d not in the archive and %d unreadable.",
				formatFileTotals(response.FileCount, response.TotalSize), response.StoredCount, response.UnmatchedCount,
				response.UnreadableCount)
		},
	}.configureCommand(&cobra.Command{
		Use: "import DIRECTORY", Short: "Copy matching files from apt's cache or a mirror into the store",
		Args: cobra.ExactArgs(1),
	})
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the files of the current generation", Args: cobra.NoArgs}
	stateDirectory, printsJSON := addPeerDirectoryFlags(command), addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		printList := printFileTable
		if *printsJSON {
			printList = printFileArray
		}
		if err := printList(command.Context(), *stateDirectory, output); err != nil {
			return err
		}
		return output.Flush()
	}
	return command
}

func printFileTable(ctx context.Context, stateDirectory string, output *bufio.Writer) error {
	const rowFormat = "%-8s %8s  %s\n"
	fmt.Fprintf(output, rowFormat, "STATE", "SIZE", "PATH")
	return control.CallStream(ctx, stateDirectory, peer.ListMethod, control.Empty{}, func(file listing.File) error {
		state := "-"
		if file.Complete {
			state = "complete"
		}
		escapedPath := escapeUnprintable(file.Path, "")
		_, err := fmt.Fprintf(output, rowFormat, state, humanize.Bytes(uint64(file.Size)), escapedPath)
		return err
	})
}

// printFileArray streams a JSON array with one element on each line.
func printFileArray(ctx context.Context, stateDirectory string, output *bufio.Writer) error {
	fmt.Fprint(output, "[")
	separator := ""
	err := control.CallStream(ctx, stateDirectory, peer.ListMethod, control.Empty{}, func(file json.RawMessage) error {
		_, err := fmt.Fprintf(output, "%s\n  %s", separator, file)
		separator = ","
		return err
	})
	if err == nil {
		fmt.Fprintln(output, "\n]")
	}
	return err
}
