package importer

import (
	"context"
	"io"
	"log/slog"
	"os"
	"testing"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

// completeIndex is an [Index] that has every section.
type completeIndex struct{ catalog.Reader }

func (i completeIndex) Newest() catalog.Reader                  { return i.Reader }
func (completeIndex) WaitUntilStaged(context.Context) error     { return nil }
func (completeIndex) LoadSection(context.Context, string) error { return nil }

func TestOnlyListedContentIsImportedWhateverItsName(t *testing.T) {
	archive, blobs := peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
	archive.Publish(map[string]string{"new": "new", "stored": "stored", "withdrawn": "withdrawn"})
	testcheck.RequireNoError(t, archive.StoreBlob(blobs, archive.FindEntry("stored").Blob))
	root, err := os.OpenRoot(t.TempDir())
	testcheck.RequireNoError(t, err)
	defer root.Close()
	testcheck.RequireNoError(t, root.Mkdir("nested", 0o700))
	testcheck.RequireNoError(t, root.Symlink("../outside", "link"))
	contents := map[string]string{"nested/\xff": "new", "a": "stored", "b": "withdrawn", "new": "other"}
	for name, content := range contents {
		testcheck.RequireNoError(t, root.WriteFile(name, []byte(content), 0o600))
	}
	importer := Importer{
		Index: completeIndex{archive.Catalog.Reader}, Logger: slog.New(slog.DiscardHandler), IsStored: blobs.IsComplete,
		IsWithdrawn: func(contentHash index.Hash) bool { return contentHash == archive.FindEntry("withdrawn").SHA256 },
		StoreEntry: func(entry index.Entry, source io.Reader) error {
			if content, err := io.ReadAll(source); entry.Path != "new" || string(content) != "new" {
				t.Errorf("stored file: expected new, actual %s with %q, error %v", entry.Path, content, err)
			}
			return nil
		},
	}
	actual, err := importer.ImportFiles(t.Context(), root, func(control.Progress) {})
	expected := Result{FileCount: 1, TotalSize: 3, StoredCount: 1, UnmatchedCount: 2, UnreadableCount: 1}
	if err != nil || actual != expected {
		t.Fatalf("result: expected %+v, actual %+v, error %v", expected, actual, err)
	}
}
