package sourcetable

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// runOnClusters runs test with one and with three trackers, on keys that have different owners.
func runOnClusters(t *testing.T, test func(t *testing.T, c *cluster, key index.BlobKey)) {
	for _, trackerCount := range []int{1, 3} {
		for key := range index.BlobKey(trackerCount * trackerCount) {
			t.Run(fmt.Sprintf("trackers=%d/key=%d", trackerCount, key+1), func(t *testing.T) {
				test(t, newCluster(trackerCount, 0), key+1)
			})
		}
	}
}

func expectEqual[Value comparable](t *testing.T, description string, expected, actual Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: expected %v, actual %v", description, expected, actual)
	}
}

func TestConcurrentRequestersGetOneLeaseAndFindEachOther(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for _, peerCount := range []discovery.PeerID{3, 500} {
			key += 1000
			for id := range peerCount {
				c.sendAnnounce(id+1, discovery.Announce{Requests: []discovery.FileRequest{newRequest(key)}})
			}
			var leaseBytes int64
			isolatedCount := 0
			for id := range peerCount {
				reply := c.takeReply(id + 1)
				isGrantedLater := len(reply.Files) == 2 && (reply.Files[0].OriginAccess || reply.Files[1].OriginAccess)
				expectEqual(t, "one reply, besides a grant of origin access", true,
					len(reply.Files) == 1 || isGrantedLater)
				for _, file := range reply.Files {
					leaseBytes += file.LeaseBytes
				}
				if len(reply.Contacts) == 0 {
					isolatedCount++
				}
			}
			expectEqual(t, "leased bytes", testFileSize, leaseBytes)
			expectEqual(t, "at most one requester without contacts", true, isolatedCount <= 1)
		}
	})
}

func TestLeasePassesToNextRequesterWhenItEnds(t *testing.T) {
	for name, endLease := range map[string]func(*cluster, index.BlobKey){
		"removal": func(c *cluster, key index.BlobKey) {
			c.sendAnnounce(1, discovery.Announce{Removed: []index.BlobKey{key}})
		},
		"disconnect": func(c *cluster, _ index.BlobKey) { c.homes[1].RemovePeer(1) },
		"expiry":     func(c *cluster, _ index.BlobKey) { c.advanceTime(LeaseDuration) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
				for range 3 {
					expectEqual(t, "first or renewed lease", testFileSize, c.requestLease(1, key))
					c.advanceTime(LeaseDuration - time.Second)
					expectEqual(t, "lease beside a live one", 0, c.requestLease(2, key))
				}
				endLease(c, key)
				c.deliverUpdates()
				expectEqual(t, "next lease", testFileSize, c.requestLease(2, key))
			})
		})
	}
}

func TestFileWithHolderGetsNoLease(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		c.requestLease(1, key)
		c.completeFiles(1, key)
		c.advanceTime(2 * LeaseDuration)
		expectEqual(t, "reply", discovery.FileReply{Key: key, HolderCount: 1},
			c.requestFiles(2, newRequest(key)).Files[0])
		c.sendAnnounce(2, discovery.Announce{Removed: []index.BlobKey{key}})
		expectEqual(t, "lease of the holder that has lost its copy", testFileSize, c.requestLease(1, key))
	})
}

func TestPeerThatDoesNotUploadIsNoSourceAndBlocksNoLease(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for id, sharing := range map[discovery.PeerID]discovery.Sharing{
			1: discovery.SharingOff, 2: discovery.SharingLAN,
		} {
			c.connectPeer(0, id, Profile{Description: newProfile(id).Description, Sharing: sharing})
			expectEqual(t, "lease without uploads", testFileSize, c.requestLease(id, key))
			c.completeFiles(id, key)
		}
		reply := c.requestFiles(3, newRequest(key))
		expectEqual(t, "reply", discovery.FileReply{Key: key, LeaseBytes: testFileSize}, reply.Files[0])
		expectEqual(t, "contacts", 0, len(reply.Contacts))
		expectEqual(t, "lease without uploads beside a live one", 0, c.requestLease(1, key))
		expectEqual(t, "contacts of a LAN-only peer", 0, len(c.requestFiles(2, newRequest(key)).Contacts))
	})
}

func TestOriginAccessWithoutAMirrorMissNeedsSeveralDownloadersAndNoHolder(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		c.sendAnnounce(100, discovery.Announce{Completed: []index.BlobKey{key + 1000}})
		c.deliverUpdates()
		for id := range discovery.PeerID(5) {
			expectEqual(t, "access beside a holder", false,
				c.requestFiles(id+1, newRequest(key+1000)).Files[0].OriginAccess)
		}
		for id := range discovery.PeerID(5) {
			hasAccess := slices.ContainsFunc(c.requestFiles(id+1, newRequest(key)).Files,
				func(file discovery.FileReply) bool { return file.OriginAccess })
			expectEqual(t, fmt.Sprintf("access of downloader %d", id+1), id+1 >= minOriginDemand, hasAccess)
		}
	})
}

func TestMirrorMissGivesOriginAccessToLimitedDownloadersAndRelays(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for id := range discovery.PeerID(1) {
			expectEqual(t, "access before the miss", false, c.requestFiles(id+1, newRequest(key)).Files[0].OriginAccess)
		}
		c.sendAnnounce(1, discovery.Announce{
			Requests: []discovery.FileRequest{{Key: key, Size: testFileSize, MirrorMiss: true}},
		})
		for id := discovery.PeerID(1); id <= 120; id++ {
			isRelay := id > 100
			if id > 1 {
				c.sendAnnounce(id, discovery.Announce{
					Requests: []discovery.FileRequest{{Key: key, Size: testFileSize, Relay: isRelay}},
				})
			}
			files := c.takeReply(id).Files
			expected := id <= MaxOriginAccessCount || (isRelay && id <= 100+MaxOriginAccessCount)
			expectEqual(t, fmt.Sprintf("access of peer %d", id), expected, files[len(files)-1].OriginAccess)
		}
	})
}

// While leases are deferred, the number of downloaders alone gives no origin access.
func TestOneMirrorMissGivesOriginAccessToEarlierDownloaders(t *testing.T) {
	const key, downloaderCount = 99, MaxOriginAccessCount + 4
	c := newCluster(1, 0)
	c.tables[0].DeferLeases(key + 1)
	for id := range discovery.PeerID(downloaderCount) {
		expectEqual(t, "access before the miss", false, c.requestFiles(id+1, newRequest(key)).Files[0].OriginAccess)
	}
	c.sendAnnounce(1, discovery.Announce{
		Requests: []discovery.FileRequest{{Key: key, Size: testFileSize, MirrorMiss: true}},
	})
	accessCount := 0
	for id := range discovery.PeerID(downloaderCount) {
		files := c.takeReply(id + 1).Files
		if slices.ContainsFunc(files, func(file discovery.FileReply) bool { return file.OriginAccess }) {
			accessCount++
		}
	}
	expectEqual(t, "downloaders with access after the miss", MaxOriginAccessCount, accessCount)
}

func TestDeferredLeasesSpareNewFiles(t *testing.T) {
	c := newCluster(1, 0)
	c.tables[0].DeferLeases(100)
	expectEqual(t, "lease of an old file", 0, c.requestLease(1, 99))
	expectEqual(t, "lease of a new file", testFileSize, c.requestLease(1, 100))
	c.advanceTime(5 * time.Second)
	expectEqual(t, "lease after the delay", testFileSize, c.requestLease(1, 99))
}

func TestTrackerLossCausesNoSecondLease(t *testing.T) {
	for key := range index.BlobKey(20) {
		c := newCluster(3, 0)
		leasedKey, heldKey, newKey := key+100, key+200, key+300
		c.requestLease(3, leasedKey)
		c.completeFiles(3, heldKey)
		c.sendAnnounce(1, discovery.Announce{Requests: []discovery.FileRequest{newRequest(newKey)}})
		c.unlinkTables(c.tables[0], c.tables[1])
		c.unlinkTables(c.tables[0], c.tables[2])
		expectEqual(t, "lease of the interrupted query", testFileSize, c.takeReply(1).Files[0].LeaseBytes)
		expectEqual(t, "leases during the failover", 0,
			c.requestLease(2, leasedKey)+c.requestLease(2, heldKey)+c.requestLease(2, newKey))

		c.advanceTime(3 * time.Second)
		c.connectPeer(1, 3, newProfile(3))
		expectEqual(t, "renewal after the failover", testFileSize, c.requestLease(3, leasedKey))
		c.advanceTime(lostPeerRetention - 2*time.Second)
		expectEqual(t, "lease beside the renewed one", 0, c.requestLease(2, leasedKey))
		expectEqual(t, "lease of a file that was not announced again", testFileSize, c.requestLease(2, heldKey))
	}
}

func TestSmallFileGetsFewOriginAccesses(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for key, expected := range map[index.BlobKey]int{
			key: minOriginAccessCount + 1, key | index.DeriveUnnumberedKey(index.Hash{}): MaxOriginAccessCount,
		} {
			accessCount := 0
			for id := range discovery.PeerID(2 * MaxOriginAccessCount) {
				files := c.requestFiles(id+1, discovery.FileRequest{
					Key: key, Size: bytesPerOriginAccess, MirrorMiss: true,
				}).Files
				if files[len(files)-1].OriginAccess {
					accessCount++
				}
			}
			expectEqual(t, fmt.Sprintf("origin accesses for key %d", key), expected, accessCount)
		}
	})
}
