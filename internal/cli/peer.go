package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/peer/rebuild"
)

func newPeerCommand() *cobra.Command {
	const maxStoreSizeFlag = "max-store-size"
	settings := peer.NewDefaultConfig()
	command := &cobra.Command{
		Use:   "peer",
		Short: "Run the daemon that serves the archive to apt and exchanges files with other peers",
	}
	flags := command.Flags()
	flags.StringVar(&settings.SwarmPath, "swarm", "", "the swarm.toml `FILE` that 'pkgswarm init' wrote")
	flags.StringVar(&settings.Listen, "listen", settings.Listen, "`HOST:PORT` for sessions with other peers")
	flags.StringVar(&settings.HTTPListen, "http-listen", settings.HTTPListen,
		"`HOST:PORT` of the gateway for apt, or \"systemd\" for socket activation")
	flags.Var(&settings.HTTPAllow, "http-allow",
		"`NETWORK` whose clients may use the gateway besides loopback ones; repeatable")
	flags.Var(&settings.TrustedProxies, "trusted-proxy",
		"`NETWORK` of a replica's reverse proxy, whose X-Forwarded-For header names the client; repeatable")
	flags.StringVar(&settings.Region, "region", "", "prefer the trackers of the region with this `NAME`")
	flags.StringVar(&settings.Site, "site", "",
		"count the peers that have this `NAME` and the same public address as on the LAN")
	flags.Var(&settings.SiteNetworks, "site-network", "`NETWORK` whose peers count as on the LAN; repeatable")
	flags.StringVar(&settings.SiteCache, "site-cache", "", "`HOST:PORT` of a peer at the site to ask before all others")
	flags.StringSliceVar(&settings.Architectures, "architecture", settings.Architectures,
		"`NAME` of an architecture, or \"source\", to index before apt asks for it; repeatable")
	flags.Var(config.NewEnum(&settings.Sharing, peer.SharingInternet, peer.SharingLAN, peer.SharingOff), "sharing",
		"exchange files with all peers, with those on the LAN, or only download")
	flags.Var(&settings.MaxUploadRate, "max-upload-rate",
		"upload `RATE` limit, such as 500kB/s or 2Mbit/s; 0 is no fixed limit")
	flags.Var(&settings.MaxDownloadRate, "max-download-rate", "download `RATE` limit over all sources; 0 is no limit")
	flags.Var(&settings.MonthlyUploadLimit, "monthly-upload-limit",
		"`SIZE` to upload outside the LAN in each calendar month; 0 is no limit")
	flags.BoolVar(&settings.PauseWhenMetered, "pause-when-metered", settings.PauseWhenMetered,
		"stop uploads and prefetch while NetworkManager reports a metered connection")
	flags.BoolVar(&settings.PauseOnBattery, "pause-on-battery", settings.PauseOnBattery,
		"stop uploads and prefetch on battery power")
	flags.BoolVar(&settings.PortMapping, "port-mapping", settings.PortMapping,
		"ask the router to forward the listening port, with NAT-PMP, PCP or UPnP")
	flags.BoolVar(&settings.MDNS, "mdns", settings.MDNS, "find peers on the LAN with multicast DNS")
	flags.Var(config.NewEnum(&settings.Prefetch, peer.PrefetchOff, peer.PrefetchInstalled, peer.PrefetchAll),
		"prefetch", "the files to fetch before apt asks for them")
	flags.Var(config.NewEnum(&settings.Deltas, rebuild.ModeAuto, rebuild.ModeAlways, rebuild.ModeOff), "deltas",
		"rebuild packages from deltas where that is faster, always, or never")
	flags.StringVar(&settings.DpkgStatusPath, "dpkg-status", settings.DpkgStatusPath,
		"dpkg's status `FILE`, for deltas and --prefetch installed")
	flags.StringVar(&settings.ExportDirectory, "export-directory", "",
		"`DIR` to keep as a plain mirror; requires --prefetch all")
	flags.StringSliceVar(&settings.ExportArchitectures, "export-architecture", nil,
		"`NAME` of an architecture, or \"source\", to copy and export; repeatable (default: every one)")
	flags.StringVar(&settings.KeyPath, "key", "",
		"run as the replica that has this key `FILE`, with --listen on its address; requires --prefetch all")
	flags.Var(&settings.MaxStoreSize, maxStoreSizeFlag,
		"`SIZE` limit of the store; 0, the default with --prefetch all, is no limit")
	flags.Var(&settings.MinFreeSpace, "min-free-space",
		"`SIZE` to leave free on the file system; 0 selects 5% of its capacity, at most 2GB")
	flags.Uint64Var(&settings.RetainedGenerations, "retained-generations", settings.RetainedGenerations,
		"keep a retired file answerable for `N` generations")
	flags.Var(&settings.PollInterval, "poll-interval",
		"`DURATION` between head queries to servers while no tracker is connected")
	flags.Var(&settings.MirrorCheckInterval, "mirror-check-interval",
		"`DURATION` after which a mirror that is ahead of the swarm is noticed")
	requireFlags(command, "swarm")
	configureDaemon(command, &settings.StateDirectory, func(ctx context.Context, logger *slog.Logger) error {
		if settings.Prefetch == peer.PrefetchAll && !flags.Changed(maxStoreSizeFlag) {
			settings.MaxStoreSize = 0
		}
		for _, name := range []string{"architecture", "monthly-upload-limit"} {
			if flag := flags.Lookup(name); settings.KeyPath != "" && flag.Changed {
				const reason = "is not possible on a replica, which stores and serves every file"
				return config.ValueError{Key: name, Value: flag.Value, Reason: reason}
			}
		}
		if settings.ExportDirectory != "" {
			service.LimitHeapGrowth(service.ExporterHeapGrowth)
		} else {
			service.LimitHeapGrowth(service.PeerHeapGrowth)
		}
		if err := service.RelaxTimers(); err != nil {
			logger.Debug("timer slack is unchanged", "error", err)
		}
		return peer.Run(ctx, settings, logger)
	})
	addSharedConfigFlag(command)
	return command
}
