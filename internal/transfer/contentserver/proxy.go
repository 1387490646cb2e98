package contentserver

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// trustedProxies lists the networks, besides loopback, whose X-Forwarded-For header names the client.
type trustedProxies []netip.Prefix

func (p trustedProxies) containsAddress(address netip.Addr) bool {
	return address.IsLoopback() ||
		slices.ContainsFunc(p, func(network netip.Prefix) bool { return network.Contains(address) })
}

// findClient returns the address to which the limits for one client apply. Each proxy appends its own client
// to the header, so the entries before the last untrusted one may be forged.
func (p trustedProxies) findClient(request *http.Request) netip.Addr {
	client := parseSource(request.RemoteAddr)
	for _, entry := range slices.Backward(strings.Split(strings.Join(request.Header["X-Forwarded-For"], ","), ",")) {
		address, err := parseForwardedAddress(strings.TrimSpace(entry))
		if err != nil || !p.containsAddress(client) {
			break
		}
		client = address.Unmap()
	}
	return client
}

// parseForwardedAddress accepts an address with a port too, which Azure Application Gateway writes.
func parseForwardedAddress(entry string) (netip.Addr, error) {
	if endpoint, err := netip.ParseAddrPort(entry); err == nil {
		return endpoint.Addr(), nil
	}
	return netip.ParseAddr(entry)
}
