package replication

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

const (
	// shortTimeout is for publishes that must fail, and longTimeout for those that must succeed.
	shortTimeout = 2 * time.Second
	longTimeout  = time.Minute
)

func requireErrorTexts(t *testing.T, err error, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestPublishNeedsOnlyAMajorityAndTheOtherReplicaCatchesUp(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 2)
	replicas[0].start()
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 2*maxBatchFileCount+1)
	testcheck.RequireNoError(t, o.publishBlobs(blobs))
	if status := o.ReadStatus(); !replicas[0].hasAll(blobs...) || status.CopyCount != 2 {
		t.Fatalf("expected every file at the running replica and 2 copies, actual %+v", status)
	}
	replicas[1].start()
	o.waitForCopies(3)
	if !replicas[1].hasAll(blobs...) {
		t.Error("expected every file at a replica that counts")
	}
}

func TestPublishWithoutAMajorityNamesEachReplicaAndItsError(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 3)
	replicas[1].intercept = func(_ store.Operation, path string, perform func() error) error {
		if strings.HasSuffix(path, ".staged") {
			return syscall.EIO
		}
		return perform()
	}
	replicas[1].start()
	replicas[2].key = index.GenerateKey()
	replicas[2].start()
	o := startTestOrigin(t, swarm, shortTimeout)
	err := o.publishBlobs(o.storeBlobs(1, 3))
	testcheck.RequireError(t, err, ErrNoMajority)
	requireErrorTexts(t, err, replicas[0].Address+": expected an upgrade", replicas[1].Address+": store file",
		syscall.EIO.Error(), replicas[2].Address+": unexpected remote identity")
}

func TestMissingMajorityCancelsThePublishBeforeItHasAChange(t *testing.T) {
	t.Parallel()
	swarm, _ := newTestSwarm(t, 1)
	ctx, replicaCopy := startTestOrigin(t, swarm, shortTimeout).StartCopy(t.Context())
	defer replicaCopy.End()
	testcheck.WaitUntil(t, "a canceled publish", func() bool { return ctx.Err() != nil })
	testcheck.RequireError(t, context.Cause(ctx), ErrNoMajority)
}

func TestHungDiskOfAMinorityDoesNotBlockAPublish(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 2)
	resumed := make(chan struct{})
	replicas[1].intercept = func(_ store.Operation, path string, perform func() error) error {
		if strings.HasSuffix(path, ".staged") {
			<-resumed
		}
		return perform()
	}
	replicas[0].start()
	replicas[1].start()
	o := startTestOrigin(t, swarm, longTimeout)
	first, second := o.storeBlobs(1, 3), o.storeBlobs(10, 3)
	err := errors.Join(o.publishBlobs(first), o.publishBlobs(second))
	copyCount := o.ReadStatus().CopyCount
	close(resumed)
	if err != nil || copyCount != 2 {
		t.Fatalf("expected 2 copies, actual %d, error %v", copyCount, err)
	}
	o.waitForCopies(3)
	if !replicas[1].hasAll(slices.Concat(first, second)...) {
		t.Error("expected both generations at the resumed replica")
	}
}

func TestReplicaWithAnEmptyDiskGetsTheEarlierFilesBeforeItCounts(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replicas[0].start()
	o := startTestOrigin(t, swarm, longTimeout)
	earlier, later := o.storeBlobs(1, 20), o.storeBlobs(100, 1)
	testcheck.RequireNoError(t, o.publishBlobs(earlier))
	replicas[0].stop()
	replicas[0].directory = t.TempDir()
	replicas[0].start()
	testcheck.RequireNoError(t, o.publishBlobs(later))
	if !replicas[0].hasAll(slices.Concat(earlier, later)...) {
		t.Error("expected the files of both generations at the acknowledgement")
	}
}

func TestConnectedReplicaGetsOnlyTheChange(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replicas[0].start()
	o := startTestOrigin(t, swarm, longTimeout)
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(1, 200)))
	receiver, added := replicas[0].receiver.Load(), o.storeBlobs(1000, 1)
	earlierBytes := receiver.ReceivedBytes()
	testcheck.RequireNoError(t, o.publishBlobs(added))
	o.stop()
	const maxListCount = 6
	limit := added[0].Size + int64(maxListCount*encodedBlobSize)
	if actual := receiver.ReceivedBytes() - earlierBytes; actual > limit || o.manifestCount != 1 {
		t.Errorf("expected 1 manifest and at most %d bytes, actual %d and %d", limit, o.manifestCount, actual)
	}
}

func TestOriginReplacesCorruptAndDeletedFilesOfAReplica(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replica := replicas[0]
	replica.start()
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 3)
	testcheck.RequireNoError(t, o.publishBlobs(blobs))
	corruptPath := replica.store().FormatPath(blobs[0].SHA256)
	testcheck.RequireNoError(t, os.Chmod(corruptPath, 0o600))
	testcheck.RequireNoError(t, os.WriteFile(corruptPath, make([]byte, blobs[0].Size), 0o600))
	testcheck.RequireNoError(t, replica.store().VerifyContent(blobs[0].SHA256))
	testcheck.RequireNoError(t, os.Remove(replica.store().FormatPath(blobs[1].SHA256)))
	testcheck.WaitUntil(t, "repaired files", func() bool { return replica.hasAll(blobs...) })
}

func TestFileThatTheOriginLacksIsCopiedOnceItIsRestored(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	o := startTestOrigin(t, swarm, longTimeout)
	lost := o.storeBlobs(1, 1)
	testcheck.RequireNoError(t, o.store.Remove(lost[0].SHA256))
	o.update(func() { o.manifest.Blobs = lost })
	replicas[0].start()
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(10, 1)))
	o.storeBlobs(1, 1)
	testcheck.WaitUntil(t, "the restored file at the replica", func() bool { return replicas[0].hasAll(lost...) })
}

func TestPublishFailsIfItsNewFileIsCorruptAtTheOrigin(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 1)
	path := o.store.FormatPath(blobs[0].SHA256)
	testcheck.RequireNoError(t, os.Chmod(path, 0o600))
	testcheck.RequireNoError(t, os.WriteFile(path, make([]byte, blobs[0].Size), 0o600))
	replicas[0].start()
	testcheck.RequireError(t, o.publishBlobs(blobs), store.ErrMissing)
}

func TestPublishFailsIfItsNewFileIsTruncatedBeforeTheCopy(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 2)
	path := o.store.FormatPath(blobs[1].SHA256)
	testcheck.RequireNoError(t, os.Chmod(path, 0o600))
	testcheck.RequireNoError(t, os.Truncate(path, blobs[1].Size-1))
	replicas[0].start()
	testcheck.RequireError(t, o.publishBlobs(blobs), store.ErrMissing)
}

func TestUndecidedPublishSurvivesARestartAndAnotherOriginUntilALaterGeneration(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replica := replicas[0]
	replica.start()
	first := startTestOrigin(t, swarm, longTimeout)
	undecided := first.storeBlobs(1, 2)
	replicaCopy, err := first.prepareGeneration(undecided)
	testcheck.RequireNoError(t, err)
	replicaCopy.End()
	first.stop()
	replica.stop()
	replica.start()

	second := startTestOrigin(t, swarm, longTimeout)
	second.waitForCopies(2)
	second.ReleaseContent(undecided[0].SHA256)
	testcheck.RequireNoError(t, second.WithMajority(t.Context(), swarm.Roster.Replicas, func(Status) {},
		func(func() error) error { return nil }))
	if replica.collectGarbage(); !replica.hasAll(undecided...) {
		t.Fatal("expected the files of the undecided generation 2 to stay while the catalog is at generation 1")
	}
	second.update(func() { second.manifest.Generation = 3 })
	second.waitForCopies(2)
	if replica.collectGarbage(); replica.hasAll(undecided[0]) || replica.hasAll(undecided[1]) {
		t.Error("expected generation 3 to end the pins of generation 2")
	}
}

func TestOnlyReleasedContentIsCollected(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replica := replicas[0]
	replica.start()
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 2)
	testcheck.RequireNoError(t, o.publishBlobs(blobs))
	o.ReleaseContent(blobs[0].SHA256)
	testcheck.WaitUntil(t, "a collected file", func() bool {
		replica.collectGarbage()
		return !replica.hasAll(blobs[0])
	})
	o.stop()

	// A new origin does not know the retained files yet.
	successor := startTestOrigin(t, swarm, longTimeout)
	successor.stop()
	successor.update(func() { successor.manifest = Manifest{CatalogVersion: CatalogVersion{5, true}} })
	restarted, err := NewSet(successor.config)
	testcheck.RequireNoError(t, err)
	defer runInBackground(restarted.Run)()
	testcheck.WaitUntil(t, "a complete replica", restarted.HasCompleteReplica)
	if replica.collectGarbage(); !replica.hasAll(blobs[1]) {
		t.Error("expected a manifest that is not exhaustive to end no pin")
	}
	if actual := replica.receiver.Load().config.Pins.RetainedGenerations(); actual != o.config.RetainedGenerations {
		t.Errorf("expected the origin's retention %d, actual %d", o.config.RetainedGenerations, actual)
	}
}

func TestReplicaAcceptsOnlyTheCertifiedKeyAndVerifiedContent(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replica := replicas[0]
	replica.start()
	revoked := startTestOrigin(t, swarm, shortTimeout)
	revoked.waitForCopies(2)
	swarm.RotateKey()
	current := startTestOrigin(t, swarm, longTimeout)
	current.waitForCopies(2)
	blobs := revoked.storeBlobs(1, 2)
	requireErrorTexts(t, revoked.publishBlobs(blobs), "is not the signing key of certificate 2")

	stranger, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	strangerClient := newClient(stranger, replica.Replica)
	testcheck.RequireError(t, strangerClient.sendFiles(t.Context(), revoked.store, &sharedReads{}, &upload{}, blobs),
		errForbidden)
	body := append(appendBlob(nil, blobs[0]), make([]byte, blobs[0].Size)...)
	certified := newClient(current.identity, replica.Replica)
	_, err = certified.sendRequest(t.Context(), filesPath, nil, bytes.NewReader(body))
	requireErrorTexts(t, err, index.ErrHashMismatch.Error())
	if replica.hasAll(blobs[0]) || replica.hasAll(blobs[1]) {
		t.Error("expected no stored file")
	}
}

func TestNewOriginGetsTheStateAndTheRecordsOfItsEpoch(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 1)
	replicas[0].start()
	first := startTestOrigin(t, swarm, longTimeout)
	first.update(func() { first.records[PublishLog] = []byte("history") })
	testcheck.RequireNoError(t, first.states.Merge(swarm.NewStateAt(7)))
	testcheck.RequireNoError(t, first.publishBlobs(nil))
	first.stop()

	second := startTestOrigin(t, swarm, longTimeout)
	second.waitForCopies(2)
	second.stop()
	if record, generation := second.records[PublishLog], second.states.StateVersion().Generation; generation != 7 ||
		string(record) != "history" {
		t.Errorf("expected generation 7 and the record, actual %d and %q", generation, record)
	}

	var err error
	swarm.SigningKey = index.GenerateKey()
	swarm.Certificate, err = swarm.SignCertificate(swarm.RootPrivateKey,
		index.KeyCertificate{Serial: 2, Epoch: 1, SigningKey: index.DerivePublicKey(swarm.SigningKey)})
	testcheck.RequireNoError(t, err)
	afterTheft := startTestOrigin(t, swarm, longTimeout)
	afterTheft.waitForCopies(2)
	afterTheft.stop()
	if record := afterTheft.records[PublishLog]; record != nil {
		t.Errorf("expected no record of an earlier epoch, actual %q", record)
	}
}

func TestUnlistedReplicaIsCompletedOnRequest(t *testing.T) {
	t.Parallel()
	swarm, _ := newTestSwarm(t, 0)
	o := startTestOrigin(t, swarm, longTimeout)
	blobs := o.storeBlobs(1, 3)
	testcheck.RequireNoError(t, o.publishBlobs(blobs))
	candidate := newTestReplica(t, swarm.Swarm)
	candidate.start()
	planned := []index.Replica{candidate.Replica}
	err := o.WithMajority(t.Context(), planned, func(Status) {}, func(recheck func() error) error {
		if !candidate.hasAll(blobs...) || o.HasCompleteReplica() {
			t.Error("expected a complete candidate that is not yet counted")
		}
		return recheck()
	})
	testcheck.RequireNoError(t, err)
}
