package service

import (
	"fmt"
	"net"

	"github.com/coreos/go-systemd/v22/activation"
)

// ActivatedAddress is the listen address that selects the socket passed by systemd.
const ActivatedAddress = "systemd"

// Listen returns a TCP listener on address, which is HOST:PORT or [ActivatedAddress].
func Listen(address string) (net.Listener, error) {
	if address != ActivatedAddress {
		return net.Listen("tcp", address)
	}
	listeners, err := activation.Listeners()
	if err != nil {
		return nil, fmt.Errorf("listen on %q: %w", address, err)
	}
	if len(listeners) != 1 || listeners[0] == nil {
		return nil, fmt.Errorf("listen on %q: expected 1 stream socket from the socket unit, received %d sockets",
			address, len(listeners))
	}
	return listeners[0], nil
}
