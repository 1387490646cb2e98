package peer

import (
	"cmp"
	"fmt"
	"time"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/peer/rebuild"
)

// minInterval is the lower limit of the configurable intervals.
const minInterval = config.Duration(100 * time.Millisecond)

// Prefetch selects the files that a peer fetches before a client asks for them.
type Prefetch string

// The values of Prefetch.
const (
	PrefetchOff       Prefetch = "off"
	PrefetchInstalled Prefetch = "installed"
	PrefetchAll       Prefetch = "all"
)

// Sharing selects the peers to which a peer uploads.
type Sharing string

// The values of Sharing.
const (
	SharingInternet Sharing = "internet"
	SharingLAN      Sharing = "lan"
	SharingOff      Sharing = "off"
)

var announcedSharing = map[Sharing]discovery.Sharing{
	SharingInternet: discovery.SharingInternet,
	SharingLAN:      discovery.SharingLAN,
	SharingOff:      discovery.SharingOff,
}

// Config holds the flags of "pkgswarm peer". Start from [NewDefaultConfig].
type Config struct {
	StateDirectory string
	SwarmPath      string
	// Listen is the HOST:PORT for sessions.
	Listen string
	// HTTPListen is the HOST:PORT of the gateway, or "systemd".
	HTTPListen string
	// HTTPAllow lists the gateway's clients besides loopback ones.
	HTTPAllow config.Networks
	// TrustedProxies lists a replica's reverse proxies besides loopback ones.
	TrustedProxies config.Networks
	// Region selects the trackers to prefer.
	Region string
	// Site, SiteNetworks and the HOST:PORT in SiteCache add the machines of a site to the LAN. Each may be empty.
	Site, SiteCache string
	SiteNetworks    config.Networks
	// Architectures lists the index sections to load before a client asks for them.
	Architectures []string

	Sharing Sharing
	// MaxUploadRate is zero for no fixed limit.
	MaxUploadRate config.Rate
	// MaxDownloadRate is zero for no limit.
	MaxDownloadRate config.Rate
	// MonthlyUploadLimit applies outside the LAN. It is zero for no limit.
	MonthlyUploadLimit config.Size
	// PauseWhenMetered and PauseOnBattery stop uploads and prefetch under those conditions.
	PauseWhenMetered, PauseOnBattery bool
	PortMapping, MDNS                bool

	Prefetch       Prefetch
	Deltas         rebuild.Mode
	DpkgStatusPath string
	// ExportDirectory, if set, requires PrefetchAll.
	ExportDirectory string
	// ExportArchitectures, unless empty, limits what the peer copies and exports. It requires ExportDirectory.
	ExportArchitectures []string
	// KeyPath, if set, makes the peer the roster's replica that has this key. It requires PrefetchAll.
	KeyPath string

	// MaxStoreSize is zero for no limit.
	MaxStoreSize config.Size
	// MinFreeSpace is zero for a twentieth of the file system, at most 2 GB.
	MinFreeSpace config.Size
	// RetainedGenerations is the number of generations for which a retired file stays answerable.
	RetainedGenerations uint64

	// PollInterval is the longest time between two head queries while no tracker is connected.
	PollInterval config.Duration
	// MirrorCheckInterval is the longest time for which the peer hides a mirror's newer InRelease.
	MirrorCheckInterval config.Duration
}

// NewDefaultConfig returns the defaults. StateDirectory and SwarmPath have none.
func NewDefaultConfig() Config {
	return Config{
		Listen:              ":9978",
		HTTPListen:          "127.0.0.1:9977",
		Architectures:       []string{debian.HostArchitecture()},
		Sharing:             SharingInternet,
		MonthlyUploadLimit:  20e9,
		PauseWhenMetered:    true,
		PauseOnBattery:      true,
		PortMapping:         true,
		MDNS:                true,
		Prefetch:            PrefetchOff,
		Deltas:              rebuild.ModeAuto,
		DpkgStatusPath:      "/var/lib/dpkg/status",
		MaxStoreSize:        20e9,
		RetainedGenerations: 32,
		PollInterval:        config.Duration(30 * time.Second),
		MirrorCheckInterval: config.Duration(5 * time.Minute),
	}
}

func (c *Config) validate() error {
	tooShort := "must be at least " + minInterval.String()
	switch {
	case c.ExportDirectory != "" && c.Prefetch != PrefetchAll:
		reason := fmt.Sprintf("requires prefetch %q, actual %q", PrefetchAll, c.Prefetch)
		return config.ValueError{Key: "export-directory", Value: c.ExportDirectory, Reason: reason}
	case len(c.ExportArchitectures) > 0 && c.ExportDirectory == "":
		const reason = "requires export-directory"
		return config.ValueError{Key: "export-architecture", Value: c.ExportArchitectures, Reason: reason}
	case c.PollInterval < minInterval:
		return config.ValueError{Key: "poll-interval", Value: c.PollInterval, Reason: tooShort}
	case c.MirrorCheckInterval < minInterval:
		return config.ValueError{Key: "mirror-check-interval", Value: c.MirrorCheckInterval, Reason: tooShort}
	case c.Listen == service.ActivatedAddress:
		return config.ValueError{Key: "listen", Value: c.Listen, Reason: "expected HOST:PORT"}
	case len(c.Region) > trackerwire.MaxRegionLength:
		reason := fmt.Sprintf("must have at most %d bytes", trackerwire.MaxRegionLength)
		return config.ValueError{Key: "region", Value: c.Region, Reason: reason}
	case c.RetainedGenerations == 0:
		return config.ValueError{Key: "retained-generations", Value: 0, Reason: "must be at least 1"}
	}
	return cmp.Or(c.validateSite(), c.validateReplica())
}

// selectMinFreeSpace returns the bytes that the store leaves free on the state directory's file system.
func (c *Config) selectMinFreeSpace() (int64, error) {
	const capacityDivisor, maxDefault = 20, 2e9
	if c.MinFreeSpace > 0 {
		return int64(c.MinFreeSpace), nil
	}
	space, err := durable.ReadSpace(c.StateDirectory)
	return min(space.TotalBytes/capacityDivisor, maxDefault), err
}
