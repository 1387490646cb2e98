package contentserver

import (
	"net/http"
	"net/netip"
	"testing"
)

func TestOnlyATrustedProxyNamesItsClient(t *testing.T) {
	proxies := trustedProxies{netip.MustParsePrefix("10.0.0.0/24")}
	for _, testCase := range []struct {
		sender   string
		headers  []string
		expected string
	}{
		{"192.0.2.1", []string{"192.0.2.2"}, "192.0.2.1"},
		{"127.0.0.1", []string{"2001:db8::2"}, "2001:db8::2"},
		{"10.0.0.1", nil, "10.0.0.1"},
		{"10.0.0.1", []string{"192.0.2.2, unknown"}, "10.0.0.1"},
		{"10.0.0.1", []string{"127.0.0.1, 192.0.2.2"}, "192.0.2.2"},
		{"127.0.0.1", []string{"192.0.2.3, 192.0.2.2", "10.0.0.2"}, "192.0.2.2"},
	} {
		request := &http.Request{
			RemoteAddr: testCase.sender + ":1", Header: http.Header{"X-Forwarded-For": testCase.headers},
		}
		if actual := proxies.findClient(request).String(); actual != testCase.expected {
			t.Errorf("%+v: actual client %s", testCase, actual)
		}
	}
}
