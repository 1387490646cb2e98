package cli

import (
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
)

// newDecodeTextCommand returns the hidden command through which the package's scripts read a configuration file.
func newDecodeTextCommand() *cobra.Command {
	return &cobra.Command{
		Use: "decode-text FILE", Short: "Print a configuration file as UTF-8 with LF line endings", Hidden: true,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			text, err := config.ReadTextFile(arguments[0])
			if err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(text)
			return err
		},
	}
}
