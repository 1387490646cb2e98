package transport

import (
	"net/netip"
	"testing"

	"pkgswarm/internal/format/discovery"
)

func TestIntroductionCoversOnePrivateAddressUntilThePublicAddressChanges(t *testing.T) {
	site := discovery.Site{Name: "berlin"}
	members, address := newSiteMembers(site), netip.MustParseAddr("fd12:3456:789a::1")
	introduce := func(address netip.Addr) bool {
		contact := discovery.Contact{ID: 7, Address: netip.AddrPortFrom(address, 9978), Local: true}
		contact.SiteProof = site.ComputeProof(contact.ID, contact.Address)
		return members.recordContact(contact)
	}
	if introduce(address) {
		t.Error("before a tracker has observed this host: expected no member")
	}
	members.setObservedAddress(netip.MustParseAddr("203.0.113.1"))
	for _, other := range []string{"198.51.100.1", "127.0.0.1", "169.254.1.1"} {
		if introduce(netip.MustParseAddr(other)) {
			t.Errorf("address %s: expected no member", other)
		}
	}
	if !introduce(address) || !members.isMember(7, address) {
		t.Errorf("peer 7 at %s: expected a member", address)
	}
	if members.isMember(8, address) || members.isMember(7, address.Next()) {
		t.Error("another ID or address: expected no member")
	}
	if members.setObservedAddress(netip.MustParseAddr("203.0.113.2")); members.isMember(7, address) {
		t.Error("after a change of the public address: expected no member")
	}
}
