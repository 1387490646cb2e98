package cli

import (
	"context"
	"encoding/json"

	"github.com/spf13/cobra"

	"pkgswarm/internal/control"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the state of a running peer, origin or tracker", Args: cobra.NoArgs}
	stateDirectory := addStateDirectoryFlag(command, peerStateDirectory)
	addJSONFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		status, err := fetchStatus(command.Context(), *stateDirectory)
		if err != nil {
			return err
		}
		return printJSON(command, status)
	}
	return command
}

func fetchStatus(ctx context.Context, stateDirectory string) (json.RawMessage, error) {
	return control.Call[json.RawMessage](ctx, stateDirectory, control.StatusMethod, control.Empty{}, nil)
}
