package hostnetwork

import (
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// ListenGroup returns a socket that is bound to group on one interface. [net.ListenMulticastUDP] binds to the
// wildcard address, and would take the unicast packets of the host's own mDNS responder (RFC 6762, section 15.1).
func ListenGroup(group netip.AddrPort, interfaceIndex int) (*net.UDPConn, error) {
	family := unix.AF_INET6
	if group.Addr().Is4() {
		family = unix.AF_INET
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(descriptor), "multicast")
	defer file.Close()
	if err := joinGroup(descriptor, group, interfaceIndex); err != nil {
		return nil, fmt.Errorf("join %s on interface %d: %w", group, interfaceIndex, err)
	}
	socket, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

func joinGroup(descriptor int, group netip.AddrPort, interfaceIndex int) (err error) {
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	var address unix.Sockaddr
	if group.Addr().Is4() {
		address = &unix.SockaddrInet4{Addr: group.Addr().As4(), Port: int(group.Port())}
		membership := &unix.IPMreqn{Multiaddr: group.Addr().As4(), Ifindex: int32(interfaceIndex)}
		err = unix.SetsockoptIPMreqn(descriptor, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, membership)
	} else {
		address = &unix.SockaddrInet6{
			Addr: group.Addr().As16(), Port: int(group.Port()), ZoneId: uint32(interfaceIndex),
		}
		membership := &unix.IPv6Mreq{Multiaddr: group.Addr().As16(), Interface: uint32(interfaceIndex)}
		err = unix.SetsockoptIPv6Mreq(descriptor, unix.IPPROTO_IPV6, unix.IPV6_JOIN_GROUP, membership)
	}
	if err != nil {
		return err
	}
	return unix.Bind(descriptor, address)
}
