package export

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

// fixture is an exporter with its archive and store.
type fixture struct {
	*Exporter
	t       *testing.T
	archive *peertest.Archive
}

func newFixture(t *testing.T) *fixture {
	f, directory := &fixture{t: t, archive: peertest.NewArchive(t)}, t.TempDir()
	f.Exporter = &Exporter{
		directory: filepath.Join(directory, "export"), stagingDirectory: filepath.Join(directory, "staging"),
		blobs: peertest.OpenStore(t, store.Options{OnRemove: func(blob index.Blob) { f.HandleRemoval(blob.SHA256) }}),
	}
	testcheck.RequireNoError(t, f.reopenExporter())
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *fixture) reopenExporter() error {
	_ = f.Close()
	exporter, err := Open(f.directory, f.stagingDirectory, f.blobs, func(index.Blob) {})
	if err == nil {
		f.Exporter = exporter
	}
	return err
}

// exportContents publishes, stores and exports a generation.
func (f *fixture) exportContents(contents map[string]string) {
	f.t.Helper()
	f.archive.Publish(contents)
	f.archive.StoreFiles(f.blobs)
	f.exportCatalog()
}

func (f *fixture) exportCatalog() {
	f.t.Helper()
	testcheck.RequireNoError(f.t, f.ExportGeneration(f.t.Context(), Generation{
		Catalog: f.archive.Catalog.Reader, State: f.archive.State(),
		IsExported: f.readMarker() == f.archive.Catalog.Generation(),
	}))
}

// replaceFile gives relativePath of the export a new inode, as rsync does.
func (f *fixture) replaceFile(relativePath, content string) {
	fullPath := filepath.Join(f.directory, relativePath)
	testcheck.RequireNoError(f.t, os.MkdirAll(filepath.Dir(fullPath), directoryMode))
	testcheck.RequireNoError(f.t, os.WriteFile(fullPath+".new", []byte(content), fileMode))
	testcheck.RequireNoError(f.t, os.Rename(fullPath+".new", fullPath))
}

// readFiles returns the content of each file below directory, except for the metadata.
func (f *fixture) readFiles(directory string) map[string]string {
	contents := map[string]string{}
	testcheck.RequireNoError(f.t, visitFiles(directory, func(relativePath string, _ fs.FileInfo) error {
		content, err := os.ReadFile(filepath.Join(directory, relativePath))
		if !strings.HasPrefix(relativePath, index.MetadataDirectory+"/") {
			contents[relativePath] = string(content)
		}
		return err
	}))
	return contents
}

func (f *fixture) removeBlob(blob index.Blob) {
	testcheck.RequireNoError(f.t, f.blobs.Remove(blob.SHA256))
}
