package verification

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

// fakeParts is an [Export] with one damaged file, and a [Repairer].
type fakeParts struct {
	fetchErr         error
	fetchedHashes    []index.Hash
	isExportRepaired bool
}

func (*fakeParts) VerifyExport(context.Context) (int, int, error) { return 1, 0, nil }

func (*fakeParts) ListFailedRepairs() []index.Hash { return nil }

func (f *fakeParts) RepairExport(context.Context) error {
	f.isExportRepaired = true
	return nil
}

func (f *fakeParts) RefetchContent(_ context.Context, contentHash index.Hash) error {
	f.fetchedHashes = append(f.fetchedHashes, contentHash)
	return f.fetchErr
}

func TestCorruptFileIsDeletedAndTheExportRepairedEvenIfTheRefetchFails(t *testing.T) {
	for fetchErr, expected := range map[error]Result{nil: {2, 12, 2}, peertest.ErrUnavailable: {}} {
		archive, blobs := peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
		archive.Publish(map[string]string{"intact": "intact", "corrupt": "before"})
		archive.StoreFiles(blobs)
		corruptHash, parts := archive.FindEntry("corrupt").SHA256, &fakeParts{fetchErr: fetchErr}
		testcheck.RequireNoError(t, os.WriteFile(blobs.FormatPath(corruptHash), []byte("BEFORE"), 0o600))
		verifier := Verifier{Store: blobs, Export: parts, Repairer: parts}
		actual, err := verifier.VerifyFiles(t.Context(), func(control.Progress) {})
		if actual != expected || !errors.Is(err, fetchErr) {
			t.Errorf("result: expected %+v and error %v, actual %+v and %v", expected, fetchErr, actual, err)
		}
		if blobs.IsComplete(corruptHash) || !parts.isExportRepaired ||
			!slices.Equal(parts.fetchedHashes, []index.Hash{corruptHash}) {
			t.Errorf("expected a deletion, a refetch of %s and a repair of the export, actual %+v", corruptHash, parts)
		}
	}
}
