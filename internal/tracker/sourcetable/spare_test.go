package sourcetable

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
)

func (c *cluster) reportWait(id discovery.PeerID, vote discovery.MirrorVote) discovery.SpareGrant {
	c.sendAnnounce(id, discovery.Announce{
		Wait: &discovery.WaitReport{IsWaiting: true, NeededBytes: 1 << 20, Vote: vote},
	})
	return *c.takeReply(id).Spare
}

func TestOnlyAMajorityOfCongestionVotesEndsSpareGrants(t *testing.T) {
	for congestedPerFive, expected := range map[discovery.PeerID]bool{1: false, 4: true} {
		c := newCluster(1, 0)
		for id := range discovery.PeerID(100) {
			c.reportWait(id+1, discovery.MirrorsUnmeasured)
		}
		c.advanceTime(time.Second)
		for id := range discovery.PeerID(100) {
			if id%5 < congestedPerFive {
				for range 20 {
					c.reportWait(id+1, discovery.MirrorsCongested)
				}
			} else {
				c.reportWait(id+1, discovery.MirrorsFast)
			}
		}
		expectEqual(t, "refusal", expected, c.reportWait(1, discovery.MirrorsUnmeasured).IsRefused)
		for id := range discovery.PeerID(99) {
			c.tables[0].RemovePeer(id + 2)
		}
		expectEqual(t, "refusal after the others have left", false,
			c.reportWait(1, discovery.MirrorsUnmeasured).IsRefused)
	}
}

func TestAllTrackersTogetherGrantTheSignedMirrorRates(t *testing.T) {
	c := newCluster(3, 0)
	for _, table := range c.tables {
		table.SetPublished(Published{MirrorRates: []int64{1e6, 3e6}})
	}
	var total int64
	for range time.Minute / MaintenanceInterval {
		c.advanceTime(MaintenanceInterval)
		for id := range discovery.PeerID(9) {
			total += c.reportWait(id+1, discovery.MirrorsFast).Bytes
		}
	}
	expectBetween(t, "MB in a minute at 4 MB/s", 236, 244, total/1e6)
}

func TestStandingGrantIsRevokedOnceANewReportWouldNotGetIt(t *testing.T) {
	for expected, change := range map[discovery.SpareGrant]func(*Table){
		{IsRefused: true}: func(table *Table) { table.spare.clientLimit = 0 },
		{}:                func(table *Table) { table.SetPublished(Published{MirrorRates: []int64{1e6}}) },
	} {
		c := newCluster(1, 0)
		for _, id := range []discovery.PeerID{1, 1, 2} {
			expectEqual(t, "standing grant", true, c.reportWait(id, discovery.MirrorsUnmeasured).IsStanding)
		}
		c.sendAnnounce(2, discovery.Announce{Wait: &discovery.WaitReport{}})
		c.advanceTime(time.Minute)
		expectEqual(t, "messages while grants are given", 0, len(c.replies))
		change(c.tables[0])
		c.advanceTime(MaintenanceInterval)
		expectEqual(t, "receivers of a revocation", 1, len(c.replies))
		expectEqual(t, "revocation", expected, *c.takeReply(1).Spare)
		c.advanceTime(time.Minute)
		expectEqual(t, "later messages", 0, len(c.replies))
	}
}

func TestGranteesThatNoLongerWaitAreForgotten(t *testing.T) {
	c := newCluster(1, 0)
	for id := range discovery.PeerID(10) {
		c.reportWait(id+1, discovery.MirrorsUnmeasured)
		c.tables[0].RemovePeer(id)
	}
	c.advanceTime(MaintenanceInterval)
	expectEqual(t, "grantees", 1, len(c.tables[0].spare.grantees))
}
