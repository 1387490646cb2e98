package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/testbed"
)

// addBinaryFlag adds --binary to a command whose RunE is set. Without the flag,
// the command first builds pkgswarm from the working directory's module.
func addBinaryFlag(command *cobra.Command, binary *string) {
	addCustomBinaryFlag(command, binary, testbed.BuildBinary)
}

func addCustomBinaryFlag(
	command *cobra.Command, binary *string, buildBinary func(context.Context, string, ...string) (string, error),
) {
	command.Flags().StringVar(binary, "binary", "", "pkgswarm `FILE` to measure (default: build the current module)")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *binary == "" {
			directory, err := os.MkdirTemp("", "pkgswarm-build-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			*binary, err = buildBinary(command.Context(), directory)
			if err != nil {
				return err
			}
		}
		return run(command, arguments)
	}
}
