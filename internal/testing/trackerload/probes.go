package trackerload

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/network/transport"
)

// listenOnLoopback accepts connections to one port of every IPv4 loopback address.
func listenOnLoopback(ctx context.Context) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var bindErr error
		err := socket.Control(func(descriptor uintptr) { bindErr = unix.BindToDevice(int(descriptor), "lo") })
		return errors.Join(err, bindErr)
	}}
	return config.Listen(ctx, "tcp4", ":0")
}

// answerProbes passes the reachability test for the peers of reachable machines, until listener is closed.
func answerProbes(ctx context.Context, listener net.Listener, peers []*peer) {
	identities := map[netip.Addr]*transport.Identity{}
	for _, p := range peers {
		if p.machine.IsReachable {
			identities[p.address] = p.identity
		}
	}
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		handshakes.Go(func() {
			defer socket.Close()
			if identity := identities[socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr()]; identity != nil {
				// A failed handshake leaves the peer unreachable, which the result shows.
				_, _ = identity.Server(ctx, socket, transport.ProbeProtocol)
			}
		})
	}
}
