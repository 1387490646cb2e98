package hostnetwork

import (
	"net"
	"net/netip"
	"slices"
)

// Change is one transition of the host's network.
type Change struct {
	Previous, Current State
	// IsSuspension is set if the machine or the process was suspended between the states.
	IsSuspension bool
}

// IsInterruption reports whether the host was suspended, or a default route or its source has changed.
func (c Change) IsInterruption() bool {
	return c.IsSuspension || c.Previous.IPv4 != c.Current.IPv4 || c.Previous.IPv6 != c.Current.IPv6
}

// BreaksConnection reports whether the TCP connection has probably failed, which TCP would take minutes to notice.
func (c Change) BreaksConnection(connection net.Conn) bool {
	local, _ := connection.LocalAddr().(*net.TCPAddr)
	remote, _ := connection.RemoteAddr().(*net.TCPAddr)
	return c.breaksPath(local.AddrPort().Addr().Unmap(), remote.AddrPort().Addr().Unmap())
}

// breaksPath is true after a suspension, if local was removed, or if the next hop to remote has changed.
func (c Change) breaksPath(local, remote netip.Addr) bool {
	isLocal := func(subnet netip.Prefix) bool { return subnet.Addr() == local }
	if c.IsSuspension ||
		slices.ContainsFunc(c.Previous.Addresses, isLocal) && !slices.ContainsFunc(c.Current.Addresses, isLocal) {
		return true
	}
	if slices.ContainsFunc(c.Current.Addresses, func(subnet netip.Prefix) bool {
		return isLocal(subnet) && subnet.Contains(remote)
	}) {
		return false
	}
	previous, current := c.Previous.IPv6, c.Current.IPv6
	if remote.Is4() {
		previous, current = c.Previous.IPv4, c.Current.IPv4
	}
	return previous.LinkIndex != current.LinkIndex || previous.Gateway != current.Gateway
}
