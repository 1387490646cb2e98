package sourcetable

import (
	"net/netip"
	"testing"

	"pkgswarm/internal/format/discovery"
)

func TestSiteGroupSpansPublicAddressesAndProofDoesNot(t *testing.T) {
	const holderProof, siteGroup = 77, 5
	lanAddress := netip.MustParseAddrPort("10.1.2.3:7000")
	for name, test := range map[string]struct {
		publicAddress string
		requester     Profile
		isLocal       bool
		expectedProof discovery.SiteProof
	}{
		"same address and a name":  {"198.18.0.1:1", Profile{SiteGroup: siteGroup, SiteProof: 1}, true, holderProof},
		"same address and no name": {"198.18.0.1:1", Profile{SiteGroup: siteGroup}, true, 0},
		"other address and a name": {"203.0.113.1:1", Profile{SiteGroup: siteGroup, SiteProof: 1}, true, 0},
		"other group":              {"203.0.113.1:1", Profile{SiteGroup: siteGroup + 2, SiteProof: 1}, false, 0},
	} {
		c := newCluster(1, 0)
		c.connectPeer(0, 1, Profile{
			Description: Description{Address: netip.MustParseAddrPort("198.18.0.1:7000"), Reachable: true},
			LANAddress:  lanAddress, SiteGroup: siteGroup, SiteProof: holderProof,
		})
		test.requester.Address, test.requester.LANAddress = netip.MustParseAddrPort(test.publicAddress), lanAddress
		c.connectPeer(0, 2, test.requester)
		c.completeFiles(1, 7)
		contact := c.requestFiles(2, newRequest(7)).Contacts[0]
		expectEqual(t, name+": is local", test.isLocal, contact.Local)
		expectEqual(t, name+": proof", test.expectedProof, contact.SiteProof)
		c.tables[0].RemovePeer(1)
		c.tables[0].RemovePeer(2)
		expectEqual(t, name+": groups after the departures", 0, len(c.tables[0].addressGroups))
	}
}
