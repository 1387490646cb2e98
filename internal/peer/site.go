package peer

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/connectivity"
)

// A site network has a prefix of at least this length, which permits 10.0.0.0/8 and fc00::/7.
const minIPv4SitePrefixLength, minIPv6SitePrefixLength = 8, 7

func (c *Config) describeSite() discovery.Site {
	return discovery.Site{Name: c.Site, Networks: c.SiteNetworks}
}

func (c *Config) hasSite() bool { return c.Site != "" || len(c.SiteNetworks) > 0 || c.SiteCache != "" }

func (c *Config) validateSite() error {
	if c.Site != strings.TrimSpace(c.Site) {
		return config.ValueError{Key: "site", Value: c.Site, Reason: "must not begin or end with white space"}
	}
	if len(c.SiteNetworks) > discovery.MaxSiteNetworkCount {
		reason := fmt.Sprintf("must have at most %d networks", discovery.MaxSiteNetworkCount)
		return config.ValueError{Key: "site-network", Value: len(c.SiteNetworks), Reason: reason}
	}
	for _, network := range c.SiteNetworks {
		if reason := checkSiteNetwork(network); reason != "" {
			return config.ValueError{Key: "site-network", Value: network, Reason: reason}
		}
	}
	if c.SiteCache == "" {
		return nil
	}
	host, portText, _ := net.SplitHostPort(c.SiteCache)
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || host == "" || port < transport.MinPeerPort {
		reason := fmt.Sprintf("expected the HOST:PORT of the cache's listen setting, with a port of at least %d",
			transport.MinPeerPort)
		return config.ValueError{Key: "site-cache", Value: c.SiteCache, Reason: reason}
	}
	return nil
}

// checkSiteNetwork returns why network is refused, or the empty string.
func checkSiteNetwork(network netip.Prefix) string {
	minLength := minIPv4SitePrefixLength
	if network.Addr().Is6() {
		minLength = minIPv6SitePrefixLength
	}
	switch {
	case network.Bits() < minLength:
		return fmt.Sprintf("includes much of the internet: expected a prefix length of at least %d", minLength)
	case network.Addr().Is4In6():
		return "expected an IPv4 network in IPv4 notation"
	case transport.ClassifyAddress(network.Addr()) == transport.ScopeInvalid:
		return "is link-local, multicast or reserved, so a peer never dials it"
	}
	return ""
}

func (p *peer) createSiteCache() *connectivity.SiteCache {
	return &connectivity.SiteCache{
		Address: p.config.SiteCache, Endpoint: p.endpoint, Logger: p.logger, IsAllowed: p.isInRollout,
		IsNeeded:  func() bool { return p.exchange.Stats().DownloadCount > 0 },
		OnContact: p.addLANContact,
	}
}

func (p *peer) addLANContact(contact discovery.Contact) {
	p.exchange.AddContacts([]discovery.Contact{contact})
}

// queryLAN looks for neighbors on the LAN and at the site. It does not block.
func (p *peer) queryLAN() {
	p.network.RequestLANQuery()
	p.siteCache.RequestSession()
}
