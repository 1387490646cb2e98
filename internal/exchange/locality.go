package exchange

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/transport"
)

// maxLocalRoundTrip tells a LAN from a VPN, whose hosts share a subnet too.
const maxLocalRoundTrip = 10 * time.Millisecond

// isLocalConnection reports whether conn leads to another host without crossing the uplink.
func isLocalConnection(conn *transport.Conn) bool {
	address := conn.RemoteAddrPort().Addr()
	socket, isSocket := conn.NetConn().(syscall.Conn)
	if !isSocket || address.IsLoopback() || !transport.IsOnLocalNetwork(address) {
		return false
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	isLocal := false
	_ = rawConn.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isLocal = err == nil && time.Duration(info.Min_rtt)*time.Microsecond <= maxLocalRoundTrip
	})
	return isLocal
}
