package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/tracker"
)

func newTrackerCommand() *cobra.Command {
	var trackerConfig tracker.Config
	command := &cobra.Command{
		Use: "tracker", Short: "Run a tracker, which introduces peers to each other and votes on publishes",
	}
	flags := command.Flags()
	flags.StringVar(&trackerConfig.SwarmPath, "swarm", "", "the swarm's public swarm.toml `FILE`")
	flags.StringVar(&trackerConfig.KeyPath, "key", "", "the tracker's private key `FILE`")
	flags.StringVar(&trackerConfig.Listen, "listen", "",
		"`HOST:PORT` for peers, other trackers and the origin, or \"systemd\" for socket activation")
	flags.UintVar(&trackerConfig.MaxConnections, "max-connections", tracker.DefaultMaxConnections,
		"`COUNT` of connections above which new ones are refused")
	flags.UintVar(&trackerConfig.MaxConnectionsPerAddress, "max-connections-per-address",
		tracker.DefaultMaxConnectionsPerAddress,
		"the same `COUNT` for one IPv4 address or IPv6 /64")
	configureDaemon(command, &trackerConfig.StateDirectory, func(ctx context.Context, logger *slog.Logger) error {
		trackerConfig.Logger = logger
		service.LimitTrackerHeapGrowth()
		return tracker.Run(ctx, trackerConfig)
	})
	requireFlags(command, "swarm", "key", "listen")
	return command
}
