package mirror

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"strings"
	"testing"

	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

// classifyTestAddress gives the loopback address 127.0.0.N the scope N, so that no test traffic leaves the host.
func classifyTestAddress(address netip.Addr) transport.Scope {
	return transport.Scope(address.As16()[15]) % (transport.ScopePublic + 1)
}

func TestRedirectNeverReachesNarrowerScope(t *testing.T) {
	hosts := []string{"127.0.0.4", "127.0.0.1", "127.0.0.2", "127.0.0.3"} // indexed by scope
	for _, usesProxy := range []bool{false, true} {
		for mirrorScope, mirrorHost := range hosts {
			for targetScope, targetHost := range hosts {
				t.Run(fmt.Sprintf("scope %d to %d, proxy %t", mirrorScope, targetScope, usesProxy), func(t *testing.T) {
					f := newFixture(t, Options{})
					target := f.startServerAt(targetHost, f)
					mirror := f.startServerAt(
						mirrorHost,
						mirrortest.RedirectTo(strings.Replace(target.url, "127.0.0.1", "localhost", 1))(f),
					)
					var proxyURL *url.URL
					if usesProxy {
						proxyURL, _ = url.Parse(f.startServer(&httputil.ReverseProxy{
							Rewrite:   func(*httputil.ProxyRequest) {},
							Transport: &http.Transport{DisableKeepAlives: true},
						}).url)
					}
					f.pool = newPool(Options{}, classifyTestAddress, http.ProxyURL(proxyURL))
					f.pool.SetServers([]string{mirror.url}, nil)
					if err := f.publishBlob(100).fetchAll(Mirrors); targetScope >= mirrorScope {
						checkError(t, err, nil)
					} else {
						checkError(t, err, ErrUnavailable)
						checkCount(t, "requests to the target", target.requestCount.Load(), 0)
					}
				})
			}
		}
	}
}

func TestServerAtARoutedAddressWithoutAScopeRedirectsOnlyToPublicAddresses(t *testing.T) {
	c := newClient(defaultStallTimeout, transport.ClassifyAddress, http.ProxyURL(nil))
	for _, address := range []string{
		"64:ff9b::198.51.100.7", "64:ff9b::10.0.0.1", "64:ff9b:1::198.51.100.7", "2002:c633:6407::1", "240.0.0.1",
	} {
		if actual := c.classifySender(netip.MustParseAddr(address)); actual != transport.ScopePublic {
			t.Errorf("%s: expected scope %d, actual %d", address, transport.ScopePublic, actual)
		}
	}
}

func TestLocalNAT64AddressIsPublicOnlyIfNoPrefixLengthGivesALocalAddress(t *testing.T) {
	for address, expected := range map[string]transport.Scope{
		"64:ff9b:1::198.51.100.7": transport.ScopePublic, "64:ff9b:1:c633:64:700::": transport.ScopePublic,
		"64:ff9b:1::10.0.0.1": transport.ScopeInvalid, "64:ff9b:1::127.0.0.1": transport.ScopeInvalid,
		"64:ff9b:1::169.254.1.1": transport.ScopeInvalid, "64:ff9b:1::": transport.ScopeInvalid,
		"64:ff9b:1:a00:0:100:198.51.100.7": transport.ScopeInvalid,
	} {
		if actual := classifyServerAddress(netip.MustParseAddr(address)); actual != expected {
			t.Errorf("%s: expected scope %d, actual %d", address, expected, actual)
		}
	}
}
