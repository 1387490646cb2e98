package sourcetable

import (
	"maps"
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// The model is the set of members of each file. Samples are not full, so the tables must agree with it.
func TestCoverMatchesModelAfterChurnAndLinkFailures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCluster(3, 0)
		members := map[discovery.PeerID]map[index.BlobKey]bool{}
		isRelay, wasDownloader := map[[2]uint64]bool{}, map[[2]uint64]bool{}
		drawID, drawKey := rapid.Uint64Range(1, 20), rapid.Uint64Range(1, 6)
		for range rapid.IntRange(0, 150).Draw(t, "stepCount") {
			id, key := discovery.PeerID(drawID.Draw(t, "id")), index.BlobKey(drawKey.Draw(t, "key"))
			if members[id] == nil {
				members[id] = map[index.BlobKey]bool{}
				c.connectPeer(int(key%3), id, newProfile(id))
			}
			switch rapid.IntRange(0, 9).Draw(t, "action") {
			case 0, 1, 2:
				isRelay[[2]uint64{uint64(id), uint64(key)}] = false
				c.sendAnnounce(id, discovery.Announce{Completed: []index.BlobKey{key}})
				members[id][key] = true
			case 3, 4, 5:
				options := rapid.IntRange(0, 7).Draw(t, "options")
				request := discovery.FileRequest{
					Key: key, Size: 1, SourceCount: 2, MirrorMiss: options&1 != 0, Slow: options&2 != 0,
					Relay: options&4 != 0,
				}
				c.sendAnnounce(id, discovery.Announce{Requests: []discovery.FileRequest{request, request}})
				isRelay[[2]uint64{uint64(id), uint64(key)}] = request.Relay
				if !request.Relay {
					wasDownloader[[2]uint64{uint64(id), uint64(key)}] = true
				}
				members[id][key] = true
			case 6:
				c.sendAnnounce(id, discovery.Announce{Removed: []index.BlobKey{key}})
				members[id][key] = false
			case 7:
				c.homes[id].RemovePeer(id)
				delete(members, id)
			case 8:
				c.unlinkTables(c.tables[key%3], c.tables[(key+1)%3])
				c.linkTables(c.tables[key%3], c.tables[(key+1)%3])
			default:
				c.deliverUpdates()
				// No decision is pending, so only a current downloader can still count as one.
				maps.DeleteFunc(wasDownloader, func(pair [2]uint64, _ bool) bool {
					return !members[discovery.PeerID(pair[0])][index.BlobKey(pair[1])]
				})
			}
		}
		c.advanceTime(lostPeerRetention)
		for id := range members {
			if queries := c.homes[id].peers.Load(id).local.queries; len(queries) > 0 {
				t.Fatalf("peer %d: unanswered queries %v", id, queries)
			}
		}

		var announce discovery.Announce
		for _, id := range rapid.SliceOfN(drawID, 0, 4).Draw(t, "neighbors") {
			announce.Neighbors = append(announce.Neighbors, discovery.PeerID(id))
		}
		for key := range index.BlobKey(6) {
			announce.Requests = append(announce.Requests, discovery.FileRequest{
				Key: key + 1, SourceCount: rapid.IntRange(0, 8).Draw(t, "sourceCount"),
			})
		}
		c.sendAnnounce(100, announce)
		reply := c.takeReply(100)
		contacts := listContactIDs(reply)
		if len(reply.Files) < len(announce.Requests) || slices.ContainsFunc(contacts, func(id discovery.PeerID) bool {
			return members[id] == nil || slices.Contains(announce.Neighbors, id)
		}) {
			t.Fatalf("reply %v lacks a file, or has a neighbor or a departed peer", reply)
		}
		for _, file := range reply.Files {
			availableCount, coveredCount, relayCount, minRelayCount := 0, 0, 0, 0
			for id, keys := range members {
				if keys[file.Key] {
					availableCount++
					if isRelay[[2]uint64{uint64(id), uint64(file.Key)}] {
						relayCount++
						if !wasDownloader[[2]uint64{uint64(id), uint64(file.Key)}] {
							minRelayCount++
						}
					}
					if slices.Contains(contacts, id) || slices.Contains(announce.Neighbors, id) {
						coveredCount++
					}
				}
			}
			// A relay counts as a downloader if the decision on its earlier request as one arrives later.
			uncounted := availableCount - file.HolderCount - file.DownloaderCount
			neededCount := min(availableCount, announce.Requests[file.Key-1].SourceCount)
			if uncounted < minRelayCount || uncounted > relayCount || coveredCount < neededCount {
				t.Fatalf("%+v: %d sources are available, %d are covered", file, availableCount, coveredCount)
			}
		}
	})
}

func TestCoverPrefersOnePeerWithEveryFile(t *testing.T) {
	c := newCluster(1, 0)
	var requests []discovery.FileRequest
	for key := range index.BlobKey(3000) {
		c.completeFiles(1, key)
		c.completeFiles(discovery.PeerID(key+2), key)
		requests = append(requests, discovery.FileRequest{Key: key, SourceCount: 1})
	}
	if contacts := listContactIDs(c.requestFiles(9999, requests...)); !slices.Equal(contacts, []discovery.PeerID{1}) {
		t.Errorf("contacts: expected [1], actual %v", contacts)
	}
}

func TestContactCountExceedsTargetOnlyForFirstSources(t *testing.T) {
	for fileCount, expected := range map[int]int{10: 40, 30: TargetContactCount, 100: 100, 400: MaxContactCount} {
		c := newCluster(1, 0)
		var requests []discovery.FileRequest
		for key := range index.BlobKey(fileCount) {
			for offset := range discovery.PeerID(5) {
				c.completeFiles(5*discovery.PeerID(key)+offset+1, key)
			}
			requests = append(requests, newRequest(key))
		}
		expectEqual(t, "contacts", expected, len(c.requestFiles(9999, requests...).Contacts))
	}
}

func TestEarlyAnnouncersAreNotGivenToEverybody(t *testing.T) {
	c := newCluster(3, 0)
	c.completeFiles(1, 7)
	referralCounts := map[discovery.PeerID]int{}
	for id := range discovery.PeerID(3000) {
		for _, contact := range c.requestFiles(id+2, discovery.FileRequest{Key: 7, SourceCount: 16}).Contacts {
			referralCounts[contact.ID]++
			if referralCounts[contact.ID] > 250 {
				t.Fatalf("peer %d was given to over 250 of the first %d requesters", contact.ID, id+1)
			}
		}
	}
}

func TestFastUplinksGetMoreReferrals(t *testing.T) {
	c := newCluster(3, 0)
	c.sendAnnounce(1, discovery.Announce{Completed: []index.BlobKey{7}, UploadRate: 2_500_000})
	c.sendAnnounce(2, discovery.Announce{Completed: []index.BlobKey{7}, UploadRate: 250_000})
	c.deliverUpdates()
	referralCounts := map[discovery.PeerID]int{}
	for range 400 {
		referralCounts[c.requestFiles(3, discovery.FileRequest{Key: 7, SourceCount: 1}).Contacts[0].ID]++
	}
	if referralCounts[1] < 2*referralCounts[2] || referralCounts[2] == 0 {
		t.Errorf("referrals: expected at least twice as many for peer 1 and some for peer 2, actual %v", referralCounts)
	}
}

func TestUnreachableRequesterGetsTheOnlyReachableHolder(t *testing.T) {
	c := newCluster(1, 0)
	for id := discovery.PeerID(1); id <= 520; id++ {
		profile := newProfile(id)
		profile.Reachable = id == 1
		c.connectPeer(0, id, profile)
		if id <= 500 {
			c.completeFiles(id, 7)
		} else if contacts := listContactIDs(c.requestFiles(id, newRequest(7))); !slices.Contains(contacts, 1) ||
			len(contacts) != 4 {
			t.Errorf("requester %d: expected 4 contacts including 1, actual %v", id, contacts)
		}
	}
}

func TestOneAddressGroupEnumeratesLimitedHolders(t *testing.T) {
	c := newCluster(1, 0)
	for id := range discovery.PeerID(500) {
		c.completeFiles(id+1, 7)
	}
	var seen []discovery.PeerID
	for id := discovery.PeerID(1000); id < 1100; id++ {
		c.connectPeer(0, id, newProfile(1000))
		c.sendAnnounce(id, discovery.Announce{
			Requests: []discovery.FileRequest{{Key: 7, SourceCount: 1000}}, Neighbors: seen,
		})
		seen = append(seen, listContactIDs(c.takeReply(id))...)
		c.tables[0].RemovePeer(id)
	}
	expectEqual(t, "enumerated holders", MaxVisibleHolderCount, len(seen))
}

func TestLANAddressGoesFirstAndOnlyToTheSameAddressGroup(t *testing.T) {
	c := newCluster(1, 0)
	lanAddress := netip.MustParseAddrPort("192.168.1.5:7000")
	for id, group := range []discovery.PeerID{1, 1, 1, 4} {
		c.connectPeer(0, discovery.PeerID(id+1), Profile{
			Description: newProfile(group).Description, LANAddress: lanAddress,
		})
	}
	c.completeFiles(1, 7)
	expectEqual(t, "contact for another address group", discovery.Contact{
		ID: 1, Address: newProfile(1).Address, Reachable: true,
	}, c.requestFiles(4, newRequest(7)).Contacts[0])
	for id := range discovery.PeerID(2000) {
		c.completeFiles(id+10, 7)
	}
	contacts := c.requestFiles(2, newRequest(7)).Contacts
	expectEqual(t, "first contact", discovery.Contact{ID: 1, Address: lanAddress, Reachable: true, Local: true},
		contacts[0])
	expectEqual(t, "contacts, without the LAN peer that lacks the file", 5, len(contacts))
}

func TestContactsRespectAddressFamilyAndScope(t *testing.T) {
	const ipv4, ipv6 = "198.18.0.1:7000", "[2001:db8:1::1]:7000"
	const otherIPv4, otherIPv6 = "198.19.0.1:7000", "[2001:db8:2::1]:7000"
	for _, test := range []struct {
		holder, holderIPv6, requester, expected string
		requesterHasIPv6                        bool
	}{
		{holder: ipv6, requester: otherIPv6, expected: ipv6},
		{holder: ipv6, requester: otherIPv4},
		{holder: ipv6, requester: otherIPv4, requesterHasIPv6: true, expected: ipv6},
		{holder: ipv4, requester: otherIPv6},
		{holder: ipv4, holderIPv6: ipv6, requester: otherIPv6, expected: ipv6},
		{holder: ipv4, holderIPv6: ipv6, requester: otherIPv4, expected: ipv4},
		{holder: ipv4, holderIPv6: ipv6, requester: otherIPv4, requesterHasIPv6: true, expected: ipv6},
		{holder: "10.0.0.1:7000", requester: ipv4},
		{holder: "10.0.0.1:7000", requester: "10.1.0.1:7000", expected: "10.0.0.1:7000"},
		{holder: "127.0.0.1:7000", requester: "10.1.0.1:7000"},
	} {
		c := newCluster(2, 0)
		c.connectPeer(0, 1, Profile{Description: Description{Address: netip.MustParseAddrPort(test.holder)}})
		c.connectPeer(1, 2, Profile{
			Description: Description{Address: netip.MustParseAddrPort(test.requester), HasIPv6: test.requesterHasIPv6},
		})
		c.completeFiles(1, 7)
		if test.holderIPv6 != "" {
			c.tables[0].SetReachable(1, netip.MustParseAddrPort(test.holderIPv6))
			c.deliverUpdates()
		}
		actual := ""
		for _, contact := range c.requestFiles(2, newRequest(7)).Contacts {
			actual += contact.Address.String()
		}
		if actual != test.expected {
			t.Errorf("%+v: actual %q", test, actual)
		}
	}
}

func TestCoverAvoidsHolePunchesThroughTranslatedPorts(t *testing.T) {
	c := newCluster(1, 0)
	const requesterID, punchableID = 1, 2
	for id := discovery.PeerID(1); id <= 4; id++ {
		profile := newProfile(id)
		profile.Reachable, profile.IsPortTranslated = false, id > punchableID
		if c.connectPeer(0, id, profile); id != requesterID {
			c.completeFiles(id, 1)
		}
	}
	expectEqual(t, "blocked sources", 2,
		c.requestFiles(requesterID, discovery.FileRequest{Key: 1}).Files[0].BlockedCount)
	for range 10 {
		contacts := listContactIDs(c.requestFiles(requesterID, discovery.FileRequest{Key: 1, SourceCount: 1}))
		if !slices.Equal(contacts, []discovery.PeerID{punchableID}) {
			t.Fatalf("contacts: expected [%d], actual %v", punchableID, contacts)
		}
	}
}
