package store

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func relayBlob(t *testing.T, s *Store, blob testBlob) {
	t.Helper()
	file, err := s.AcquireForRelay(blob.Blob)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, errors.Join(writePieces(file, blob, blob.PieceCount()), file.Commit()))
}

func TestFullStoreEvictsOnlyTheRelayedBlobThatNobodyRequested(t *testing.T) {
	blobs := generateBlobs(5, blockSize)
	relayed, requestedBefore, requestedAfter := blobs[0], blobs[1], blobs[2]
	directory := t.TempDir()
	s := openStore(t, directory, Options{})
	testcheck.RequireNoError(t, downloadBlob(s, requestedBefore))
	for _, blob := range []testBlob{requestedBefore, requestedAfter, relayed} {
		relayBlob(t, s, blob)
	}
	testcheck.RequireNoError(t, s.Close())

	evictedBlobs := make(chan index.Blob, len(blobs))
	s = openStore(t, directory, Options{
		MaxSize: 3 * blockSize, OnRemoveRelayed: func(blob index.Blob) { evictedBlobs <- blob },
		OnRemove: func(blob index.Blob) { t.Errorf("OnRemove was called for key %d", blob.Key) },
	})
	file := acquireFile(t, s, requestedAfter)
	requireEqual(t, "completeness without a download", file.IsComplete(), true)
	file.Release()
	uploaded, isFound := s.AcquireKey(relayed.Key)
	requireEqual(t, "availability for upload", isFound, true)
	uploaded.Release()
	requireEqual(t, "blob count", len(slices.Collect(s.Blobs())), 3)
	requireEqual(t, "reported completeness", s.IsComplete(relayed.SHA256), false)

	testcheck.RequireNoError(t, downloadBlob(s, blobs[3]))
	testcheck.RequireError(t, downloadBlob(s, blobs[4]), ErrNoSpace)
	testcheck.WaitUntil(t, "an eviction is reported", func() bool { return len(evictedBlobs) > 0 })
	requireEqual(t, "evicted blob", <-evictedBlobs, relayed.Blob)
	for _, blob := range blobs[1:4] {
		requireStored(t, s, blob)
	}
}

func TestRequestedBlobIsNotRelayedAgainAfterACrash(t *testing.T) {
	blob, directory, crashedDirectory := generateBlob(1, blockSize), t.TempDir(), t.TempDir()
	s := openStore(t, directory, Options{})
	relayBlob(t, s, blob)
	testcheck.RequireNoError(t, s.Close())
	acquireFile(t, openStore(t, directory, Options{}), blob).Release()
	testcheck.RequireNoError(t, os.CopyFS(crashedDirectory, os.DirFS(directory)))

	s = openStore(t, crashedDirectory, Options{})
	_, err := s.Collect(t.Context())
	testcheck.RequireNoError(t, err)
	requireStored(t, s, blob)
}

func TestPersistedBlobStaysRelayedAfterACrashUntilItIsRequested(t *testing.T) {
	blobs, directory, crashedDirectory := generateBlobs(2, blockSize), t.TempDir(), t.TempDir()
	s := openStore(t, directory, Options{})
	for _, blob := range blobs {
		relayBlob(t, s, blob)
		file, err := s.AcquireForRelay(blob.Blob)
		testcheck.RequireNoError(t, err)
		s.PersistRelayed(file)
		file.Release()
	}
	acquireFile(t, s, blobs[1]).Release()
	testcheck.RequireNoError(t, os.CopyFS(crashedDirectory, os.DirFS(directory)))

	s = openStore(t, crashedDirectory, Options{})
	requireEqual(t, "relay mark of the unrequested blob", s.isRelayed(blobs[0].SHA256), true)
	requireEqual(t, "relay mark of the requested blob", s.isRelayed(blobs[1].SHA256), false)
}

func TestAbandonedRelayIsCountedBeforeAndAfterARestart(t *testing.T) {
	blob, directory, crashedDirectory := generateBlob(1, 4*index.MinPieceSize), t.TempDir(), t.TempDir()
	s := openStore(t, directory, Options{})
	requireCounted := func(stage string, s *Store) {
		t.Helper()
		if actual := s.SumRelayedAndPartialBytes(); actual < 2*index.MinPieceSize {
			t.Errorf("bytes after the %s: expected at least %d, actual %d", stage, 2*index.MinPieceSize, actual)
		}
	}
	file, err := s.AcquireForRelay(blob.Blob)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, writePieces(file, blob, 2))
	file.Release()
	requireCounted("release", s)
	testcheck.RequireNoError(t, os.CopyFS(crashedDirectory, os.DirFS(directory)))
	requireCounted("crash", openStore(t, crashedDirectory, Options{}))
	testcheck.RequireNoError(t, s.Close())
	s = openStore(t, directory, Options{})
	requireCounted("restart", s)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	requireEqual(t, "bytes after a client's download", s.SumRelayedAndPartialBytes(), 0)
}

func TestAbandonedRelayIsCountedWhileItsReleaseWaitsForTheDisk(t *testing.T) {
	blob, s := generateBlob(1, 4*index.MinPieceSize), openStore(t, t.TempDir(), Options{})
	file, err := s.AcquireForRelay(blob.Blob)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, writePieces(file, blob, 2))
	var release sync.WaitGroup
	file.entry.flushMutex.Lock()
	release.Go(file.Release)
	for s.isRelayed(blob.SHA256) {
		runtime.Gosched()
	}
	actual := s.SumRelayedAndPartialBytes()
	file.entry.flushMutex.Unlock()
	release.Wait()
	requireEqual(t, "bytes during the flush", actual, blob.Size)
	requireEqual(t, "bytes after the flush", s.SumRelayedAndPartialBytes(), s.idlePartials[blob.SHA256].diskUsage)
}
