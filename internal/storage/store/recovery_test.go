package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// A lost writeback error looks like a file that changes before a successful sync.
func TestDataThatIsLostBeforeASuccessfulSyncIsNotCommitted(t *testing.T) {
	for _, storeBlob := range []func(*Store, testBlob) error{downloadBlob, importBlob} {
		for _, size := range []int{100, maxGroupedFileSize + 1} {
			damageBeforeSync := func(kind Operation, path string, perform func() error) error {
				if kind == operationSyncFile {
					return errors.Join(flipBit(path, 20), perform())
				}
				return perform()
			}
			s, blob := openStore(t, t.TempDir(), Options{InterceptOperation: damageBeforeSync}), generateBlob(1, size)
			testcheck.RequireError(t, storeBlob(s, blob), ErrCorrupt)
			requireEqual(t, "blob is complete", s.IsComplete(blob.SHA256), false)
		}
	}
}

func TestIntactFileReturnsAfterAReadError(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		restored := make(chan index.Blob, 2)
		directory, blob := t.TempDir(), generateBlob(1, 100_000)
		options := Options{OnRestore: func(blob index.Blob) { restored <- blob }}
		s := openStore(t, directory, options)
		testcheck.RequireNoError(t, downloadBlob(s, blob))
		file := acquireFile(t, s, blob)
		testcheck.RequireError(t, file.accessData(func(string) error { return unix.EIO }), ErrCorrupt)
		file.Release()
		if isRestarted {
			testcheck.RequireNoError(t, s.Close())
			s = openStore(t, directory, options)
		}
		testcheck.WaitUntil(t, "the file has left the quarantine", func() bool {
			return len(restored) > 0 && len(listFiles(t, s.disk.partialDirectory)) == 0
		})
		requireEqual(t, "restored blob", <-restored, blob.Blob)
		requireStored(t, s, blob)
	}
}

func TestAcquireReportsTheRemovalOfATruncatedFile(t *testing.T) {
	var isReported, isUnlinked atomic.Bool
	s, blob := openStore(t, t.TempDir(), Options{
		OnRemove:    func(index.Blob) { isReported.Store(true) },
		RemoveLinks: func(index.Hash) { isUnlinked.Store(true) },
	}), generateBlob(1, 100_000)
	testcheck.RequireNoError(t, errors.Join(s.WaitForRebuild(t.Context()), downloadBlob(s, blob)))
	testcheck.RequireNoError(t, os.Truncate(s.FormatPath(blob.SHA256), 10))
	acquireFile(t, s, blob).Release()
	testcheck.WaitUntil(t, "both callbacks have run", func() bool { return isReported.Load() && isUnlinked.Load() })
}

func TestKeyMovesToOtherContentAndDoesNotReturn(t *testing.T) {
	earlier, later := generateBlob(1, 100), generateBlob(1, 200)
	var hasSwitched atomic.Bool
	s := openStore(t, t.TempDir(), Options{
		HasKeyConflict: func(blob index.Blob) bool { return hasSwitched.Load() == (blob == earlier.Blob) },
	})
	testcheck.RequireNoError(t, errors.Join(downloadBlob(s, earlier), downloadBlob(s, later)))
	requireStored(t, s, earlier)
	hasSwitched.Store(true)
	testcheck.RequireNoError(t, s.UnbindKeys([]index.Blob{earlier.Blob}))
	testcheck.RequireNoError(t, s.BindKeys([]index.Blob{later.Blob}))
	defer acquireFile(t, s, earlier).Release()
	requireStored(t, s, later)
}

func TestUnreadableFileThatCannotBeMovedIsNotReportedAsDeleted(t *testing.T) {
	var hasFailed atomic.Bool
	intercept := func(_ Operation, _ string, perform func() error) error {
		if hasFailed.Load() {
			return unix.EROFS
		}
		return perform()
	}
	s, blob := openStore(t, t.TempDir(), Options{InterceptOperation: intercept}), generateBlob(1, 100)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	file := acquireFile(t, s, blob)
	defer file.Release()
	hasFailed.Store(true)
	err := file.accessData(func(string) error { return unix.EIO })
	testcheck.RequireError(t, err, unix.EIO)
	requireEqual(t, "error wraps ErrCorrupt", errors.Is(err, ErrCorrupt), false)
}

func TestUndeletableCorruptFileIsRefusedUntilItsDeletion(t *testing.T) {
	var hasFailed atomic.Bool
	intercept := func(_ Operation, _ string, perform func() error) error {
		if hasFailed.Load() {
			return unix.EROFS
		}
		return perform()
	}
	s, blob := openStore(t, t.TempDir(), Options{InterceptOperation: intercept}), generateBlob(1, 100)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	file := acquireFile(t, s, blob)
	testcheck.RequireNoError(t, os.WriteFile(file.Path(), make([]byte, blob.Size), 0o644))
	hasFailed.Store(true)
	for range 2 { // The second call finds an incomplete entry.
		testcheck.RequireError(t, s.VerifyContent(blob.SHA256), unix.EROFS)
	}
	file.Release()
	_, err := s.Acquire(file.Blob())
	testcheck.RequireError(t, err, unix.EROFS)
	hasFailed.Store(false)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	requireStored(t, s, blob)
}

func TestUndeletableCorruptFileIsIncompleteUntilACommitReplacesIt(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		var hasFailed atomic.Bool
		intercept := func(kind Operation, _ string, perform func() error) error {
			if hasFailed.Load() && kind == operationRemove {
				return unix.EIO
			}
			return perform()
		}
		directory := t.TempDir()
		s, blob := openStore(t, directory, Options{InterceptOperation: intercept}), generateBlob(1, 100)
		testcheck.RequireNoError(t, errors.Join(s.WaitForRebuild(t.Context()), downloadBlob(s, blob)))
		file := acquireFile(t, s, blob)
		testcheck.RequireNoError(t, flipBit(file.Path(), 0))
		hasFailed.Store(true)
		testcheck.RequireError(t, s.VerifyContent(blob.SHA256), unix.EIO)
		if isReplaced {
			testcheck.RequireNoError(t, downloadBlob(s, blob))
		}
		file.Release()
		_, isKeyComplete := s.LookupComplete(blob.Key)
		requireEqual(t, "key is complete", isKeyComplete, isReplaced)
		requireEqual(t, "hash is complete", s.IsComplete(blob.SHA256), isReplaced)
		testcheck.RequireNoError(t, s.Close())
		s = openStore(t, directory, Options{InterceptOperation: intercept})
		requireEqual(t, "hash is complete after a restart", s.IsComplete(blob.SHA256), isReplaced)
	}
}

func TestUndeletableFileDoesNotEndTheVerificationOfUnrecordedFiles(t *testing.T) {
	blobs := generateBlobs(3, 100)
	recorded, undeletable, intact := blobs[0], blobs[1], blobs[2]
	var hasFailed atomic.Bool
	intercept := func(kind Operation, path string, perform func() error) error {
		if hasFailed.Load() && kind == operationRemove && filepath.Base(filepath.Dir(path)) == "blobs" {
			return unix.EIO
		}
		return perform()
	}
	s := openStore(t, t.TempDir(), Options{InterceptOperation: intercept})
	testcheck.RequireNoError(t, errors.Join(s.WaitForRebuild(t.Context()), downloadBlob(s, recorded)))
	testcheck.RequireNoError(t, errors.Join(flipBit(s.FormatPath(recorded.SHA256), 0),
		os.WriteFile(s.FormatPath(undeletable.SHA256), undeletable.Content[1:], fileMode),
		os.WriteFile(s.FormatPath(intact.SHA256), intact.Content, fileMode)))
	hasFailed.Store(true)
	_, err := s.Verify(t.Context(), nil)
	testcheck.RequireError(t, err, unix.EIO)
	requireEqual(t, "intact file is complete", s.IsComplete(intact.SHA256), true)
}

func TestFailedDeletionOfWithdrawnContentIsRepeated(t *testing.T) {
	blobs := generateBlobs(2, 100)
	var hasFailed atomic.Bool
	intercept := func(_ Operation, path string, perform func() error) error {
		if hasFailed.Load() && filepath.Base(path) == blobs[0].SHA256.String() {
			return unix.EROFS
		}
		return perform()
	}
	s := openStore(t, t.TempDir(), Options{InterceptOperation: intercept})
	testcheck.RequireNoError(t, s.WaitForRebuild(t.Context()))
	testcheck.RequireNoError(t, errors.Join(downloadBlob(s, blobs[0]), downloadBlob(s, blobs[1])))
	hasFailed.Store(true)
	testcheck.RequireError(t, s.Withdraw([]index.Hash{blobs[0].SHA256, blobs[1].SHA256}), unix.EROFS)
	requireEqual(t, "file count", len(listFiles(t, s.disk.blobDirectory)), 1)
	requireEqual(t, "withdrawn blob is complete", s.IsComplete(blobs[0].SHA256), false)
	hasFailed.Store(false)
	testcheck.WaitUntil(t, "the store is empty", func() bool { return s.UsedBytes() == 0 })
	requireEmpty(t, s)
}

func TestVerifyCountsALostFileThatAnotherOperationRepairs(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 100)
	testcheck.RequireNoError(t, errors.Join(s.WaitForRebuild(t.Context()), downloadBlob(s, blob)))
	testcheck.RequireNoError(t, os.Remove(s.FormatPath(blob.SHA256)))
	result, err := s.VerifyAfter(t.Context(), func() { testcheck.RequireNoError(t, downloadBlob(s, blob)) }, nil)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "corrupt count", len(result.Corrupt), 1)
	requireEqual(t, "checked count", result.CheckedCount, 1)
}

func TestVerifyCountsACorruptFileWithoutARecord(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 100)
	testcheck.RequireNoError(t, s.WaitForRebuild(t.Context()))
	testcheck.RequireNoError(t, os.WriteFile(s.FormatPath(blob.SHA256), blob.Content[1:], fileMode))
	result, err := s.Verify(t.Context(), nil)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "corrupt count", len(result.Corrupt), 1)
	requireEqual(t, "corrupt hash", result.Corrupt[0].SHA256, blob.SHA256)
}
