package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/pins"
)

// newAptKeepVersionsCommand returns a hidden command that reads the output of print-withdrawals from standard input.
// After its failure, the hook deletes the pins.
func newAptKeepVersionsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keep-versions ROOT", Short: "Pin the packages whose upgrade needs a withdrawn file",
		Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			quotedReasons, err := readQuotedReasons(command.InOrStdin())
			if err != nil {
				return err
			}
			keptPackages, err := pins.KeepVersions(command.Context(), aptconfig.System{Root: arguments[0]},
				func(contentHash string) bool { return quotedReasons[contentHash] != "" })
			if err != nil {
				return fmt.Errorf("no package is pinned, so an upgrade that needs a withdrawn file will fail: %w", err)
			}
			for _, kept := range keptPackages {
				fmt.Fprintf(command.ErrOrStderr(), "pkgswarm: %s stays at %s, because its upgrade needs %s\n",
					kept.Name, cmp.Or(kept.InstalledVersion, "(none)"),
					describeWithdrawnFile(quotedReasons[kept.CandidateHash]))
			}
			return nil
		},
	}
}

// newAptCheckPinsCommand returns a hidden command for the hook before dpkg, with the same standard input.
// COMMAND_LINE and TARGET_RELEASE have the encoding of the hook protocol.
func newAptCheckPinsCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "check-pins ROOT COMMAND_LINE TARGET_RELEASE CHANGE...",
		Short:  "Fail if the pins have made apt change another package",
		Hidden: true, Args: cobra.MinimumNArgs(4),
		RunE: func(command *cobra.Command, arguments []string) error {
			quotedReasons, err := readQuotedReasons(command.InOrStdin())
			commandLine, commandLineError := url.PathUnescape(arguments[1])
			targetRelease, releaseError := url.PathUnescape(arguments[2])
			if err = cmp.Or(err, commandLineError, releaseError); err != nil {
				return err
			}
			transaction := pins.Transaction{
				Arguments: strings.Fields(commandLine), TargetRelease: targetRelease, Changes: arguments[3:],
			}
			effect, withdrawnHash, err := pins.FindSideEffect(command.Context(), aptconfig.System{Root: arguments[0]},
				transaction, func(contentHash string) bool { return quotedReasons[contentHash] != "" })
			if err != nil || effect == "" {
				return err
			}
			if withdrawnHash == "" {
				return fmt.Errorf("apt would %s because of the pins of withdrawn upgrades; run 'apt update'", effect)
			}
			return fmt.Errorf("apt would %s, because the request needs %s",
				effect, describeWithdrawnFile(quotedReasons[withdrawnHash]))
		},
	}
}

// readQuotedReasons maps each hash in the output of print-withdrawals to its quoted reason.
func readQuotedReasons(input io.Reader) (map[string]string, error) {
	quotedReasons, lines := map[string]string{}, bufio.NewScanner(input)
	for lines.Scan() {
		contentHash, quotedReason, _ := strings.Cut(lines.Text(), " ")
		quotedReasons[contentHash] = quotedReason
	}
	return quotedReasons, lines.Err()
}

func describeWithdrawnFile(quotedReason string) string {
	if len(quotedReason) > len(`""`) {
		return "a withdrawn file: " + quotedReason
	}
	return "a withdrawn file"
}
