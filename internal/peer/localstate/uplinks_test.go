package localstate

import (
	"net/netip"
	"testing"
)

func TestUplinkRatesOfTheLatestNetworksAreKept(t *testing.T) {
	var state State
	for networkIndex := range byte(maxUplinkCount + 1) {
		network := DeriveNetwork(netip.AddrFrom4([4]byte{10, networkIndex, 0, 1}))
		for _, rate := range []int64{500, 1000, 1100, 0} {
			state.RecordUplink(Uplink{network, rate})
		}
	}
	expectedRates := map[string]int64{"10.0.0.1": 0, "10.1.7.7": 1000, "::ffff:10.8.0.1": 1000, "::1": 0}
	for address, expected := range expectedRates {
		if actual := state.FindUplinkRate(DeriveNetwork(netip.MustParseAddr(address))); actual != expected {
			t.Errorf("%s: expected the rate %d, actual %d", address, expected, actual)
		}
	}
}
