package export

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

var benchmarkFileCount = flag.Int("file-count", 60_000, "number of files in BenchmarkExport")

// BenchmarkExport uses Debian's layout, in which a directory has about two packages.
func BenchmarkExport(b *testing.B) {
	directory := b.TempDir()
	archive := peertest.NewArchive(b)
	blobs := peertest.OpenStore(b, store.Options{})
	publishVersion := func(version int) {
		contents := map[string]string{}
		for fileIndex := range *benchmarkFileCount {
			fileVersion := 1
			if fileIndex%50 == 0 {
				fileVersion = version
			}
			path := fmt.Sprintf("pool/%d/%d/p%d_%d_all.deb", fileIndex/1000, fileIndex/2, fileIndex, fileVersion)
			contents[path] = path
		}
		archive.Publish(contents)
		archive.StoreFiles(blobs)
	}
	var exporter *Exporter
	openExporter := func() {
		var err error
		exporter, err = Open(filepath.Join(directory, "export"), filepath.Join(directory, "staging"), blobs, nil)
		testcheck.RequireNoError(b, err)
	}
	measureExport := func(unit string) {
		startTime := time.Now()
		generation := Generation{Catalog: archive.Catalog.Reader, State: archive.State()}
		generation.IsExported = exporter.readMarker() == archive.Catalog.Generation()
		testcheck.RequireNoError(b, exporter.ExportGeneration(b.Context(), generation))
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	openExporter()
	publishVersion(1)
	measureExport("s/first")
	publishVersion(2)
	measureExport("s/second")
	publishVersion(3)
	measureExport("s/third")
	testcheck.RequireNoError(b, exporter.Close())
	openExporter()
	measureExport("s/restart")
}

func TestGenerationWithAMissingLiveFileIsNotExported(t *testing.T) {
	archive := peertest.NewArchive(t)
	blobs := peertest.OpenStore(t, store.Options{})
	exporter, err := Open(filepath.Join(t.TempDir(), "export"), t.TempDir(), blobs, nil)
	testcheck.RequireNoError(t, err)
	state := archive.Publish(map[string]string{"missing": "missing", "stored": "stored"})
	testcheck.RequireNoError(t, archive.StoreBlob(blobs, archive.FindEntry("stored").Blob))
	generation := Generation{Catalog: archive.Catalog.Reader, State: state}
	testcheck.RequireError(t, exporter.ExportGeneration(t.Context(), generation), store.ErrMissing)
	_, err = exporter.ReadState()
	testcheck.RequireError(t, err, fs.ErrNotExist)

	testcheck.RequireNoError(t, blobs.Withdraw([]index.Hash{archive.FindEntry("missing").SHA256}))
	testcheck.RequireNoError(t, exporter.ExportGeneration(t.Context(), generation))
}

func TestReaderOfThePreviousTreeKeepsItsGenerationButNoWithdrawnFile(t *testing.T) {
	archive, blobs := peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
	directory := filepath.Join(t.TempDir(), "export")
	exporter, err := Open(directory, t.TempDir(), blobs, nil)
	testcheck.RequireNoError(t, err)
	defer exporter.Close()
	exportAgain := func() {
		generation := Generation{
			Catalog: archive.Catalog.Reader, State: archive.State(),
			IsExported: exporter.readMarker() == archive.Catalog.Generation(),
		}
		testcheck.RequireNoError(t, exporter.ExportGeneration(t.Context(), generation))
	}
	exportVersion := func(version int) index.Hash {
		archive.Publish(map[string]string{"version": fmt.Sprint(version)})
		archive.StoreFiles(blobs)
		exportAgain()
		return archive.FindEntry("version").SHA256
	}
	contentHash := exportVersion(0)
	for version := range 4 {
		tree, err := os.OpenRoot(directory)
		testcheck.RequireNoError(t, err)
		nextHash := exportVersion(version + 1)
		exportAgain()
		if content, err := tree.ReadFile("version"); string(content) != fmt.Sprint(version) {
			t.Fatalf("content in the previous tree: expected %d, actual %q, error %v", version, content, err)
		}
		testcheck.RequireNoError(t, blobs.Withdraw([]index.Hash{contentHash}))
		exporter.HandleRemoval(contentHash)
		exportAgain()
		_, err = tree.Stat("version")
		testcheck.RequireError(t, err, fs.ErrNotExist)
		testcheck.RequireNoError(t, tree.Close())
		contentHash = nextHash
	}
	if _, err := Open(directory, t.TempDir(), blobs, nil); err == nil {
		t.Fatal("a second exporter has opened the directory")
	}
}

func TestRefreshRepairsTheExportedTreeInPlace(t *testing.T) {
	archive, blobs := peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
	directory := filepath.Join(t.TempDir(), "export")
	exporter, err := Open(directory, t.TempDir(), blobs, nil)
	testcheck.RequireNoError(t, err)
	defer exporter.Close()
	contents := map[string]string{"changed/file": "a", "deleted/nested/file": "b", "replaced": "c"}
	generation := Generation{State: archive.Publish(contents), Catalog: archive.Catalog.Reader}
	archive.StoreFiles(blobs)
	testcheck.RequireNoError(t, exporter.ExportGeneration(t.Context(), generation))
	tree, err := os.OpenRoot(directory)
	testcheck.RequireNoError(t, err)
	defer tree.Close()
	generation.IsExported = true
	for range 2 {
		testcheck.RequireNoError(t, errors.Join(tree.RemoveAll("deleted"), tree.Remove("changed/file"),
			tree.WriteFile("changed/file", nil, fileMode), tree.WriteFile("changed/foreign", nil, fileMode),
			tree.Remove("replaced"), tree.MkdirAll("replaced/nested", directoryMode)))
		_, _, err = exporter.Verify(t.Context(), generation.Catalog, nil)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, exporter.ExportGeneration(t.Context(), generation))
		for path, expected := range contents {
			if actual, err := tree.ReadFile(path); string(actual) != expected {
				t.Fatalf("content of %s: expected %q, actual %q, error %v", path, expected, actual, err)
			}
		}
		_, err = tree.Stat("changed/foreign")
		testcheck.RequireError(t, err, fs.ErrNotExist)
	}
	if _, isValid := checkIdentity(directory); !isValid {
		t.Fatal("the refreshed tree has no valid identity")
	}
}

func TestFileStoredDuringAnExportIsPendingAndNotDamaged(t *testing.T) {
	archive, blobs := peertest.NewArchive(t), peertest.OpenStore(t, store.Options{})
	directory := filepath.Join(t.TempDir(), "export")
	exporter, err := Open(directory, t.TempDir(), blobs, nil)
	testcheck.RequireNoError(t, err)
	defer exporter.Close()
	requireCounts := func(expectedDamagedCount, expectedMissingCount int) {
		t.Helper()
		damagedCount, missingCount, err := exporter.Verify(t.Context(), archive.Catalog.Reader, nil)
		if err != nil || damagedCount != expectedDamagedCount || missingCount != expectedMissingCount {
			t.Fatalf("damaged and missing files: expected %d and %d, actual %d and %d, error %v",
				expectedDamagedCount, expectedMissingCount, damagedCount, missingCount, err)
		}
	}
	state := archive.Publish(map[string]string{"late": "late"})
	generation := Generation{Catalog: archive.Catalog.Reader, State: state, AllowsMissingFiles: true}
	testcheck.RequireNoError(t, exporter.ExportGeneration(t.Context(), generation))
	archive.StoreFiles(blobs)
	requireCounts(0, 1)

	generation.IsExported = true
	testcheck.RequireNoError(t, exporter.ExportGeneration(t.Context(), generation))
	requireCounts(0, 0)
	testcheck.RequireNoError(t, os.Remove(filepath.Join(directory, "late")))
	requireCounts(1, 0)
}

func TestOnlyAnExternalChangeCausesAScanOfTheStagingTree(t *testing.T) {
	f := newFixture(t)
	f.exportContents(map[string]string{"pool/expired.deb": "expired", "pool/live.deb": "live"})
	f.exportContents(map[string]string{"pool/live.deb": "live"})
	expiredBlob, staging := f.archive.FindEntry("pool/expired.deb").Blob, f.staging
	f.RemoveLinks(f.archive.Catalog.Reader, expiredBlob.SHA256)
	f.removeBlob(expiredBlob)
	if f.exportContents(map[string]string{"pool/live.deb": "live"}); f.exported != staging {
		t.Error("the staging tree was scanned after a deletion by the store")
	}
	testcheck.RequireNoError(t, os.Remove(f.staging.formatPath("pool/live.deb")))
	f.exportContents(map[string]string{"pool/live.deb": "live"})
	if actual := f.readFiles(f.directory); len(actual) != 1 || actual["pool/live.deb"] != "live" {
		t.Errorf("exported files: expected pool/live.deb, actual %v", actual)
	}
}
