package sourcetable

import (
	"fmt"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// runOnClusters runs test with one and with three trackers, on keys that have different owners.
func runOnClusters(t *testing.T, test func(t *testing.T, c *cluster, key index.BlobKey)) {
	for _, trackerCount := range []int{1, 3} {
		for key := range index.BlobKey(trackerCount * trackerCount) {
			t.Run(fmt.Sprintf("trackers=%d/key=%d", trackerCount, key+1), func(t *testing.T) { test(t, newCluster(trackerCount, 0), key+1) })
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
				expectEqual(t, "file replies", 1, len(reply.Files))
				leaseBytes += reply.Files[0].LeaseBytes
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
		expectEqual(t, "reply", discovery.FileReply{Key: key, HolderCount: 1}, c.requestFiles(2, newRequest(key)).Files[0])
		c.sendAnnounce(2, discovery.Announce{Removed: []index.BlobKey{key}})
		expectEqual(t, "lease of the holder that has lost its copy", testFileSize, c.requestLease(1, key))
	})
}

func TestPeerThatDoesNotUploadIsNoSourceAndBlocksNoLease(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for id, sharing := range map[discovery.PeerID]discovery.Sharing{1: discovery.SharingOff, 2: discovery.SharingLAN} {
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

func TestMirrorMissGivesOriginAccessToLimitedDownloadersAndRelays(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for id := range discovery.PeerID(5) {
			expectEqual(t, "access before the miss", false, c.requestFiles(id+1, newRequest(key)).Files[0].OriginAccess)
		}
		c.sendAnnounce(1, discovery.Announce{Requests: []discovery.FileRequest{{Key: key, Size: testFileSize, MirrorMiss: true}}})
		for id := discovery.PeerID(1); id <= 120; id++ {
			isRelay := id > 100
			if id > 5 {
				c.sendAnnounce(id, discovery.Announce{Requests: []discovery.FileRequest{{Key: key, Size: testFileSize, Relay: isRelay}}})
			}
			files := c.takeReply(id).Files
			expected := id <= MaxOriginAccessCount || (isRelay && id <= 100+MaxOriginAccessCount)
			expectEqual(t, fmt.Sprintf("access of peer %d", id), expected, files[len(files)-1].OriginAccess)
		}
	})
}

func TestSupplementaryLeasesFollowFirstLeasesAndExpire(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		request := discovery.FileRequest{Key: key, Size: 101 << 20}
		sumSupplements := func(requestCount int) (total int64) {
			for range requestCount {
				c.now += optionalQueryInterval
				total += c.requestFiles(2, request).Files[0].LeaseBytes
			}
			return total
		}
		c.requestFiles(1, request)
		c.completeFiles(1, key)
		request.Slow = true
		if key%2 == 0 {
			c.now += 15 * time.Minute
			expectEqual(t, "bytes after the credit has expired", 1<<20, sumSupplements(50))
		} else {
			expectEqual(t, "bytes, two thirds of the credit", 42<<20, sumSupplements(50))
			request.Key++
			c.completeFiles(1, request.Key)
			expectEqual(t, "bytes of a second file, whichever tracker owns it", 14<<20, sumSupplements(50))
		}
	})
}

func TestDeferredLeasesSpareNewFiles(t *testing.T) {
	c := newCluster(1, 0)
	c.tables[0].DeferLeases(100, 5*time.Second)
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
		expectEqual(t, "leases during the failover", 0, c.requestLease(2, leasedKey)+c.requestLease(2, heldKey)+c.requestLease(2, newKey))

		c.advanceTime(3 * time.Second)
		c.connectPeer(1, 3, newProfile(3))
		expectEqual(t, "renewal after the failover", testFileSize, c.requestLease(3, leasedKey))
		c.advanceTime(LostPeerRetention - 2*time.Second)
		expectEqual(t, "lease beside the renewed one", 0, c.requestLease(2, leasedKey))
		expectEqual(t, "lease of a file that was not announced again", testFileSize, c.requestLease(2, heldKey))
	}
}

func TestSmallFileGetsFewOriginAccesses(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		for key, expected := range map[index.BlobKey]int{key: minOriginAccessCount + 1, key | index.DeriveUnnumberedKey(index.Hash{}): MaxOriginAccessCount} {
			accessCount := 0
			for id := range discovery.PeerID(2 * MaxOriginAccessCount) {
				files := c.requestFiles(id+1, discovery.FileRequest{Key: key, Size: bytesPerOriginAccess, MirrorMiss: true}).Files
				if files[len(files)-1].OriginAccess {
					accessCount++
				}
			}
			expectEqual(t, fmt.Sprintf("origin accesses for key %d", key), expected, accessCount)
		}
	})
}

func TestNewGenerationKeepsTheBudgetOnlyWhileASupplementedFileDownloads(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		expectBudget := func(description string, expected bool) {
			for _, table := range c.tables {
				table.StartGeneration()
				expectEqual(t, description, expected, table.supplements.readBytes(c.now) > 0)
			}
		}
		c.requestLease(1, key)
		c.completeFiles(1, key)
		c.requestFiles(2, discovery.FileRequest{Key: key, Size: 1000, Slow: true})
		c.requestFiles(3, discovery.FileRequest{Key: key, Size: 1000, Relay: true})
		expectBudget("budget during the download", true)
		c.completeFiles(2, key)
		expectBudget("budget after the download", false)
	})
}

func TestPartitionedTrackersDivideTheBudget(t *testing.T) {
	c := newCluster(3, 0)
	c.requestLease(1, 7)
	budget := c.tables[0].supplements.readBytes(c.now)
	c.unlinkTables(c.tables[0], c.tables[1])
	c.unlinkTables(c.tables[0], c.tables[2])
	for trackerIndex, expected := range []int{33, 66, 66} {
		expectEqual(t, "percent of the budget", expected, int(100*c.tables[trackerIndex].supplements.readBytes(c.now)/budget))
	}
}

func TestFirstLeasesRepayTheCostOfAGeneration(t *testing.T) {
	c := newCluster(1, 0)
	const peerCount = 1500
	for id := range discovery.PeerID(peerCount) {
		c.connectPeer(0, id+1, newProfile(id+1))
	}
	c.tables[0].StartGeneration()
	size := float64(testFileSize)
	credit := int64(supplementShare * size)
	for key, expected := range []int64{credit / 2, 2*credit - peerCount*generationCost, 3*credit - peerCount*generationCost} {
		c.requestLease(1, index.BlobKey(key+1))
		expectEqual(t, "budget in KiB", expected>>10, int64(c.tables[0].supplements.readBytes(c.now))>>10)
	}
}
