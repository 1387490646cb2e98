package testbed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// Reserved ports lie below Linux's ephemeral range, so no outbound connection takes one.
const (
	minReservedPort     = 10000
	maxReservedPort     = 32000
	maxPortAttemptCount = 1000
)

var loopbackAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Host is where processes run and sockets are opened: a namespace of a
// [Network], or this process's own namespace.
type Host struct {
	Address netip.Addr
	// Cores, if it is not nil, is the processor affinity of the processes that the host starts.
	Cores *unix.CPUSet

	// The other fields are zero in this process's own namespace.
	network          *Network
	namespace        netns.NsHandle
	netlink          *netlink.Handle
	gateway          *Host
	enableForwarding func() error
	nextHop          netip.Addr
	// link and gatewayLink are the two ends of the veth pair to gateway.
	link, gatewayLink netlink.Link
	// unshapedCounters is nil until the uplink is shaped, and then holds the counters of that time.
	unshapedCounters atomic.Pointer[Counters]
}

// NewLoopbackHost returns 127.0.0.1 in this process's own namespace.
func NewLoopbackHost() *Host { return &Host{Address: loopbackAddress} }

// RunInNamespace calls action on a thread in the host's namespace. Sockets and
// processes that action creates on its own goroutine stay in that namespace.
func (h *Host) RunInNamespace(action func() error) error {
	return runOnLockedThread(h.network != nil, func() error {
		if h.network != nil {
			h.network.mutex.RLock()
			err := netns.Set(h.namespace)
			h.network.mutex.RUnlock()
			if err != nil {
				return fmt.Errorf("enter the namespace of %s: %w", h.Address, err)
			}
		}
		if h.Cores != nil {
			var original unix.CPUSet
			if err := errors.Join(unix.SchedGetaffinity(0, &original), unix.SchedSetaffinity(0, h.Cores)); err != nil {
				return fmt.Errorf("set the processor affinity of %s: %w", h.Address, err)
			}
			defer func() { _ = unix.SchedSetaffinity(0, &original) }() // The thread had this affinity.
		}
		return action()
	})
}

// runOnLockedThread calls action on a locked thread, and then restores the
// thread's network namespace if restoreNamespace is set. No thread ever exits,
// because that would send the parent-death signal to its child processes.
func runOnLockedThread(restoreNamespace bool, action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if restoreNamespace {
		original, err := netns.Get()
		if err != nil {
			return fmt.Errorf("open the current network namespace: %w", err)
		}
		defer func() {
			if err := errors.Join(netns.Set(original), original.Close()); err != nil {
				panic(fmt.Errorf("restore the thread's network namespace: %w", err))
			}
		}()
	}
	return action()
}

// DialContext connects from the host to address, which is a literal IP:PORT.
func (h *Host) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	if _, err := netip.ParseAddrPort(address); err != nil {
		// Resolving a name would use other goroutines, outside the namespace.
		return nil, fmt.Errorf("dial %q: %w", address, err)
	}
	err = h.RunInNamespace(func() error {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// checkListening returns an error unless address accepts a TCP connection from the host.
func (h *Host) checkListening(ctx context.Context, address string) error {
	connection, err := h.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// Listen opens a TCP listener on the host.
func (h *Host) Listen(address string) (listener net.Listener, err error) {
	err = h.RunInNamespace(func() error {
		listener, err = net.Listen("tcp", address)
		return err
	})
	return listener, err
}

// NewHTTPClient returns a client that connects from the host, without a proxy or idle connections.
func (h *Host) NewHTTPClient() *http.Client {
	return &http.Client{
		Transport: &http.Transport{DialContext: h.DialContext, DisableKeepAlives: true, DisableCompression: true},
	}
}

// reservePort returns a free TCP port and a lock that keeps every testbed on
// this machine from choosing it. The lock is an abstract Unix socket.
func reservePort() (uint16, net.Listener, error) {
	var err error
	for range maxPortAttemptCount {
		port := minReservedPort + rand.IntN(maxReservedPort-minReservedPort)
		var lock net.Listener
		if lock, err = net.Listen("unix", fmt.Sprintf("@pkgswarm-testbed-port-%d", port)); err != nil {
			continue
		}
		if err = checkPortIsFree(port); err == nil {
			return uint16(port), lock, nil
		}
		lock.Close()
	}
	return 0, nil, fmt.Errorf("reserve a port between %d and %d: %w", minReservedPort, maxReservedPort, err)
}

// checkPortIsFree binds port without listening: a copy of the socket in a
// concurrently forked child then cannot block the port's real listener.
func checkPortIsFree(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: loopbackAddress.As4()}),
		unix.Close(socket))
}
