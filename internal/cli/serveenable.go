package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin"
)

const (
	serveUnitName     = "pkgswarm-serve.service"
	serveSettingsPath = "/etc/pkgswarm/serve.toml.d/10-enable.toml"
	// firstCheckTimeout limits the wait for the first verdict on the upstream. The service continues after it.
	firstCheckTimeout      = 45 * time.Second
	firstCheckPollInterval = 200 * time.Millisecond
)

func newServeEnableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Run serve as the package's service, now and after each boot",
		Long: "Write the flags to " + serveSettingsPath + ", replacing the earlier ones,\n" +
			"start " + serveUnitName + ", and print the command with which machines join.",
		Args: cobra.NoArgs,
	}
	settings := addServeFlags(command)
	command.Flags().Lookup("listen").Usage += " (default: that of serve.toml, :9980)"
	command.RunE = func(*cobra.Command, []string) (err error) {
		if !canStartUnit(serveUnitName) {
			return fmt.Errorf("systemd does not run or lacks %s: install the package, or run 'pkgswarm serve'",
				serveUnitName)
		}
		settings.origin.StateDirectory = originStateDirectory
		// The flag's value is this field, so the absolute path is saved.
		if settings.upstream.KeyringPath, err = filepath.Abs(settings.upstream.KeyringPath); err != nil {
			return err
		}
		err = errors.Join(settings.checkValues(), checkOriginSettings(settings.origin),
			checkListenAddresses(command.Flags()))
		if err != nil {
			return err
		}
		if err := saveChangedFlags(command.Flags(), serveSettingsPath); err != nil {
			return err
		}
		if err := startUnit(command.Context(), serveUnitName); err != nil {
			return err
		}
		if err := waitForFirstCheck(command.Context()); err != nil {
			return err
		}
		return printJoinCommand(command)
	}
	return command
}

// saveChangedFlags writes the flags of the command line as a configuration file.
func saveChangedFlags(flags *pflag.FlagSet, path string) error {
	values := map[string]any{}
	flags.Visit(func(flag *pflag.Flag) {
		values[flag.Name] = flag.Value.String()
		if sliceValue, isSlice := flag.Value.(pflag.SliceValue); isSlice {
			values[flag.Name] = sliceValue.GetSlice()
		}
	})
	content, err := toml.Marshal(values)
	if err != nil {
		return err
	}
	if err := durable.MkdirAllPublic(filepath.Dir(path)); err != nil {
		return err
	}
	const comment = "# \"pkgswarm serve enable\" replaces this file.\n"
	return durable.WriteFile(path, append([]byte(comment), content...), 0o644)
}

// waitForFirstCheck returns the errors of the service's first attempts, which reveal a wrong URL, suite or keyring.
func waitForFirstCheck(ctx context.Context) error {
	for deadline := time.Now().Add(firstCheckTimeout); time.Now().Before(deadline); {
		status, err := control.Call[origin.Status](ctx, originStateDirectory, control.StatusMethod,
			control.Empty{}, nil)
		switch {
		case err != nil:
			return err
		case status.Upstream == nil:
			return fmt.Errorf("another origin uses %s", originStateDirectory)
		case len(status.Upstream.Errors) > 0:
			return fmt.Errorf("%s\nThe service keeps retrying. Repeat this command if a flag is wrong",
				strings.Join(status.Upstream.Errors, "\n"))
		case status.Upstream.UncheckedSuiteCount == 0 || !notify.WaitForDelay(ctx, firstCheckPollInterval):
			return ctx.Err()
		}
	}
	return nil
}

func printJoinCommand(command *cobra.Command) error {
	swarm, err := index.LoadSwarm(filepath.Join(originStateDirectory, origin.SwarmFileName))
	if err != nil {
		return err
	}
	result, err := control.Call[origin.RosterResult](command.Context(), originStateDirectory, origin.RosterMethod,
		origin.RosterChange{}, nil)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "%s follows the upstream; 'pkgswarm doctor --state-directory %s' shows its progress.\n",
		serveUnitName, originStateDirectory)
	rootKeyPath := filepath.Join(originStateDirectory, origin.RootKeyFileName)
	if _, err := os.Stat(rootKeyPath); err == nil {
		fmt.Fprintf(output, "%s replaces a lost or stolen signing key: move it offline.\n", rootKeyPath)
	}
	_, err = fmt.Fprintf(output, "On each machine, run as root:\n\n    %s\n",
		formatJoinCommand(result.Roster.OriginURL, swarm.RootKey))
	return err
}
