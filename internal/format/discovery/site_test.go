package discovery

import (
	"net/netip"
	"testing"
)

func TestSiteProofBindsNameIDAndAddress(t *testing.T) {
	site, address := Site{Name: "berlin"}, netip.MustParseAddrPort("10.1.2.3:9978")
	valid := Contact{ID: 7, Address: address, Local: true, SiteProof: site.ComputeProof(7, address)}
	if !site.HasValidProof(valid) {
		t.Errorf("contact %+v: expected a valid proof", valid)
	}
	for name, change := range map[string]func(*Contact){
		"other ID":             func(c *Contact) { c.ID++ },
		"other address":        func(c *Contact) { c.Address = netip.MustParseAddrPort("10.1.2.4:9978") },
		"other port":           func(c *Contact) { c.Address = netip.MustParseAddrPort("10.1.2.3:9979") },
		"other public address": func(c *Contact) { c.Local = false },
		"other name":           func(c *Contact) { c.SiteProof = Site{Name: "paris"}.ComputeProof(7, address) },
		"no name":              func(c *Contact) { c.SiteProof = 0 },
	} {
		contact := valid
		if change(&contact); site.HasValidProof(contact) || (Site{}).HasValidProof(contact) {
			t.Errorf("%s: expected an invalid proof in %+v", name, contact)
		}
	}
}

func TestSiteGroupRequiresObservedAddressInTheSameNetworks(t *testing.T) {
	deriveGroup := func(observedAddress string, networks ...string) AddressGroup {
		var site Site
		for _, network := range networks {
			site.Networks = append(site.Networks, netip.MustParsePrefix(network))
		}
		group, _ := site.DeriveGroup(netip.MustParseAddr(observedAddress))
		return group
	}
	expected := deriveGroup("203.0.113.1", "10.0.0.0/8", "203.0.113.0/28")
	if actual := deriveGroup("203.0.113.2", "203.0.113.2/28", "10.0.0.0/8", "10.0.0.0/8"); actual != expected {
		t.Errorf("equivalent networks: expected group %x, actual %x", expected, actual)
	}
	if actual := deriveGroup("198.51.100.1", "10.0.0.0/8", "203.0.113.0/28"); actual != 0 {
		t.Errorf("address outside the networks: expected no group, actual %x", actual)
	}
	if actual := deriveGroup("198.51.100.1", "10.0.0.0/8", "203.0.113.0/28", "198.51.100.1/32"); actual == expected {
		t.Errorf("a further network: expected another group than %x", expected)
	}
}
