package store

import (
	"errors"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testcheck"
)

// writePrefix writes all but the last piece of blob, and waits until a prefix has been synced.
func writePrefix(t *testing.T, file *File, blob testBlob, syncCount *atomic.Int64) {
	t.Helper()
	previousCount := syncCount.Load()
	testcheck.RequireNoError(t, writePieces(file, blob, blob.PieceCount()-1))
	testcheck.WaitUntil(t, "the sync of a prefix", func() bool {
		// A failed sync leaves the prefix empty, so every further call would schedule another one.
		if syncCount.Load() == previousCount {
			file.entry.schedulePrefixSync()
			return false
		}
		return !file.entry.prefix.isScheduled.Load()
	})
}

func TestFaultDuringTheSyncOfAPrefixFailsOnlyTheNextCommit(t *testing.T) {
	blob := generateBlob(1, maxGroupedFileSize+1)
	for expectedErr, injectFault := range map[error]func(path string) error{
		unix.EIO:   func(string) error { return unix.EIO },
		ErrCorrupt: func(path string) error { return flipBit(path, 20) },
	} {
		var syncCount atomic.Int64
		interceptFirstSync := func(kind Operation, path string, perform func() error) error {
			if kind == operationSyncFile && syncCount.Add(1) == 1 {
				return errors.Join(injectFault(path), perform())
			}
			return perform()
		}
		s := openStore(t, t.TempDir(), Options{InterceptOperation: interceptFirstSync})
		file := acquireFile(t, s, blob)
		for _, expected := range []error{expectedErr, nil} {
			writePrefix(t, file, blob, &syncCount)
			testcheck.RequireNoError(t, writePieces(file, blob, blob.PieceCount()))
			testcheck.RequireError(t, file.Commit(), expected)
		}
		requireStored(t, s, blob)
	}
}

func TestPieceThatWasReadBeforeIsVerifiedAgain(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 100_000)
	file := acquireFile(t, s, blob)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	for range 2 {
		_, err := file.ReadPiece(1, nil)
		testcheck.RequireNoError(t, err)
	}
	testcheck.RequireNoError(t, flipBit(file.Path(), blob.PieceSize()+1))
	_, err := file.ReadPiece(1, nil)
	testcheck.RequireError(t, err, ErrCorrupt)
}

func TestCorruptionOfAHashedPrefixFailsTheCommit(t *testing.T) {
	blob := generateBlob(1, maxGroupedFileSize+1)
	var syncCount atomic.Int64
	countSyncs := func(kind Operation, _ string, perform func() error) error {
		if kind == operationSyncFile {
			syncCount.Add(1)
		}
		return perform()
	}
	s := openStore(t, t.TempDir(), Options{InterceptOperation: countSyncs})
	file := acquireFile(t, s, blob)
	writePrefix(t, file, blob, &syncCount)
	testcheck.RequireNoError(t, flipBit(s.disk.formatPartialPath(blob.SHA256), 20))
	for _, expected := range []error{ErrCorrupt, nil} {
		testcheck.RequireNoError(t, writePieces(file, blob, blob.PieceCount()))
		testcheck.RequireError(t, file.Commit(), expected)
	}
	requireStored(t, s, blob)
}
