package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// corruptStoredFile inverts the last byte of the peer's copy of path.
func (s *swarm) corruptStoredFile(peer *testbed.Node, path string) {
	s.t.Helper()
	storedPaths := s.findStoredFiles(peer, s.listFiles(peer)[path].SHA256)
	requireEqual(s.t, "stored copies of "+path, 1, len(storedPaths))
	content := []byte(s.readFile(storedPaths[0]))
	content[len(content)-1] ^= 0xff
	s.writeFile(storedPaths[0], string(content))
}

func TestCorruptFilesAreFetchedAgain(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer, file := s.startPeer(), s.commonFile(1)
	path := s.archive.FormatPath(file)
	s.requireIndexes(peer, 1)
	s.downloadFiles(peer, file)

	s.corruptStoredFile(peer, path)
	s.downloadFiles(peer, file)

	s.corruptStoredFile(peer, path)
	s.requireSubstring(s.runCommand(peer, "verify"), "Deleted 1 corrupt")
	requireEqual(t, "the file is complete after verify", true, s.listFiles(peer)[path].Complete)
	s.requireSubstring(s.runCommand(peer, "verify"), "Verified")

	// The corrupt index is the base of the next generation's patch.
	s.corruptStoredFile(peer, workload.PackagesPath)
	s.publishGeneration()
	s.requireIndexes(peer, 2)
}

func TestPeerRecoversFromTheLossOfEachPartOfItsState(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	for _, name := range []string{"catalog.db", "state", "peer.json", "store"} {
		s.requireIndexes(peer, 1)
		s.downloadFiles(peer, s.commonFile(1))
		peer.Kill()
		s.requireNoError(os.RemoveAll(filepath.Join(peer.StateDirectory, name)))
		if name != "store" {
			s.writeFile(filepath.Join(peer.StateDirectory, name), "damaged")
		}
		s.requireNoError(peer.Start(s.ctx))
		s.requireIndexes(peer, 1)
		requireEqual(t, "the package is complete after the loss of "+name, name != "store",
			s.listFiles(peer)[s.archive.FormatPath(s.commonFile(1))].Complete)
	}
}

func TestCleanKeepsTheCurrentGenerationAndEveryServedOne(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	var hashes []string
	for generation := 1; generation <= 3; generation++ {
		if generation > 1 {
			s.publishGeneration()
		}
		path := s.archive.FormatPath(s.commonFile(generation))
		s.runCommand(peer, "get", path)
		hashes = append(hashes, s.listFiles(peer)[path].SHA256)
	}
	requireStoredAfterClean := func(expected ...bool) {
		t.Helper()
		s.runCommand(peer, "clean")
		for hashIndex, hash := range hashes {
			requireEqual(t, fmt.Sprintf("the file of generation %d is stored", hashIndex+1), expected[hashIndex],
				len(s.findStoredFiles(peer, hash)) > 0)
		}
	}
	s.requireNoError(peer.Restart(s.ctx))
	requireStoredAfterClean(true, false, true)
	s.requireIndexes(peer, 3)
	requireStoredAfterClean(true, false, true)
	s.runCommand(peer, "clean", "--all")
	requireStoredAfterClean(false, false, true)
}

func TestCollectionDeletesFilesAfterTheirRetention(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	peer := s.startPeer("--retained-generations", "3")
	var hashes []string
	for generation := range 20 {
		path := fmt.Sprintf("pool/tool_%d_all.deb", generation)
		s.publishTree(map[string]string{path: path})
		s.runCommand(peer, "get", path)
		hashes = append(hashes, s.listFiles(peer)[path].SHA256)
	}
	s.waitUntil("the first generation's file is deleted", func() bool {
		return len(s.findStoredFiles(peer, hashes[0])) == 0
	})
	for _, hash := range hashes[len(hashes)-4:] {
		requireEqual(t, "stored copies of a live or retained file", 1, len(s.findStoredFiles(peer, hash)))
	}
}

func TestImportAdoptsMatchingFilesByContent(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	directory, files := t.TempDir(), s.listChangedFiles(0)[:3]
	for fileIndex, file := range files {
		s.writeFile(filepath.Join(directory, "cache", fmt.Sprint(fileIndex)),
			s.readFile(s.ArchiveDirectory, s.archive.FormatPath(file)))
	}
	s.writeFile(filepath.Join(directory, filepath.Base(s.archive.FormatPath(s.listChangedFiles(0)[3]))),
		"wrong content")
	importer, other := s.startPeer(), s.startPeer()
	s.requireSubstring(s.runCommand(importer, "import", directory), "Imported 3 files")
	s.requireSubstring(s.runCommand(importer, "import", directory), "3 already stored, 1 not in the archive")
	_, err := importer.RunCommand(s.ctx, "import", filepath.Join(directory, "absent"))
	s.requireSubstring(fmt.Sprint(err), "absent: no such file or directory")

	s.requireIndexes(other, 1)
	s.stopOriginAndMirrors()
	s.downloadFiles(other, files...)
}
