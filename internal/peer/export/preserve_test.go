package export

import (
	"crypto/sha256"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestEveryUnknownContentIsPreservedUntilItIsWithdrawn(t *testing.T) {
	f := newFixture(t)
	for _, contents := range []map[string]string{
		{"live": "first", "copy": "stored", "a": "file", markerPath: "marker", ".pkgswarm/notes": "notes"},
		{"live": "second", "a/b": "nested", markerPath: "marker", "withdrawn": "withdrawn"},
	} {
		testcheck.RequireNoError(t, os.RemoveAll(f.directory))
		for relativePath, content := range contents {
			f.replaceFile(relativePath, content)
		}
		testcheck.RequireNoError(t, f.reopenExporter())
		f.exportContents(map[string]string{"live": "stored"})
	}
	withdrawnHashes := []index.Hash{sha256.Sum256([]byte("withdrawn"))}
	testcheck.RequireNoError(t, f.RemovePreservedContents(t.Context(), withdrawnHashes))
	expected := map[string]string{
		"1/copy": "stored",
		"1/live": "first", "1/a": "file", "1/.pkgswarm/notes": "notes", "2/live": "second", "2/a/b": "nested",
	}
	if actual := f.readFiles(f.formatPreservedPath()); !maps.Equal(expected, actual) {
		t.Fatalf("preserved files: expected %v, actual %v", expected, actual)
	}
}

func TestMovedExportWithoutAStagingTreeOpensOnlyWithoutForeignFiles(t *testing.T) {
	f := newFixture(t)
	f.exportContents(map[string]string{"pool/retired.deb": "retired"})
	f.exportContents(map[string]string{"pool/live.deb": "live"})
	testcheck.RequireNoError(t, exec.CommandContext(t.Context(), "cp", "-al", f.directory, f.directory+"-moved").Run())
	testcheck.RequireNoError(t, os.RemoveAll(f.directory))
	testcheck.RequireNoError(t, os.RemoveAll(f.stagingDirectory))
	f.directory += "-moved"
	f.replaceFile("notes", "notes")
	if f.reopenExporter() == nil {
		t.Fatal("a copy with a foreign file was opened")
	}
	testcheck.RequireNoError(t, os.Remove(filepath.Join(f.directory, "notes")))
	testcheck.RequireNoError(t, f.reopenExporter())
	f.exportCatalog()
	f.requireCatalogExported(nil)
	if _, isValid := checkIdentity(f.directory); !isValid {
		t.Fatal("the moved tree has no valid identity")
	}
}

func TestInterruptedRenewalLosesNoFile(t *testing.T) {
	for _, directory := range []string{".", "dists", index.MetadataDirectory} {
		f := newFixture(t)
		f.exportContents(map[string]string{"dists/Release": "1", "pool/a.deb": "a"})
		f.replaceFile("dists/foreign", "foreign")
		f.exportContents(map[string]string{"dists/Release": "2", "pool/a.deb": "a"})
		fullPath := filepath.Join(f.stagingDirectory, directory)
		testcheck.RequireNoError(t, os.Rename(fullPath, fullPath+renewalSuffix))
		testcheck.RequireNoError(t, f.reopenExporter())
		f.exportContents(map[string]string{"dists/Release": "3", "pool/a.deb": "a"})
		f.requireCatalogExported(nil)
		if preserved := f.readFiles(f.formatPreservedPath()); len(preserved) != 1 {
			t.Errorf("renewal of %s: expected 1 preserved file, actual %v", directory, preserved)
		}
	}
}

func TestReplacementOfAListedFileIsPreserved(t *testing.T) {
	for _, test := range []struct{ isReopened, isEvicted bool }{{false, false}, {true, false}, {false, true}} {
		f := newFixture(t)
		f.exportContents(map[string]string{"dists/Release": "1", "pool/a.deb": "published"})
		f.exportContents(map[string]string{"dists/Release": "2", "pool/a.deb": "published"})
		f.replaceFile("pool/a.deb", "operator's")
		expected := []string{"operator's"}
		if test.isReopened {
			testcheck.RequireNoError(t, f.reopenExporter())
		}
		if test.isEvicted {
			f.exportContents(map[string]string{"dists/Release": "retired"})
			f.replaceFile("pool/a.deb", "second")
			f.removeBlob(index.Blob{SHA256: sha256.Sum256([]byte("published"))})
			f.exportCatalog()
			expected = append(expected, "second")
		}
		f.exportContents(map[string]string{"dists/Release": "3", "pool/a.deb": "published"})
		f.exportContents(map[string]string{"dists/Release": "4", "pool/a.deb": "published"})
		f.requireCatalogExported(nil)
		actual := slices.Sorted(maps.Values(f.readFiles(f.formatPreservedPath())))
		if !slices.Equal(expected, actual) {
			t.Errorf("%+v: preserved files: expected %v, actual %v", test, expected, actual)
		}
	}
}

func TestReplacementWithWithdrawnContentIsNotPreserved(t *testing.T) {
	f := newFixture(t)
	f.exportContents(map[string]string{"dists/Release": "1", "pool/a.deb": "withdrawn"})
	f.replaceFile("pool/a.deb", "withdrawn")
	testcheck.RequireNoError(t, f.blobs.Withdraw([]index.Hash{sha256.Sum256([]byte("withdrawn"))}))
	f.exportContents(map[string]string{"dists/Release": "2"})
	f.exportContents(map[string]string{"dists/Release": "3"})
	if _, err := os.Stat(filepath.Join(f.formatPreservedPath(), "1/pool/a.deb")); err == nil {
		t.Fatal("the withdrawn content of pool/a.deb was preserved")
	}
}
