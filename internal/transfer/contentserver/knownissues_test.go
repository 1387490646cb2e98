package contentserver

import (
	"net/http"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

// The proxy passes on the header of its one client, and appends no address.
func TestClientOfATransparentProxyCannotChooseItsAddress(t *testing.T) {
	findClient := func(claimed string) string {
		request := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{"X-Forwarded-For": {claimed}}}
		return trustedProxies{}.findClient(request).String()
	}
	first, second := findClient("192.0.2.1"), findClient("192.0.2.2")
	testcheck.ExpectKnownIssue(t, first == second, "one client has the limits of both %s and %s", first, second)
}
