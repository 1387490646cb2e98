package trackerwire

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"pkgswarm/internal/format/discovery"
)

func TestContactWithSiteProofSurvivesEncoding(t *testing.T) {
	for _, address := range []string{"10.1.2.3:9978", "[fd00::1]:9978"} {
		expected := discovery.Contact{ID: 7, Address: netip.MustParseAddrPort(address), Local: true, SiteProof: 99}
		if actual, err := DecodeContact(EncodeContact(expected)); err != nil || actual != expected {
			t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	}
}

func TestSiteNetworksAreValidated(t *testing.T) {
	expected := []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16"), netip.MustParsePrefix("fd00::/48")}
	encoded := EncodeSiteNetworks(discovery.Site{Networks: expected})
	if actual, err := DecodeSiteNetworks(encoded); err != nil || !slices.Equal(actual.Networks, expected) {
		t.Errorf("expected %v, actual %v, error %v", expected, actual.Networks, err)
	}
	tooMany := slices.Repeat(encoded[:1], discovery.MaxSiteNetworkCount+1)
	for _, malformed := range [][][]byte{{{}}, {{8}}, {{10, 0, 0, 0, 33}}, {{10, 0, 8}}, tooMany} {
		if _, err := DecodeSiteNetworks(malformed); !errors.Is(err, ErrMalformed) {
			t.Errorf("networks %v: expected error %v, actual %v", malformed, ErrMalformed, err)
		}
	}
}
