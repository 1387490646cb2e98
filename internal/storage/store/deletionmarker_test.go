package store

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testcheck"
)

func TestVerifyTellsInterruptedDeletionFromLostFile(t *testing.T) {
	directory, blobs := t.TempDir(), generateBlobs(3, 1000)
	deleted, lost := blobs[0], blobs[1]
	var isFailing atomic.Bool
	failUpdates := func(kind Operation, _ string, perform func() error) error {
		if kind == operationUpdateDatabase && isFailing.Load() {
			return unix.EIO
		}
		return perform()
	}
	s := openStore(t, directory, Options{InterceptOperation: failUpdates})
	for _, blob := range blobs {
		testcheck.RequireNoError(t, importBlob(s, blob))
	}
	isFailing.Store(true)
	requireEqual(t, "Remove fails with EIO", errors.Is(s.Remove(deleted.SHA256), unix.EIO), true)
	testcheck.RequireNoError(t, errors.Join(s.Close(), os.Remove(s.FormatPath(lost.SHA256))))

	s = openStore(t, directory, Options{IsProtected: protectNothing})
	result, err := s.Verify(t.Context(), nil)
	testcheck.RequireNoError(t, err)
	requireEqual(t, "CheckedCount", result.CheckedCount, 2)
	requireEqual(t, "corrupt count", len(result.Corrupt), 1)
	requireEqual(t, "corrupt blob", result.Corrupt[0], lost.Blob)
	requireEqual(t, "marker count", len(listFiles(t, s.disk.partialDirectory)), 0)
}
