package mdns

import (
	"net/netip"
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func encodeTestResponse(t testing.TB, address string) (discovery.Contact, []byte) {
	t.Helper()
	contact := discovery.Contact{
		ID:        0xfedcba9876543210,
		Address:   netip.MustParseAddrPort(address),
		Reachable: true,
		Local:     true,
	}
	packet, err := encodeResponse(7, index.Hash{1}, contact)
	if err != nil {
		t.Fatal(err)
	}
	return contact, packet
}

func TestResponseIsAcceptedOnlyForItsSwarmAndSubnet(t *testing.T) {
	for _, test := range []struct {
		address, subnet string
		swarmID         index.Hash
		expected        bool
	}{
		{"192.168.1.7:9978", "192.168.1.2/24", index.Hash{1}, true},
		{"[fd00::7]:9978", "fd00::2/64", index.Hash{1}, true},
		{"192.168.1.7:9978", "192.168.1.2/24", index.Hash{2}, false},
		{"192.168.2.7:9978", "192.168.1.2/24", index.Hash{1}, false},
		{"192.168.1.7:0", "192.168.1.2/24", index.Hash{1}, false},
	} {
		expectedContact, packet := encodeTestResponse(t, test.address)
		contact, isValid := parseResponse(packet, test.swarmID, netip.MustParsePrefix(test.subnet))
		if isValid != test.expected || isValid && contact != expectedContact {
			t.Errorf("%+v: actual validity %t with contact %+v", test, isValid, contact)
		}
		if _, isQuery := parseQuery(packet); isQuery {
			t.Errorf("%+v: the response was parsed as a query", test)
		}
	}
}

func FuzzParsePacket(f *testing.F) {
	_, response := encodeTestResponse(f, "192.168.1.7:9978")
	query, err := new(newQuery()).Pack()
	if _, isQuery := parseQuery(query); err != nil || !isQuery {
		f.Fatalf("query %x is not recognized: %v", query, err)
	}
	f.Add(response)
	f.Add(query)
	subnet := netip.MustParsePrefix("192.168.1.2/24")
	f.Fuzz(func(t *testing.T, packet []byte) {
		_, isQuery := parseQuery(packet)
		if contact, isValid := parseResponse(packet, index.Hash{1}, subnet); isValid &&
			(isQuery || !subnet.Contains(contact.Address.Addr())) {
			t.Errorf("accepted contact %+v from packet %x", contact, packet)
		}
	})
}
