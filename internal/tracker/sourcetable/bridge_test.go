package sourcetable

import (
	"slices"
	"testing"

	"pkgswarm/internal/format/discovery"
)

func TestRequesterWithOnlyBlockedSourcesGetsAReachableSharingPeer(t *testing.T) {
	const requesterID, holderID, bridgeID = 1, 2, 3
	for _, test := range []struct {
		isBlocked bool
		sharing   discovery.Sharing
		expected  bool
	}{
		{true, discovery.SharingInternet, true}, {false, discovery.SharingInternet, false},
		{true, discovery.SharingOff, false}, {true, discovery.SharingLAN, false},
	} {
		c := newCluster(1, 0)
		for id := discovery.PeerID(requesterID); id <= bridgeID; id++ {
			profile := newProfile(id)
			profile.Reachable, profile.IsPortTranslated = id == bridgeID, test.isBlocked
			if id == bridgeID {
				profile.Sharing = test.sharing
			}
			c.connectPeer(0, id, profile)
		}
		c.completeFiles(holderID, 1)
		actual := slices.Contains(listContactIDs(c.requestFiles(requesterID, newRequest(1))), bridgeID)
		if actual != test.expected {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}
