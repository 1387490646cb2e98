package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/network/hostnetwork"
)

// listenOnSharedPort returns a listener whose port outbound sockets can also
// bind. It sets SO_REUSEPORT after binding, so a second listener on the same
// port still fails with EADDRINUSE.
func listenOnSharedPort(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := controlSyscallConn(listener.(*net.TCPListener), func(descriptor int) error {
		_ = disablePacing(descriptor)
		return enablePortSharing(descriptor)
	}); err != nil {
		listener.Close()
		return nil, fmt.Errorf("set SO_REUSEPORT on %s: %w", address, err)
	}
	return listener, nil
}

func enablePortSharing(descriptor int) error {
	return errors.Join(
		// SO_REUSEADDR lets a restarted process listen while this socket lingers.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
}

// prepareSharedPortDial also makes closing abortive. An orderly close over a failed
// path would block the next connection between the same two ports for minutes.
func prepareSharedPortDial(descriptor int) error {
	// Other peers dial the address that the tracker observes.
	hostnetwork.PreferStableSource(descriptor)
	return errors.Join(
		enablePortSharing(descriptor),
		unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
	)
}

// newBoundDialer returns a dialer whose source is the listening IP address and
// sourcePort, which is the listening port or zero.
func (e *Endpoint) newBoundDialer(sourcePort uint16) *net.Dialer {
	dialer := newDialer()
	source := &net.TCPAddr{Port: int(sourcePort)}
	if !e.address.Addr().IsUnspecified() {
		source.IP = e.address.Addr().AsSlice()
	}
	dialer.Control = func(_, _ string, rawConn syscall.RawConn) error {
		_ = controlRawConn(rawConn, disablePacing)
		if sourcePort == 0 {
			return nil
		}
		return controlRawConn(rawConn, prepareSharedPortDial)
	}
	if sourcePort != 0 || source.IP != nil && !source.IP.IsLoopback() {
		dialer.LocalAddr = source
	}
	return dialer
}

// DialContext connects to a tracker from the listening port, so that the
// tracker observes the NAT mapping that a hole punch will use. It uses any
// source if the listening address has no route to the tracker, or if the
// previous connection between the two ports still exists.
func (e *Endpoint) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := e.newBoundDialer(e.Port()).DialContext(ctx, network, address)
	if isSourceError(err) {
		socket, err = newDialer().DialContext(ctx, network, address)
	}
	return socket, err
}

// SetTrackerAddress records the address at which a tracker has proved its roster key.
// A private or loopback address permits dials to peers of that scope.
// A NAT64 address makes the endpoint dial public IPv4 addresses through NAT64 too.
func (e *Endpoint) SetTrackerAddress(address netip.Addr) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.trackerScope, e.usesNAT64 = ClassifyAddress(address), nat64Prefix.Contains(address)
}

func isSourceError(err error) bool {
	_, isFamilyMismatch := errors.AsType[*net.AddrError](err)
	return isFamilyMismatch || errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EADDRINUSE) ||
		errors.Is(err, unix.EINVAL)
}
