package sourcetable

import (
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// creditFile gives peer 1 the first lease of a 100 MiB file, and makes it a holder.
func (c *cluster) creditFile(key index.BlobKey) {
	c.requestFiles(1, discovery.FileRequest{Key: key, Size: 100 << 20})
	c.completeFiles(1, key)
	c.advanceTime(MaintenanceInterval)
}

// drainBudget returns the MiB of supplementary leases that peerCount peers get, with IDs from firstID.
func (c *cluster) drainBudget(key index.BlobKey, firstID, peerCount discovery.PeerID) (total int64) {
	for requestIndex := range discovery.PeerID(100) {
		c.now += optionalQueryInterval
		request := discovery.FileRequest{Key: key, Size: 2 << 20, Slow: true}
		total += c.requestFiles(firstID+requestIndex%peerCount, request).Files[0].LeaseBytes
	}
	return total >> 20
}

func expectBetween(t *testing.T, description string, low, high, actual int64) {
	t.Helper()
	if actual < low || actual > high {
		t.Errorf("%s: expected %d to %d, actual %d", description, low, high, actual)
	}
}

func TestSupplementaryLeasesFollowFirstLeases(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		c.creditFile(key)
		onePeer := c.drainBudget(key, 2, 1)
		expectBetween(t, "MiB of one peer", 30, 36, onePeer)
		expectBetween(t, "MiB of all peers", 50, 52, onePeer+c.drainBudget(key, 3, 100))
	})
}

func TestSupplementCreditExpires(t *testing.T) {
	c := newCluster(3, 0)
	c.creditFile(1)
	c.now += 2 * time.Hour
	expectBetween(t, "MiB", 1, 2, c.drainBudget(1, 2, 100))
}

func TestNewGenerationKeepsTheBudgetOnlyWhileClientsWait(t *testing.T) {
	for isWaiting, expected := range map[bool]int64{true: 52, false: 2} {
		c := newCluster(1, 0)
		c.creditFile(1)
		c.sendAnnounce(2, discovery.Announce{Wait: &discovery.WaitReport{IsWaiting: isWaiting}})
		c.tables[0].StartGeneration()
		expectBetween(t, "MiB", expected-1, expected, c.drainBudget(1, 3, 100))
	}
}

func TestPartitionedTrackersDivideTheBudget(t *testing.T) {
	c := newCluster(3, 0)
	c.creditFile(7)
	budget := c.tables[0].supplements.readBytes(c.now)
	c.unlinkTables(c.tables[0], c.tables[1])
	c.unlinkTables(c.tables[0], c.tables[2])
	for trackerIndex, expected := range []int{33, 66, 66} {
		expectEqual(t, "percent of the budget", expected,
			int(100*c.tables[trackerIndex].supplements.readBytes(c.now)/budget))
	}
}

func TestRequestsForUnpublishedKeysDoNotChangeTheBudget(t *testing.T) {
	c := newCluster(3, 0)
	for _, table := range c.tables {
		table.SetPublished(Published{NextPieceNumber: 10_000})
	}
	c.creditFile(1)
	for _, key := range []index.BlobKey{9_999, 20_000, index.DeriveUnnumberedKey(index.Hash{1})} {
		c.requestFiles(200, discovery.FileRequest{Key: key, Size: index.MaxBlobSize})
		c.completeFiles(200, key)
		expectEqual(t, "MiB for an unpublished key", 0, c.drainBudget(key, 201, 100))
	}
	c.advanceTime(MaintenanceInterval)
	expectBetween(t, "MiB", 50, 52, c.drainBudget(1, 2, 100))
}

func TestSupplementsKeepTheSignedMirrorRates(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster, key index.BlobKey) {
		c.creditFile(key)
		for _, table := range c.tables {
			table.SetPublished(Published{MirrorRates: []int64{2 << 20}})
		}
		// The requests take 2 s. The overdraft adds 4 MiB, and the burst and the last supplement up to 1 MiB each.
		expectBetween(t, "MiB in 2 s at 2 MiB/s", 8, 10, c.drainBudget(key, 2, 100))
	})
}
