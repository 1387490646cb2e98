package replication

import (
	"math"
	"os"
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// startCompleteSwarm returns an origin and running replicas that all have the returned blobs.
func startCompleteSwarm(t *testing.T, replicaCount, blobCount int) (*testOrigin, []*testReplica, []index.Blob) {
	t.Helper()
	swarm, replicas := newTestSwarm(t, replicaCount)
	for _, replica := range replicas {
		replica.start()
	}
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, blobCount)
	testcheck.RequireNoError(t, o.publishBlobs(blobs))
	o.waitForCopies(1 + replicaCount)
	return o, replicas, blobs
}

func TestPublishChecksEveryFileOfACountedReplica(t *testing.T) {
	t.Parallel()
	o, replicas, blobs := startCompleteSwarm(t, 1, 2*sweepBatchSize)
	for _, blob := range blobs {
		testcheck.RequireNoError(t, os.Remove(replicas[0].store().FormatPath(blob.SHA256)))
	}
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(10_000, 1)))
	if !replicas[0].hasAll(blobs...) {
		t.Errorf("expected all %d earlier files at the replica after the publish", len(blobs))
	}
}

func TestIncompleteOriginDoesNotCountBesideAMajorityOfReplicas(t *testing.T) {
	t.Parallel()
	o, _, blobs := startCompleteSwarm(t, 2, 2)
	testcheck.RequireNoError(t, o.store.Remove(blobs[0].SHA256))
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(10, 1)))
	if status := o.ReadStatus(); status.CopyCount != 2 || !status.IsOriginIncomplete {
		t.Errorf("expected 2 copies without the origin, actual %+v", status)
	}
}

func TestRequiredServersGetTheFileThatOnlyOneReplicaHas(t *testing.T) {
	t.Parallel()
	o, replicas, blobs := startCompleteSwarm(t, 2, 1)
	testcheck.RequireNoError(t, o.store.Remove(blobs[0].SHA256))
	testcheck.RequireNoError(t, replicas[0].store().Remove(blobs[0].SHA256))
	o.update(func() { o.restoreBlob = func(blob index.Blob) { o.storeBlobs(blob.Key, 1) } })
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(10, 1)))
	if !o.store.IsComplete(blobs[0].SHA256) {
		t.Error("expected the file at the origin, because one replica is no majority")
	}
}

func TestPublishFailsIfTheRequiredOriginCannotFetchAFile(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replicas[0].start()
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 1)
	testcheck.RequireNoError(t, o.publishBlobs(blobs))
	o.stop()
	rebuilt := startTestOrigin(t, swarm, heartbeatInterval)
	rebuilt.update(func() { rebuilt.manifest = o.manifest })
	testcheck.WaitUntil(t, "a complete replica", rebuilt.HasCompleteReplica)
	testcheck.RequireError(t, rebuilt.publishBlobs(rebuilt.storeBlobs(10, 1)), ErrNoMajority)
}

func TestFileThatNoServerHasIsReportedAndBlocksNothing(t *testing.T) {
	t.Parallel()
	o, replicas, blobs := startCompleteSwarm(t, 1, 2)
	testcheck.RequireNoError(t, o.store.Remove(blobs[0].SHA256))
	testcheck.RequireNoError(t, replicas[0].store().Remove(blobs[0].SHA256))
	replicaCopy, err := o.prepareGeneration(o.storeBlobs(10, 1))
	defer replicaCopy.End()
	if unavailable := replicaCopy.Unavailable; err != nil || len(unavailable) != 1 || unavailable[0].Blob != blobs[0] {
		t.Errorf("expected only %s as unavailable, actual %v, error %v", blobs[0].SHA256, unavailable, err)
	}
}

func TestVerificationFindsACorruptFileAndNamesASilentReplica(t *testing.T) {
	t.Parallel()
	o, replicas, blobs := startCompleteSwarm(t, 2, 2)
	replicas[1].stop()
	path := replicas[0].store().FormatPath(blobs[0].SHA256)
	corrupt := make([]byte, blobs[0].Size)
	testcheck.RequireNoError(t, os.WriteFile(path, corrupt, 0o600))
	failures := o.VerifyReplicas(t.Context(), o.listRosterReplicas(), func(int64, int64) {})
	if content, _ := os.ReadFile(path); len(failures) != 1 || slices.Equal(content, corrupt) {
		t.Errorf("expected 1 failure and no corrupt file, actual %v and %d bytes", failures, len(content))
	}
}

func TestFailedPublishReleasesItsFilesBeforeTheNextOne(t *testing.T) {
	t.Parallel()
	o, replicas, _ := startCompleteSwarm(t, 1, 1)
	abandoned := o.storeBlobs(10, 1)[0].SHA256
	_, replicaCopy := o.StartCopy(t.Context())
	replicaCopy.AddContents(abandoned)
	pins := replicas[0].receiver.Load().config.Pins
	testcheck.WaitUntil(t, "the pin", func() bool { return pins.IsPinned(abandoned) })
	replicaCopy.ReleaseContents(func(index.Hash) bool { return false })
	replicaCopy.End()
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(20, 1)))
	if pins.IsPinned(abandoned) {
		t.Error("expected no pin of the failed publish, although the origin still stores its file")
	}
}

func TestPinsOfAFailedGenerationEndOnceItIsDecided(t *testing.T) {
	t.Parallel()
	o, replicas, live := startCompleteSwarm(t, 1, 1)
	abandoned := o.storeBlobs(10, 1)
	replicaCopy, err := o.prepareGeneration(abandoned)
	testcheck.RequireNoError(t, err)
	replicaCopy.End()
	o.update(func() { o.lastDecided = o.manifest.Generation + 1 })
	pins := replicas[0].receiver.Load().config.Pins
	testcheck.WaitUntil(t, "the end of the pin", func() bool { return !pins.IsPinned(abandoned[0].SHA256) })
	if !pins.IsPinned(live[0].SHA256) {
		t.Error("expected the pin of the live file")
	}
}

func TestReplicaThatReturnsToAMemorySnapshotGetsTheLaterFilesBeforeItCounts(t *testing.T) {
	t.Parallel()
	o, replicas, _ := startCompleteSwarm(t, 1, 1)
	receiver := replicas[0].receiver.Load()
	serial, lossCount := receiver.pinSerial.Load(), receiver.inventory.lossCount.Load()
	later := o.storeBlobs(10, 1)
	testcheck.RequireNoError(t, o.publishBlobs(later))
	testcheck.RequireNoError(t, receiver.config.Pins.unpinContents(listHashes(later), math.MaxUint64, 0))
	replicas[0].collectGarbage()
	receiver.pinSerial.Store(serial)
	receiver.inventory.lossCount.Store(lossCount)
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(20, 1)))
	if !replicas[0].hasAll(later...) {
		t.Error("expected the file that was published after the snapshot")
	}
}
