package cli

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/origin"
	"pkgswarm/internal/origin/mirrormetadata"
)

func newInitCommand() *cobra.Command {
	var config origin.InitConfig
	var mirrorRates, replicas []string
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a swarm: its keys and its public swarm.toml",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.MirrorRates, err = parseMirrorRates(mirrorRates)
			if err != nil {
				return err
			}
			config.ReplicaURLs = map[string]string{}
			for _, replica := range replicas {
				address, proxyURL, _ := strings.Cut(replica, "=")
				config.Replicas, config.ReplicaURLs[address] = append(config.Replicas, address), proxyURL
			}
			if _, err := origin.Init(config); err != nil {
				return err
			}
			output, directory := command.OutOrStdout(), config.StateDirectory
			fmt.Fprintf(output, "Created swarm %q.\n", config.Name)
			fmt.Fprintf(output, "%s is public: give it to every tracker and peer.\n",
				filepath.Join(directory, origin.SwarmFileName))
			for trackerIndex, address := range config.Trackers {
				fmt.Fprintf(output, "%s is the key of tracker %s.\n",
					origin.FormatTrackerKeyPath(directory, trackerIndex), address)
			}
			for replicaIndex, address := range config.Replicas {
				fmt.Fprintf(output, "%s is the key of replica %s.\n",
					origin.FormatReplicaKeyPath(directory, replicaIndex), address)
			}
			fmt.Fprintf(output, "%s signs generations: keep it here and back it up.\n",
				filepath.Join(directory, origin.SigningKeyFileName))
			fmt.Fprintf(output, "%s replaces a lost or stolen signing key: move it offline now.\n",
				filepath.Join(directory, origin.RootKeyFileName))
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.StateDirectory, stateDirectoryFlag, "", "the origin's state `DIR`, which is created")
	flags.StringVar(&config.Name, "name", "", "permanent `NAME` of the swarm")
	flags.StringVar(&config.OriginURL, "origin", "", "`URL` at which peers reach the origin")
	flags.StringArrayVar(&config.Trackers, "tracker", nil, "`HOST:PORT` of a voting tracker; give 1, 3 or 5")
	flags.StringArrayVar(&replicas, "replica", nil,
		"`HOST:PORT` of a replica, or HOST:PORT=URL with the https URL of a proxy in front of it; give 0, 2 or 4")
	flags.StringArrayVar(&config.Mirrors, "mirror", nil, "`URL` of a static copy of the archive; repeatable")
	flags.StringArrayVar(&mirrorRates, "mirror-rate", nil,
		"`URL=RATE` limits what all peers together take from that mirror to speed up downloads; repeatable")
	requireFlags(command, stateDirectoryFlag, "name", "origin", "tracker")
	return command
}

func newOriginCommand() *cobra.Command {
	var settings origin.Config
	command := &cobra.Command{
		Use: "origin", Short: "Run the daemon that publishes generations and supplies their first copy",
	}
	command.Flags().StringVar(&settings.Listen, "listen", "", "`HOST:PORT` of the HTTP server")
	command.Flags().StringVar(&settings.ArchiveDirectory, "archive-directory", "",
		"absolute path of the `DIR` that mirrors copy; it gets each roster change (default: the last publish's)")
	addOriginFlags(command, &settings)
	configureDaemon(command, &settings.StateDirectory, func(ctx context.Context, logger *slog.Logger) error {
		if err := prepareOrigin(command, &settings, logger); err != nil {
			return err
		}
		return origin.Run(ctx, settings)
	})
	requireFlags(command, "listen")
	return command
}

// addOriginFlags adds the flags that origin and serve share.
func addOriginFlags(command *cobra.Command, settings *origin.Config) {
	settings.ScrubInterval = origin.DefaultScrubInterval
	command.Flags().Uint64Var(&settings.RetainedGenerations, "retained-generations", origin.DefaultRetainedGenerations,
		"keep a retired file for `N` generations")
	command.Flags().IntVar(&settings.MaxTransfers, "max-transfers", origin.DefaultMaxTransfers,
		"answer 503 above `N` concurrent HTTP transfers")
	command.Flags().Var((*config.Networks)(&settings.TrustedProxies), "trusted-proxy",
		"`NETWORK` of a reverse proxy whose X-Forwarded-For header names the client, besides loopback; repeatable")
	command.Flags().Var((*config.Duration)(&settings.ScrubInterval), "scrub-interval",
		"`DURATION` between background verifications of every stored file")
	command.Flags().BoolVar(&settings.DiscardMissedWithdrawals, "discard-missed-withdrawals", false,
		"at the first start after rotate-key, take no roster change of the previous key, and need no majority")
	command.Flags().BoolVar(&settings.DiscardMissedGenerations, "discard-missed-generations", false,
		"at the first start after rotate-key, do not wait for the replicas, whose later generations then end")
	addDeltaFlags(command, settings)
}

// prepareOrigin checks and completes settings, and tunes the process for an origin.
func prepareOrigin(command *cobra.Command, settings *origin.Config, logger *slog.Logger) error {
	if err := checkOriginSettings(*settings); err != nil {
		return err
	}
	if !command.Flags().Changed(deltaThreadsFlag) {
		settings.DeltaThreadCount = deltaworker.LimitThreadCount(runtime.GOMAXPROCS(0), deltaworker.GenerationMemory)
	}
	if settings.ArchiveDirectory != "" {
		settings.ArchiveDirectory = filepath.Clean(settings.ArchiveDirectory)
	}
	settings.Logger = logger
	service.LimitHeapGrowth(service.OriginHeapGrowth)
	return nil
}

func newArchiveWriterCommand() *cobra.Command {
	return &cobra.Command{
		Use: mirrormetadata.WriterCommandName, Short: "Write an archive's metadata for the parent process",
		Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return mirrormetadata.ServeWrites(command.Context()) },
	}
}

func checkOriginSettings(settings origin.Config) error {
	const reason = "expected a positive value"
	switch {
	case settings.ArchiveDirectory != "" && !filepath.IsAbs(settings.ArchiveDirectory):
		return config.ValueError{
			Key: "archive-directory", Value: settings.ArchiveDirectory, Reason: "expected an absolute path",
		}
	case settings.RetainedGenerations < 1:
		return config.ValueError{Key: "retained-generations", Value: settings.RetainedGenerations, Reason: reason}
	case settings.MaxTransfers < 1:
		return config.ValueError{Key: "max-transfers", Value: settings.MaxTransfers, Reason: reason}
	case settings.ScrubInterval <= 0:
		return config.ValueError{Key: "scrub-interval", Value: settings.ScrubInterval, Reason: reason}
	case settings.DeltaThreadCount < 0:
		return config.ValueError{Key: deltaThreadsFlag, Value: settings.DeltaThreadCount, Reason: "expected 0 or more"}
	}
	return nil
}

func newRotateKeyCommand() *cobra.Command {
	var config origin.RotateConfig
	command := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace the signing key, using the root key",
		Long: "Replace the signing key, keeping the swarm and its piece numbers. The origin must be stopped.\n" +
			"The state directory needs only swarm.toml, so this also rebuilds a destroyed origin.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.OnWarning = func(err error) { command.PrintErrln("warning:", err) }
			state, err := origin.RotateKey(command.Context(), config)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote a new signing key with certificate %d. Check this roster, "+
				"then start the origin, which revokes the previous key.\n", state.Certificate.Serial)
			return printRoster(command, state.Roster.Roster)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.StateDirectory, stateDirectoryFlag, originStateDirectory, "the origin's state `DIR`")
	flags.StringVar(&config.RootKeyPath, "root-key", "", "the root key `FILE` that init wrote")
	flags.StringVar(&config.OriginURL, "origin", "", "new `URL` of the origin")
	flags.BoolVar(&config.Offline, "offline", false,
		"start from the state directory's roster; with --stolen, recover from a theft:\n"+
			"take only withdrawals from later rosters, and keep only the retired paths that this origin published")
	flags.BoolVar(&config.Stolen, "stolen", false,
		"continue above every generation and piece number that the previous key can sign; publish afterwards")
	flags.BoolVar(&config.AcceptRoster, "accept-roster", false,
		"with --stolen, keep the changes of servers, rollout and withdrawals that were not made at this origin")
	requireFlags(command, "root-key")
	return command
}
