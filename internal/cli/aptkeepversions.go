package cli

import (
	"bufio"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptconfig"
)

// newAptKeepVersionsCommand returns a hidden command that reads the output of print-withdrawals from standard input.
func newAptKeepVersionsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "keep-versions ROOT", Short: "Pin the packages whose upgrade needs a withdrawn file",
		Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			isWithdrawn, lines := map[string]bool{}, bufio.NewScanner(command.InOrStdin())
			for lines.Scan() {
				contentHash, _, _ := strings.Cut(lines.Text(), " ")
				isWithdrawn[contentHash] = contentHash != ""
			}
			if err := lines.Err(); err != nil {
				return err
			}
			keptPackages, err := aptconfig.System{Root: arguments[0]}.KeepVersions(command.Context(),
				func(contentHash string) bool { return isWithdrawn[contentHash] })
			if err != nil {
				return fmt.Errorf("keep the packages whose upgrade needs a withdrawn file: %w", err)
			}
			for _, kept := range keptPackages {
				fmt.Fprintf(command.ErrOrStderr(),
					"pkgswarm: %s stays at %s, because its upgrade needs a withdrawn file\n",
					kept.Name, kept.InstalledVersion)
			}
			return nil
		},
	}
}
