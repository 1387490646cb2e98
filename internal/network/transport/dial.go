package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// connectionAttemptDelay is the time that one address gets before the next is dialed as well, as in apt.
const connectionAttemptDelay = 250 * time.Millisecond

var errNoAddress = errors.New("no address to dial")

// DialFunc has the signature of [net.Dialer.DialContext].
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// NewHostDialFunc returns a function that resolves a name with [ResolveHost] and passes its addresses to
// [DialAddresses]. The timeout of dialer applies to each address, and excludes the look-up.
func NewHostDialFunc(dialer *net.Dialer) DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return systemResolver.dialHost(ctx, dialer.DialContext, address)
	}
}

func (r *hostResolver) dialHost(ctx context.Context, dial DialFunc, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if host == "" {
		return dial(ctx, "tcp", address)
	}
	addresses, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	socket, connected, err := DialAddresses(ctx, dial, r.orderAddresses(host, addresses), port)
	if err == nil && len(addresses) > 1 {
		r.lastSuccessful.Add(host, connected)
	}
	return socket, err
}

// DialAddresses dials addresses in order, with overlap, and returns the first connection with its address.
// If all fail, it returns the first error.
func DialAddresses(
	ctx context.Context, dial DialFunc, addresses []netip.Addr, port string,
) (net.Conn, netip.Addr, error) {
	type dialResult struct {
		socket  net.Conn
		address netip.Addr
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	var established dialResult
	var firstError error
	for pendingCount := 0; pendingCount > 0 || len(addresses) > 0; {
		var nextAttemptTimer <-chan time.Time
		if len(addresses) > 0 {
			go func(address netip.Addr) {
				socket, err := dial(ctx, "tcp", net.JoinHostPort(address.String(), port))
				results <- dialResult{socket, address, err}
			}(addresses[0])
			addresses, pendingCount = addresses[1:], pendingCount+1
			nextAttemptTimer = time.After(connectionAttemptDelay)
		}
		select {
		case <-nextAttemptTimer:
		case result := <-results:
			pendingCount--
			switch {
			case result.err != nil:
				firstError = cmp.Or(firstError, result.err)
			case established.socket != nil:
				result.socket.Close()
			default:
				established, addresses = result, nil
				cancel()
			}
		}
	}
	if established.socket == nil {
		return nil, netip.Addr{}, cmp.Or(firstError, errNoAddress)
	}
	return established.socket, established.address, nil
}
