package service

import (
	"fmt"
	"net"
	"slices"

	"github.com/coreos/go-systemd/v22/activation"
)

// ActivatedAddress is the listen address that selects the sockets passed by systemd.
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
	if len(listeners) == 0 || slices.Contains(listeners, nil) {
		return nil, fmt.Errorf("listen on %q: expected one or more sockets from the socket unit, all of them "+
			"stream sockets, received %d sockets", address, len(listeners))
	}
	return mergeListeners(listeners), nil
}
