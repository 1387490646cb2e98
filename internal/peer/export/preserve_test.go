package export

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

func TestEveryUnknownContentIsPreservedUntilItIsWithdrawn(t *testing.T) {
	archive, blobs := peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
	archive.Publish(map[string]string{"live": "stored"})
	archive.StoreFiles(blobs)
	exporter, err := Open(filepath.Join(t.TempDir(), "export"), t.TempDir(), blobs, nil)
	testcheck.RequireNoError(t, err)
	defer exporter.Close()
	for _, contents := range []map[string]string{
		{"live": "first", "copy": "stored", "a": "file", markerPath: "marker", ".pkgswarm/notes": "notes"},
		{"live": "second", "a/b": "nested", "withdrawn": "withdrawn"},
	} {
		testcheck.RequireNoError(t, os.RemoveAll(exporter.directory))
		for relativePath, content := range contents {
			fullPath := filepath.Join(exporter.directory, relativePath)
			testcheck.RequireNoError(t, os.MkdirAll(filepath.Dir(fullPath), directoryMode))
			testcheck.RequireNoError(t, os.WriteFile(fullPath, []byte(content), fileMode))
		}
		// The second call repeats an interrupted adoption.
		for range 2 {
			testcheck.RequireNoError(t, exporter.preserveUnknownFiles(t.Context()))
		}
	}
	withdrawnHashes := []index.Hash{sha256.Sum256([]byte("withdrawn"))}
	testcheck.RequireNoError(t, exporter.RemovePreservedContents(t.Context(), withdrawnHashes))
	root, actual := exporter.formatPreservedPath(), map[string]string{}
	testcheck.RequireNoError(t, visitFiles(root, func(relativePath string, _ fs.FileInfo) error {
		content, err := os.ReadFile(filepath.Join(root, relativePath))
		actual[relativePath] = string(content)
		return err
	}))
	expected := map[string]string{
		"1/live": "first", "1/a": "file", "1/.pkgswarm/notes": "notes", "2/live": "second", "2/a/b": "nested",
	}
	if !maps.Equal(expected, actual) {
		t.Fatalf("preserved files: expected %v, actual %v", expected, actual)
	}
}
