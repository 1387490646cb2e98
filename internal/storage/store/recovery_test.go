package store

import (
	"errors"
	"os"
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
