package sourcetable

import (
	"net/netip"
	"testing"

	"pkgswarm/internal/format/discovery"
)

func TestSameNetworkIsPreferredAndThenSameRegion(t *testing.T) {
	const requesterID = 1
	type location struct{ address, region string }
	sameNetwork := location{"198.18.9.9:7000", "west"}
	sameRegion := location{"198.19.0.1:7000", "east"}
	distant := location{"198.19.0.2:7000", "west"}
	for _, holders := range [][2]location{{sameNetwork, sameRegion}, {sameRegion, distant}} {
		preferredCount := 0
		for seed := range 200 {
			c := newCluster(1, 0)
			for range seed {
				c.tables[0].config.Random.Uint64()
			}
			for index, peer := range []location{{"198.18.0.1:7000", "east"}, holders[0], holders[1]} {
				id := discovery.PeerID(requesterID + index)
				c.connectPeer(0, id, Profile{
					Description: Description{Address: netip.MustParseAddrPort(peer.address), Reachable: true},
					Region:      peer.region,
				})
				if id != requesterID {
					c.completeFiles(id, 1)
				}
			}
			if c.requestFiles(requesterID, discovery.FileRequest{Key: 1, SourceCount: 1}).Contacts[0].ID == requesterID+
				1 {
				preferredCount++
			}
		}
		t.Logf("%v before %v: %d of 200", holders[0], holders[1], preferredCount)
		if preferredCount < 130 {
			t.Errorf("%v before %v: expected at least 130 of 200, actual %d", holders[0], holders[1], preferredCount)
		}
	}
}
