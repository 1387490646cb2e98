package tracker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/tracker/sourcetable"
)

const (
	// probeTimeout covers one retransmission of the SYN.
	probeTimeout    = 2500 * time.Millisecond
	probeRetryDelay = 8 * time.Second
	// minProbePort keeps the tracker from dialing system services.
	minProbePort = 1024
)

// decodeProfile returns the profile of a peer that connected from observed, and the addresses to test for reachability.
func decodeProfile(encoded *trackerpb.Profile, observed netip.AddrPort) (sourcetable.Profile, []netip.AddrPort, error) {
	if encoded.ListenPort > math.MaxUint16 || encoded.Sharing > uint32(discovery.SharingOff) ||
		len(encoded.Region) > trackerwire.MaxRegionLength {
		return sourcetable.Profile{}, nil, fmt.Errorf("%w: profile with port %d, sharing %d and a region of %d bytes",
			trackerwire.ErrMalformed, encoded.ListenPort, encoded.Sharing, len(encoded.Region))
	}
	site, err := trackerwire.DecodeSiteNetworks(encoded.SiteNetworks)
	if err != nil {
		return sourcetable.Profile{}, nil, err
	}
	profile := sourcetable.Profile{Sharing: discovery.Sharing(encoded.Sharing), Region: encoded.Region}
	profile.Address, profile.IsReconnection = observed, encoded.IsReconnection
	probeTargets := []netip.AddrPort{netip.AddrPortFrom(observed.Addr(), uint16(encoded.ListenPort))}
	if !observed.Addr().IsLoopback() {
		local := trackerwire.DecodeAddress(encoded.LocalAddress)
		isBehindNAT := local.Addr() != observed.Addr() &&
			transport.ClassifyAddress(local.Addr()) == transport.ScopePrivate
		profile.IsPortTranslated = isBehindNAT && local.Port() != observed.Port()
		profile.SiteGroup, _ = site.DeriveGroup(observed.Addr())
		if isBehindNAT || (local.Addr() == observed.Addr() && (local.Addr().Is6() || profile.SiteGroup != 0)) {
			profile.LANAddress, profile.SiteProof = local, discovery.SiteProof(encoded.SiteProof)
		}
		second := trackerwire.DecodeAddress(encoded.Ipv6Address)
		if observed.Addr().Is4() && second.Addr().Is6() &&
			transport.ClassifyAddress(second.Addr()) == transport.ScopePublic {
			profile.HasIPv6, probeTargets = true, append(probeTargets, second)
		}
	}
	return profile, slices.DeleteFunc(probeTargets, func(target netip.AddrPort) bool {
		return target.Port() < minProbePort || profile.Sharing == discovery.SharingLAN
	}), nil
}

// probeClient marks the peer reachable if its key answers at target. isObserved
// is set if target has the address from which the peer connected.
func (s *server) probeClient(ctx context.Context, c *client, target netip.AddrPort, isObserved bool) {
	// The peer works as an unreachable one meanwhile.
	if s.admission.isBusy() && !notify.WaitForDelay(ctx, s.admission.reserveRetryDelay()) {
		return
	}
	err := s.probeAddress(ctx, c, target)
	// An overloaded tracker or peer looks like a firewall, so a timeout gets a second test.
	if timeout, isNetworkError := errors.AsType[net.Error](err); isNetworkError && timeout.Timeout() {
		select {
		case <-ctx.Done():
		case <-time.After(probeRetryDelay + rand.N(probeRetryDelay)):
			err = s.probeAddress(ctx, c, target)
		}
	}
	if err != nil {
		return
	}
	s.runIfRegistered(c, func() { s.table.SetReachable(c.id, target) })
	if isObserved {
		self := discovery.Contact{ID: c.id, Address: target, Reachable: true}
		c.stream.Send(&trackerpb.ServerMessage{Self: trackerwire.EncodeContact(self)}, 0)
	}
}

func (s *server) probeAddress(ctx context.Context, c *client, target netip.AddrPort) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case s.probeSlots <- struct{}{}:
		defer func() { <-s.probeSlots }()
	}
	if s.clients.Load(c.id) != c {
		return net.ErrClosed
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return s.identity.ProbeEndpoint(ctx, target, c.id)
}
