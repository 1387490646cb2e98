package cli

import (
	"context"
	"errors"
	"io"
	"log/slog"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/config"
	"pkgswarm/internal/service"
)

// configureDaemon makes command run a daemon. It adds --state-directory,
// --config and the logging flags. Every flag of command, including those added
// later, is also a key of the configuration file. The daemon counts as ready and
// healthy while it answers the status method on its control socket.
func configureDaemon(command *cobra.Command, stateDirectory *string, run func(context.Context, *slog.Logger) error) {
	var configPath string
	var logLevel slog.Level
	logFormat := "text"
	flags := command.Flags()
	flags.StringVar(stateDirectory, stateDirectoryFlag, "", "`DIR` that holds the daemon's data and control socket")
	flags.StringVar(&configPath, config.FileFlag, "", "TOML `FILE` whose keys are flag names; FILE.d/*.toml and then flags override it")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	flags.Var(config.NewEnum(&logFormat, "text", "json"), "log-format", "format of the log on standard error")
	requireFlags(command, stateDirectoryFlag)

	command.Args = cobra.NoArgs
	// Cobra checks required flags after PreRunE, so the file can supply them.
	command.PreRunE = func(*cobra.Command, []string) error {
		if configPath == "" {
			return nil
		}
		return config.ApplyFile(flags, configPath)
	}
	command.RunE = func(*cobra.Command, []string) error {
		logger := newLogger(command.ErrOrStderr(), logFormat, logLevel)
		slog.SetDefault(logger)
		err := runDaemon(command.Context(), *stateDirectory, logger, run)
		if cause := context.Cause(command.Context()); cause != nil && (errors.Is(err, context.Canceled) || errors.Is(err, cause)) {
			return nil
		}
		return err
	}
}

func runDaemon(ctx context.Context, stateDirectory string, logger *slog.Logger, run func(context.Context, *slog.Logger) error) error {
	ctx, cancel := context.WithCancel(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer cancel()
		return run(ctx, logger)
	})
	group.Go(func() error {
		return service.NotifySystemd(ctx, logger, func(ctx context.Context) error {
			_, err := fetchStatus(ctx, stateDirectory)
			return err
		})
	})
	return group.Wait()
}

func newLogger(output io.Writer, format string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
