package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/daemon/service"
)

// configureDaemon makes command run a daemon. It adds --state-directory,
// --config, and the logging and monitoring flags. Every flag of command, even one added
// later, is also a key of the configuration file. The daemon counts as ready and
// healthy while it answers the status method on its control socket.
func configureDaemon(command *cobra.Command, stateDirectory *string, run func(context.Context, *slog.Logger) error) {
	var configPath, metricsAddress string
	var withProfiles bool
	var logLevel slog.Level
	logFormat := "text"
	flags := command.Flags()
	flags.StringVar(stateDirectory, stateDirectoryFlag, "", "`DIR` that holds the daemon's data and control socket")
	flags.StringVar(&configPath, config.FileFlag, "",
		"TOML `FILE` whose keys are flag names; FILE.d/*.toml and then flags override it")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	flags.Var(config.NewEnum(&logFormat, "text", "json"), "log-format", "format of the log on standard error")
	flags.StringVar(&metricsAddress, "metrics-listen", "",
		"`HOST:PORT` for the status page, /-/metrics and /-/healthz, without authentication")
	flags.BoolVar(&withProfiles, "pprof", false, "serve Go profiles under /debug/pprof/ on --metrics-listen")
	requireFlags(command, stateDirectoryFlag)

	command.Args = cobra.NoArgs
	// The file can supply the required flags.
	command.PreRunE = func(*cobra.Command, []string) error {
		if configPath != "" {
			if err := config.ApplyFile(flags, configPath); err != nil {
				return configurationError{err}
			}
		}
		if err := command.ValidateRequiredFlags(); err != nil {
			return configurationError{err}
		}
		return nil
	}
	runDaemon := func() error {
		if withProfiles && metricsAddress == "" {
			return config.ValueError{Key: "pprof", Value: withProfiles, Reason: "requires metrics-listen"}
		}
		if err := checkListenAddresses(flags); err != nil {
			return err
		}
		if !withProfiles {
			// The heap profile never frees the record of a sampled stack and size, so it grows with uptime.
			runtime.MemProfileRate = 0
		}
		logger := newLogger(command.ErrOrStderr(), logFormat, logLevel)
		slog.SetDefault(logger)

		ctx, cancel := context.WithCancel(command.Context())
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error {
			defer cancel()
			return run(ctx, logger)
		})
		group.Go(func() error {
			return service.NotifySystemd(ctx, logger, func(ctx context.Context) error {
				_, err := monitoring.FetchStatus(ctx, *stateDirectory)
				return err
			})
		})
		if metricsAddress != "" {
			group.Go(func() error { return monitoring.Serve(ctx, metricsAddress, *stateDirectory, withProfiles) })
		}
		if err := group.Wait(); !isInterruption(command.Context(), err) {
			return err
		}
		return nil
	}
	command.RunE = func(*cobra.Command, []string) error {
		err := runDaemon()
		if invalid, isInvalid := errors.AsType[config.ValueError](err); isInvalid {
			if path, isFound := config.FindSource(flags, invalid.Key); isFound {
				return configurationError{fmt.Errorf("%s: %w", path, invalid)}
			}
			return configurationError{err}
		}
		return err
	}
}

func checkListenAddresses(flags *pflag.FlagSet) error {
	for _, key := range []string{"listen", "http-listen", "metrics-listen"} {
		address, _ := flags.GetString(key) // Not every daemon has each flag.
		if address == "" || address == "systemd" {
			continue
		}
		_, port, err := net.SplitHostPort(address)
		if err == nil {
			_, err = net.LookupPort("tcp", port)
		}
		if err != nil {
			return config.ValueError{Key: key, Value: address, Reason: "expected HOST:PORT"}
		}
	}
	return nil
}

func newLogger(output io.Writer, format string, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
