package mirror

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"syscall"

	"pkgswarm/internal/network/transport"
)

var (
	errForbiddenRedirect = errors.New("redirect to a more local address than the server's")
	// errPlainHTTP wraps ErrNotFound, because the server works and a retry does not help.
	errPlainHTTP = fmt.Errorf("the client requires https: %w", ErrNotFound)
	// qualifiedName excludes single labels, and numeric forms such as 0x7f.1 that a proxy may read as an address.
	qualifiedName = regexp.MustCompile(`\.[A-Za-z][A-Za-z0-9-]*\.?$`)
	localName     = regexp.MustCompile(`(?i)\.(localhost|local|internal|home\.arpa)\.?$`)
	// localNAT64Prefix contains the prefixes that a network selects for its own NAT64 gateways (RFC 8215).
	localNAT64Prefix = netip.MustParsePrefix("64:ff9b:1::/48")
)

// classifyServerAddress extends [transport.ClassifyAddress] to localNAT64Prefix. The length of the network's prefix is
// unknown, so an address is public if one length of RFC 6052 gives a public IPv4 address, and none gives a local one.
func classifyServerAddress(address netip.Addr) transport.Scope {
	if !localNAT64Prefix.Contains(address) {
		return transport.ClassifyAddress(address)
	}
	scope, octets := transport.ScopeInvalid, address.As16()
	for _, offsets := range [][4]int{{6, 7, 9, 10}, {7, 9, 10, 11}, {9, 10, 11, 12}, {12, 13, 14, 15}} {
		var embedded [4]byte
		for octetIndex, offset := range offsets {
			embedded[octetIndex] = octets[offset]
		}
		ipv4 := netip.AddrFrom4(embedded)
		if embeddedScope := transport.ClassifyAddress(ipv4); embeddedScope == transport.ScopePublic {
			scope = embeddedScope
		} else if embeddedScope != transport.ScopeInvalid || ipv4.IsLinkLocalUnicast() {
			return transport.ScopeInvalid
		}
	}
	return scope
}

// newDialer checks each address after name resolution, so that a DNS name cannot hide it.
func (c *client) newDialer(minScope transport.Scope) *net.Dialer {
	return &net.Dialer{
		Timeout: c.stallTimeout, KeepAlive: -1, Control: func(_, address string, _ syscall.RawConn) error {
			addressPort, err := netip.ParseAddrPort(address)
			if err == nil && c.classify(addressPort.Addr()) < minScope {
				return errForbiddenRedirect
			}
			return err
		},
	}
}

// classifySender returns the narrowest scope to which a server at address may redirect. A routed address
// without a scope, such as one of 6to4, may belong to any public host.
func (c *client) classifySender(address netip.Addr) transport.Scope {
	scope := c.classify(address)
	if scope == transport.ScopeInvalid && address.IsGlobalUnicast() {
		return transport.ScopePublic
	}
	return scope
}

// resolveScopes returns the widest and the narrowest scope of the host of a proxied
// request. Behind a proxy, public names often have no local DNS record.
func (c *client) resolveScopes(request *http.Request) (maxScope, minScope transport.Scope) {
	host := request.URL.Hostname()
	addresses, err := transport.ResolveHost(request.Context(), host)
	if err != nil && (!qualifiedName.MatchString(host) || localName.MatchString(host)) {
		return transport.ScopePublic, transport.ScopeInvalid
	}
	if err != nil {
		return transport.ScopePublic, transport.ScopePublic
	}
	maxScope, minScope = transport.ScopeInvalid, transport.ScopePublic
	for _, address := range addresses {
		maxScope, minScope = max(maxScope, c.classifySender(address)), min(minScope, c.classify(address))
	}
	return maxScope, minScope
}

// redirectChain is the http.RoundTripper of one request and its redirects.
// A redirect may not lead to a narrower scope than that of the server that sent it.
type redirectChain struct {
	client      *client
	requiresTLS bool
	// minScope is the scope of the previous server. It is not yet known if proxiedRequest is set.
	minScope       transport.Scope
	proxiedRequest *http.Request
}

func (r *redirectChain) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.sendInScope(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		// The body is the raw connection, whose reads no context cancels.
		response.Body.Close()
		response.Body = http.NoBody
	}
	if err == nil && strings.Contains(response.Header.Get("Location"), " ") {
		// apt accepts a literal space, which net/http would copy into the next request line.
		response.Header.Set("Location", strings.ReplaceAll(response.Header.Get("Location"), " ", "%20"))
	}
	return response, err
}

func (r *redirectChain) sendInScope(request *http.Request) (*http.Response, error) {
	if err := checkScheme(request.URL, r.requiresTLS); err != nil {
		return nil, err
	}
	c, isRedirect := r.client, request.Response != nil
	if !isRedirect {
		r.minScope = transport.ScopeInvalid // The signed server list may name any address.
	} else if r.proxiedRequest != nil {
		r.minScope, _ = c.resolveScopes(r.proxiedRequest)
		r.proxiedRequest = nil
	}
	proxyURL, err := c.selectProxy(request)
	if err != nil {
		return nil, err
	}
	if proxyURL == nil {
		trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
			r.minScope = c.classifySender(info.Conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
		}}
		return c.transports[r.minScope].RoundTrip(
			request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	}
	if isRedirect {
		if _, scope := c.resolveScopes(request); scope < r.minScope {
			return nil, fmt.Errorf("host %s: %w", request.URL.Host, errForbiddenRedirect)
		}
	}
	r.proxiedRequest = request
	return c.transports[transport.ScopeInvalid].RoundTrip(request)
}

func checkScheme(target *url.URL, requiresTLS bool) error {
	if target.Scheme != "https" && requiresTLS {
		return errPlainHTTP
	}
	return nil
}
