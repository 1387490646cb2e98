package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"pkgswarm/internal/cli/plainhashes"
)

func newListPlainHashesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list-plain-hashes SUITE_DIRECTORY",
		Short: "List the hashes of a suite's uncompressed packages, before its Release is signed",
		Long: "Write Plain-Hashes beside each Packages index of ARCHIVE/dists/SUITE, and add them to Release.\n" +
			"Once Release is signed, apt can install a package from a delta without compressing it first.\n" +
			"Run this as the user that signs the archive, and not as the origin's.",
		Args: cobra.ExactArgs(1),
	}
	var options plainhashes.Options
	command.Flags().StringVar(&options.CacheDirectory, "cache-directory", "",
		"private `DIRECTORY` for the hashes of earlier runs (default: ~/.cache/pkgswarm)")
	threadCount := command.Flags().Uint("threads", 0, "decompress `N` packages at once (default: one for each core)")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options.SuiteDirectory, options.ThreadCount = arguments[0], int(*threadCount)
		if options.ThreadCount <= 0 {
			options.ThreadCount = runtime.GOMAXPROCS(0)
		}
		if options.CacheDirectory == "" {
			directory, err := os.UserCacheDir()
			if err != nil {
				return fmt.Errorf("%w; pass --cache-directory", err)
			}
			options.CacheDirectory = filepath.Join(directory, "pkgswarm")
		}
		summary, err := plainhashes.WriteLists(command.Context(), options)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, summary)
		}
		nextStep := "Add them to Release, and sign it."
		if summary.HasRelease {
			nextStep = "Release has them, and needs a new signature."
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %s with %s; %d omitted, %d read. %s\n",
			english.Plural(len(summary.ListPaths), "list", ""), english.Plural(summary.ListedCount, "package", ""),
			summary.OmittedCount, summary.ComputedCount, nextStep)
		return err
	}
	return command
}
