package cli

import (
	"bufio"
	"cmp"
	"fmt"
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
			quotedReasons, lines := map[string]string{}, bufio.NewScanner(command.InOrStdin())
			for lines.Scan() {
				contentHash, quotedReason, _ := strings.Cut(lines.Text(), " ")
				quotedReasons[contentHash] = quotedReason
			}
			if err := lines.Err(); err != nil {
				return err
			}
			keptPackages, err := pins.KeepVersions(command.Context(), aptconfig.System{Root: arguments[0]},
				func(contentHash string) bool { return quotedReasons[contentHash] != "" })
			if err != nil {
				return fmt.Errorf("no package is pinned, so an upgrade that needs a withdrawn file will fail: %w", err)
			}
			for _, kept := range keptPackages {
				cause := "its upgrade needs a withdrawn file"
				if quotedReason := quotedReasons[kept.CandidateHash]; len(quotedReason) > len(`""`) {
					cause += ": " + quotedReason
				}
				fmt.Fprintf(command.ErrOrStderr(), "pkgswarm: %s stays at %s, because %s\n",
					kept.Name, cmp.Or(kept.InstalledVersion, "(none)"), cause)
			}
			return nil
		},
	}
}
