package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/origin"
	"pkgswarm/internal/origin/upstream"
	"pkgswarm/internal/tracker"
)

// serveTrackerDirectoryName is the state directory of the tracker of serve, inside that of its origin.
const serveTrackerDirectoryName = "tracker"

// serveSettings holds the flags of serve.
type serveSettings struct {
	origin   origin.Config
	upstream upstream.Config
	// These fields apply only to the creation of the swarm.
	name, publicAddress, originURL string
}

func newServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve",
		Short: "Run an origin and a tracker that follow an ordinary apt archive",
		Long: `Run an origin and a tracker on one port. They publish each new release of an
upstream apt archive, after its verification with --keyring. The first start
creates the swarm, with the upstream as its mirror, and logs the command with
which machines join it. "serve enable" runs this as the package's service.`,
	}
	settings := addServeFlags(command)
	configureDaemon(command, &settings.origin.StateDirectory, func(ctx context.Context, logger *slog.Logger) error {
		if err := errors.Join(settings.checkValues(), prepareOrigin(command, &settings.origin, logger)); err != nil {
			return err
		}
		return settings.runServers(ctx, logger)
	})
	requireFlags(command, "listen")
	command.AddCommand(newServeEnableCommand())
	return command
}

func addServeFlags(command *cobra.Command) *serveSettings {
	settings := &serveSettings{upstream: upstream.Config{Interval: upstream.DefaultInterval}}
	flags, followed := command.Flags(), &settings.upstream
	flags.StringVar(&settings.origin.Listen, "listen", "", "`HOST:PORT` of the origin and the tracker")
	flags.StringVar(&followed.URL, "upstream", "", "`URL` of the archive, as in apt's sources")
	flags.StringSliceVar(&followed.Suites, "suite", nil, "`NAME` of a suite to follow; repeatable")
	flags.StringVar(&followed.KeyringPath, "keyring", "", "OpenPGP keyring `FILE` that verifies the upstream")
	flags.StringSliceVar(&followed.Selection.Architectures, "architecture", nil,
		"`NAME` of an architecture to copy, or \"source\"; repeatable (default: all except source)")
	flags.StringSliceVar(&followed.Selection.Components, "component", nil,
		"`NAME` of a component to copy; repeatable (default: all)")
	flags.Var((*config.Duration)(&followed.Interval), "interval", "`DURATION` between two checks of the upstream")
	flags.StringVar(&settings.name, "name", "", "permanent `NAME` of a new swarm (default: the upstream's URL)")
	flags.StringVar(&settings.publicAddress, "public-address", "",
		"`HOST:PORT` at which peers reach a new swarm (default: --listen, or this host's address on its default route)")
	flags.StringVar(&settings.originURL, "origin", "",
		"`URL` of a reverse proxy in front of a new swarm's origin (default: http://PUBLIC_ADDRESS)")
	addOriginFlags(command, &settings.origin)
	requireFlags(command, "upstream", "suite", "keyring")
	return settings
}

// checkValues also removes the upstream URL's final slash.
func (s *serveSettings) checkValues() error {
	if err := index.CheckPublicURL(s.upstream.URL); err != nil {
		return config.ValueError{Key: "upstream", Value: "URL", Reason: err.Error()}
	}
	if err := index.CheckPublicURL(s.originURL); err != nil && s.originURL != "" {
		return config.ValueError{Key: "origin", Value: "URL", Reason: err.Error()}
	}
	s.upstream.URL = strings.TrimRight(s.upstream.URL, "/")
	if len(s.upstream.Suites) == 0 {
		return config.ValueError{Key: "suite", Value: "[]", Reason: "expected one or more names"}
	}
	for _, suite := range s.upstream.Suites {
		if !fs.ValidPath(suite) || suite == "." {
			const reason = "expected the name of a directory below dists/; a flat repository is not supported"
			return config.ValueError{Key: "suite", Value: suite, Reason: reason}
		}
	}
	if s.upstream.Interval <= 0 {
		return config.ValueError{Key: "interval", Value: s.upstream.Interval, Reason: "expected a positive value"}
	}
	if _, err := upstream.ReadKeyring(s.upstream.KeyringPath); err != nil {
		return config.ValueError{Key: "keyring", Value: s.upstream.KeyringPath, Reason: err.Error()}
	}
	if err := origin.CheckFollowerDirectory(s.origin.StateDirectory); err != nil {
		return config.ValueError{Key: stateDirectoryFlag, Value: s.origin.StateDirectory, Reason: err.Error()}
	}
	return nil
}

// runServers runs the origin and the tracker until ctx is canceled, or one of them fails.
func (s *serveSettings) runServers(ctx context.Context, logger *slog.Logger) error {
	listener, err := service.Listen(s.origin.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	directory := s.origin.StateDirectory
	swarmPath := filepath.Join(directory, origin.SwarmFileName)
	swarm, err := index.LoadSwarm(swarmPath)
	if errors.Is(err, os.ErrNotExist) {
		swarm, err = s.createSwarm(listener.Addr())
	}
	if err != nil {
		return config.ClassifyError(stateDirectoryFlag, directory, err)
	}
	roster := origin.ReadStoredRoster(directory, swarm)
	isPublic := func(tracker index.Tracker) bool { return tracker.Address == s.publicAddress }
	if s.publicAddress != "" && !slices.ContainsFunc(roster.Trackers, isPublic) ||
		s.originURL != "" && roster.OriginURL != s.originURL {
		logger.Warn("public-address and origin apply only to a new swarm; see 'pkgswarm roster --help'")
	}
	logger.Info("machines can join", "command", formatJoinCommand(roster.OriginURL, swarm.RootKey))

	group, ctx := errgroup.WithContext(ctx)
	s.origin.Listener, s.origin.Upstream = listener, &s.upstream
	trackerConfig := tracker.Config{
		StateDirectory: filepath.Join(directory, serveTrackerDirectoryName), SwarmPath: swarmPath,
		KeyPath: origin.FormatTrackerKeyPath(directory, 0), Logger: logger.With("role", "tracker"),
		// The origin's HTTP connections and its sessions each get a quarter too.
		DescriptorCount: transport.ReadDescriptorLimit() / 4,
	}
	if _, err := os.Stat(trackerConfig.KeyPath); errors.Is(err, os.ErrNotExist) {
		logger.Info("running no tracker, because its key is absent", "path", trackerConfig.KeyPath)
	} else {
		trackerConfig.Listener, s.origin.Listener = transport.SplitListener(listener)
		group.Go(func() error { return tracker.Run(ctx, trackerConfig) })
	}
	group.Go(func() error { return origin.Run(ctx, s.origin) })
	return group.Wait()
}

func (s *serveSettings) createSwarm(listenAddress net.Addr) (*index.Swarm, error) {
	address := s.publicAddress
	if address == "" {
		var err error
		if address, err = s.selectPublicAddress(listenAddress); err != nil {
			return nil, err
		}
	}
	_, upstreamName, _ := strings.Cut(s.upstream.URL, "://")
	return origin.InitFollower(origin.InitConfig{
		StateDirectory: s.origin.StateDirectory, OriginURL: cmp.Or(s.originURL, "http://"+address),
		Name:     cmp.Or(s.name, strings.ToValidUTF8(upstreamName[:min(len(upstreamName), index.MaxNameLength)], "")),
		Trackers: []string{address},
	}, s.upstream.URL)
}

// selectPublicAddress prefers an IP address to the host's name, which other machines often cannot resolve.
func (s *serveSettings) selectPublicAddress(listenAddress net.Addr) (string, error) {
	bound, err := netip.ParseAddrPort(listenAddress.String())
	if err != nil {
		return "", err
	}
	if !bound.Addr().IsUnspecified() {
		host, _, _ := net.SplitHostPort(s.origin.Listen) // A socket of systemd has no configured host.
		return net.JoinHostPort(cmp.Or(host, bound.Addr().String()), fmt.Sprint(bound.Port())), nil
	}
	network := hostnetwork.ReadState()
	candidates := []netip.Addr{network.IPv4.Source, network.IPv6.Source}
	for _, prefix := range network.Addresses {
		candidates = append(candidates, prefix.Addr())
	}
	for _, candidate := range candidates {
		if candidate.IsGlobalUnicast() {
			return netip.AddrPortFrom(candidate, bound.Port()).String(), nil
		}
	}
	return "", fmt.Errorf("the host has no address at which peers could reach %s: set public-address", bound)
}

func formatJoinCommand(originURL string, rootKey index.PublicKey) string {
	return fmt.Sprintf("pkgswarm join %s --root-key %s", quoteShellWord(originURL), rootKey)
}
