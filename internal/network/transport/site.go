package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
)

const (
	// maxIntroductionCount limits the remembered members that have the site's name.
	maxIntroductionCount = 4096
	// introductionTimeout is the time for which an accepted session waits for the tracker to introduce its remote end.
	introductionTimeout = 2 * time.Second
)

// siteMembers decides which peers outside the host's subnets count as its LAN. It is safe for concurrent use.
type siteMembers struct {
	discovery.Site
	// introduced holds the address of each peer that a tracker gave with a valid proof of the site's name.
	introduced    *lru.Cache[discovery.PeerID, netip.Addr]
	introductions notify.Broadcast

	mutex sync.Mutex
	// publicAddress is invalid unless a tracker has observed this host behind a NAT.
	publicAddress  netip.Addr
	cacheAddresses []netip.Addr
	cacheID        discovery.PeerID
	// unintroduced holds the open sessions that a later introduction would show to be with members.
	unintroduced map[discovery.PeerID]*Conn
}

func newSiteMembers(site discovery.Site) *siteMembers {
	introduced, _ := lru.New[discovery.PeerID, netip.Addr](maxIntroductionCount)
	return &siteMembers{Site: site, introduced: introduced, unintroduced: map[discovery.PeerID]*Conn{}}
}

// setObservedAddress forgets the introduced members if the host has another public address than they had.
// It returns the ID of a cache that may not know this peer as a member yet, or zero.
func (s *siteMembers) setObservedAddress(address netip.Addr) discovery.PeerID {
	if s.Name == "" || IsOnLocalNetwork(address) {
		address = netip.Addr{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.publicAddress != address {
		s.publicAddress = address
		s.introduced.Purge()
	}
	if !address.IsValid() {
		return 0
	}
	return s.cacheID
}

// mayBeIntroduced reports whether a peer at address could turn out to have the site's name and public address.
func (s *siteMembers) mayBeIntroduced(address netip.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.publicAddress.IsValid() && ClassifyAddress(address) == ScopePrivate && !IsOnLocalNetwork(address)
}

// recordContact records a contact from the tracker, and reports whether it is a member by its name.
func (s *siteMembers) recordContact(contact discovery.Contact) bool {
	if !s.HasValidProof(contact) || !s.mayBeIntroduced(contact.Address.Addr()) {
		return false
	}
	s.introduced.Add(contact.ID, contact.Address.Addr())
	s.introductions.NotifyAll()
	s.mutex.Lock()
	conn := s.unintroduced[contact.ID]
	s.mutex.Unlock()
	if conn != nil {
		conn.Close() // The caller's dial replaces it.
	}
	return true
}

func (s *siteMembers) isCache(address netip.Addr) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.cacheAddresses, address)
}

func (s *siteMembers) isMember(id discovery.PeerID, address netip.Addr) bool {
	introducedAddress, isIntroduced := s.introduced.Get(id)
	return s.ContainsAddress(address) || s.isCache(address) || (isIntroduced && introducedAddress == address)
}

// classifySession reports whether the remote end of conn is a member. A member dials and sends a connect
// request at the same time, so an accepted session may have to wait for that request.
func (s *siteMembers) classifySession(ctx context.Context, conn *Conn) bool {
	address := conn.RemoteAddrPort().Addr()
	isMember := func() bool { return s.isMember(conn.remoteID, address) }
	if conn.outbound || conn.isPunched || !s.mayBeIntroduced(address) {
		return isMember()
	}
	if s.introductions.WaitWithTimeout(ctx, introductionTimeout, isMember) {
		return true
	}
	conn.closeHooks = append(conn.closeHooks, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.unintroduced[conn.remoteID] == conn {
			delete(s.unintroduced, conn.remoteID)
		}
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unintroduced[conn.remoteID] = conn
	return false
}

// FindSiteCache returns the contact of the peer that listens at the HOST:PORT cacheAddress, and makes it a member.
// It returns an error wrapping [ErrForbiddenAddress] for a public address outside the host's subnets and the site's
// networks, so that no name server can make a host on the internet a member.
func (e *Endpoint) FindSiteCache(ctx context.Context, cacheAddress string) (discovery.Contact, error) {
	host, port, err := net.SplitHostPort(cacheAddress)
	if err != nil {
		return discovery.Contact{}, err
	}
	portNumber, parseError := strconv.ParseUint(port, 10, 16)
	addresses, err := ResolveHost(ctx, host)
	if err = errors.Join(parseError, err); err != nil {
		return discovery.Contact{}, err
	}
	policy := e.buildPolicy(func(address netip.Addr) bool {
		return ClassifyAddress(address) == ScopePrivate || e.site.ContainsAddress(address) || IsOnLocalNetwork(address)
	})
	policy.lanOnly = true
	permitted := slices.DeleteFunc(slices.Clone(addresses), func(address netip.Addr) bool {
		return policy.checkTarget(netip.AddrPortFrom(address, uint16(portNumber))) != nil
	})
	if len(permitted) == 0 {
		return discovery.Contact{}, fmt.Errorf("%s resolves to %v: %w: expected a private one or one in site-network",
			host, addresses, ErrForbiddenAddress)
	}
	socket, _, err := DialAddresses(ctx, e.newBoundDialer(0).DialContext, permitted, port)
	if err != nil {
		return discovery.Contact{}, err
	}
	conn, err := e.config.Identity.Client(ctx, socket, ProbeProtocol)
	if err != nil {
		return discovery.Contact{}, err
	}
	defer conn.Close()
	contact := discovery.Contact{ID: conn.remoteID, Address: conn.RemoteAddrPort(), Reachable: true, Local: true}
	e.site.mutex.Lock()
	defer e.site.mutex.Unlock()
	e.site.cacheAddresses, e.site.cacheID = permitted, contact.ID
	return contact, nil
}

// HasSession reports whether a session with the peer id is open.
func (e *Endpoint) HasSession(id discovery.PeerID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !e.openTimes[id].IsZero()
}
