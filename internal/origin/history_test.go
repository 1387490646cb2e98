package origin

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

func TestPathThatReturnsKeepsItsModificationTime(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	publishScript := func(script string) {
		runScript(t, s.archiveDirectory, script)
		s.publishDirectory(s.archiveDirectory)
	}
	publishScript("echo other >other; echo 1 >file; touch -d @1000 file")
	publishScript("echo 2 >file; touch -d @1000 file")
	expected := s.readExportedEntries()["file"].ModTime
	publishScript("rm file")
	publishScript("echo 2 >file; touch -d @1000 file")
	if actual := s.readExportedEntries()["file"].ModTime; !actual.Equal(expected) {
		t.Fatalf("modification time: expected %v, actual %v", expected, actual)
	}
}

func TestImportsOfACrashedPublishAreDeletedBeforeTheNextImport(t *testing.T) {
	t.Parallel()
	s := startSwarm(t)
	s.publishFiles(map[string]string{"file": "1"})
	s.stop()
	const content = "imported before the crash"
	blobs, err := store.Open(filepath.Join(s.config.StateDirectory, storeDirectoryName), store.Options{})
	testcheck.RequireNoError(t, err)
	batch := blobs.NewBatch()
	_, err = batch.Import(strings.NewReader(content), int64(len(content)))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, batch.Commit())
	batch.Release()
	importPath := blobs.FormatPath(sha256.Sum256([]byte(content)))
	testcheck.RequireNoError(t, blobs.Close())

	s.startOrigin()
	s.publishDirectory(s.archiveDirectory)
	_, statErr := os.Stat(importPath)
	testcheck.RequireError(t, statErr, os.ErrNotExist)
}
