// Package mdns finds the peers of a swarm on one link with multicast DNS. It
// sends one-shot queries and unicast responses (RFC 6762, sections 5.1 and 6.7),
// so an idle LAN carries no traffic and a response wakes only the host that asked.
package mdns

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/hostnetwork"
)

const (
	maxPacketSize = 512
	// A query collects up to maxContactCount contacts for queryTimeout.
	maxContactCount = 32
	queryTimeout    = time.Second
	// The limit on the responses that one link's queries cause.
	responsesPerSecond = 10
	responseBurst      = 32
)

var (
	ipv4Group = netip.MustParseAddrPort("224.0.0.251:5353")
	ipv6Group = netip.MustParseAddrPort("[ff02::fb]:5353")
)

// Service is one peer on one link.
type Service struct {
	Link    hostnetwork.Link
	SwarmID index.Hash
	ID      discovery.PeerID
	// Port accepts the peer's sessions.
	Port uint16
}

func (s Service) selectGroup() netip.AddrPort {
	if s.Link.Subnet.Addr().Is4() {
		return ipv4Group
	}
	return netip.AddrPortFrom(ipv6Group.Addr().WithZone(strconv.Itoa(s.Link.Index)), ipv6Group.Port())
}

// AnswerQueries answers the queries from the link's subnet. It returns nil when ctx is canceled.
func (s Service) AnswerQueries(ctx context.Context) error {
	socket, err := hostnetwork.ListenGroup(s.selectGroup(), s.Link.Index)
	if err != nil {
		return err
	}
	defer socket.Close()
	self := discovery.Contact{ID: s.ID, Address: netip.AddrPortFrom(s.Link.Subnet.Addr(), s.Port)}
	limiter := rate.NewLimiter(responsesPerSecond, responseBurst)
	return s.receivePackets(ctx, socket, func(packet []byte, source netip.AddrPort) {
		if transactionID, isQuery := parseQuery(packet); isQuery && limiter.Allow() {
			if response, err := encodeResponse(transactionID, s.SwarmID, self); err == nil {
				_, _ = socket.WriteToUDPAddrPort(response, source) // A failed write is a lost packet.
			}
		}
	})
}

// QueryPeers sends one query, and passes each other peer that answers within a second to onContact.
func (s Service) QueryPeers(ctx context.Context, onContact func(discovery.Contact)) error {
	// Linux sends IPv4 multicast through the interface that has the source address.
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: s.Link.Subnet.Addr().AsSlice()})
	if err != nil {
		return err
	}
	defer socket.Close()
	query := newQuery()
	packet, err := query.Pack()
	if err == nil {
		_, err = socket.WriteToUDPAddrPort(packet, s.selectGroup())
	}
	if err != nil {
		return fmt.Errorf("send an mDNS query: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	contactCount := 0
	return s.receivePackets(ctx, socket, func(packet []byte, _ netip.AddrPort) {
		if contactCount == maxContactCount {
			cancel()
		} else if contact, isValid := parseResponse(packet, s.SwarmID, s.Link.Subnet); isValid && contact.ID != s.ID {
			contactCount++
			onContact(contact)
		}
	})
}

// receivePackets passes the packets from the link's subnet to onPacket, until ctx is done.
func (s Service) receivePackets(
	ctx context.Context,
	socket *net.UDPConn,
	onPacket func(packet []byte, source netip.AddrPort),
) error {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	buffer := make([]byte, maxPacketSize)
	for {
		length, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if s.Link.Subnet.Contains(source.Addr().Unmap()) {
			onPacket(buffer[:length], source)
		}
	}
}
