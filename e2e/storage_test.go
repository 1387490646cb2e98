package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testbed"
	"pkgswarm/internal/workload"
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
	peer, file := s.startPeer(), s.getCommonFile(1)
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
		s.downloadFiles(peer, s.getCommonFile(1))
		peer.Kill()
		s.requireNoError(os.RemoveAll(filepath.Join(peer.StateDirectory, name)))
		if name != "store" {
			s.writeFile(filepath.Join(peer.StateDirectory, name), "damaged")
		}
		s.requireNoError(peer.Start(s.ctx))
		s.requireIndexes(peer, 1)
		requireEqual(t, "the package is complete after the loss of "+name, name != "store", s.listFiles(peer)[s.archive.FormatPath(s.getCommonFile(1))].Complete)
	}
}

func TestCleanKeepsTheCurrentGenerationAndTheOneLastServed(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	var hashes []string
	for generation := 1; generation <= 3; generation++ {
		if generation > 1 {
			s.publishGeneration()
		}
		path := s.archive.FormatPath(s.getCommonFile(generation))
		s.runCommand(peer, "get", path)
		hashes = append(hashes, s.listFiles(peer)[path].SHA256)
	}
	requireStoredAfterClean := func(expected ...bool) {
		t.Helper()
		s.runCommand(peer, "clean")
		for hashIndex, hash := range hashes {
			requireEqual(t, fmt.Sprintf("the file of generation %d is stored", hashIndex+1), expected[hashIndex], len(s.findStoredFiles(peer, hash)) > 0)
		}
	}
	s.requireNoError(peer.Restart(s.ctx))
	requireStoredAfterClean(true, false, true)
	s.requireIndexes(peer, 3)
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
	s.waitUntil("the first generation's file is deleted", func() bool { return len(s.findStoredFiles(peer, hashes[0])) == 0 })
	for _, hash := range hashes[len(hashes)-4:] {
		requireEqual(t, "stored copies of a live or retained file", 1, len(s.findStoredFiles(peer, hash)))
	}
}

func TestImportAdoptsMatchingFilesByContent(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	directory, files := t.TempDir(), s.listChangedFiles(0)[:3]
	for fileIndex, file := range files {
		s.writeFile(filepath.Join(directory, "cache", fmt.Sprint(fileIndex)), s.readFile(s.ArchiveDirectory, s.archive.FormatPath(file)))
	}
	s.writeFile(filepath.Join(directory, filepath.Base(s.archive.FormatPath(s.listChangedFiles(0)[3]))), "wrong content")
	importer, other := s.startPeer(), s.startPeer()
	s.requireSubstring(s.runCommand(importer, "import", directory), "Imported 3 files")
	s.requireSubstring(s.runCommand(importer, "import", directory), "3 already stored, 1 not in the archive")
	_, err := importer.RunCommand(s.ctx, "import", filepath.Join(directory, "absent"))
	s.requireSubstring(fmt.Sprint(err), "absent: no such file or directory")

	s.requireIndexes(other, 1)
	s.stopOriginAndMirrors()
	s.downloadFiles(other, files...)
}

func TestWithdrawalReachesHeldAndReturningPeers(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	exportDirectory := filepath.Join(s.Config.Directory, "export")
	replica := s.startPeer("--prefetch", "all", "--export-directory", exportDirectory)
	held, returning := s.startPeer(), s.startPeer()
	peers, file := []*testbed.Node{replica, held, returning}, s.getCommonFile(1)
	for _, peer := range peers {
		s.downloadFiles(peer, file)
	}
	path := s.archive.FormatPath(file)
	hash := s.listFiles(held)[path].SHA256
	s.runCommand(held, "hold")
	returning.Kill()

	s.runCommand(s.Origin, "withdraw", hash)
	s.requireNoError(returning.Start(s.ctx))
	for _, peer := range peers {
		s.waitUntil(peer.Name+" deletes the file", func() bool { return len(s.findStoredFiles(peer, hash)) == 0 })
		s.requireStatusCode(peer, path, http.StatusNotFound)
	}
	s.waitUntil("the export loses the file", func() bool {
		_, err := os.Stat(filepath.Join(exportDirectory, path))
		return os.IsNotExist(err)
	})

	// The stale mirror, now the only source, still has the file and the earlier roster.
	s.killOriginAndTrackers()
	s.requireNoError(held.Restart(s.ctx))
	s.requireStatusCode(held, path, http.StatusNotFound)
}

func TestSharingOffDownloadsFromPeersAndUploadsNothing(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	private, sharing := s.startPeer("--sharing", "off"), s.startPeer("--max-upload-rate", "20MB/s")
	files := s.listChangedFiles(0)
	s.downloadFiles(private, files[:packageCount/2]...)
	s.downloadFiles(sharing, files...)
	s.downloadFiles(private, files...)
	status := s.fetchStatus(private)
	requireEqual(t, "bytes_uploaded", 0, status.BytesUploaded)
	if expected := workload.SumSizes(files[packageCount/2:]) / 2; status.BytesFromPeers < expected {
		t.Errorf("bytes_from_peers: expected at least %d, actual %d", expected, status.BytesFromPeers)
	}
}

func TestPeerRefusesUnsafeConfigurations(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	running, stopped := s.startPeer(), s.startPeer()
	s.requireNoError(stopped.Stop())
	otherOrigin, occupied := filepath.Join(t.TempDir(), "origin"), t.TempDir()
	s.requireNoError(testbed.NewCommand(s.ctx, binaryPath, "init", "--state-directory", otherOrigin, "--name", "other",
		"--origin", "http://"+s.Origin.Address, "--tracker", s.Trackers[0].Address).Run())
	s.writeFile(filepath.Join(occupied, "user-data"), "keep")

	for expectedError, flags := range map[string][]string{
		"in use by another process": {"--state-directory", running.StateDirectory},
		"belongs to another swarm":  {"--state-directory", stopped.StateDirectory, "--swarm", filepath.Join(otherOrigin, "swarm.toml")},
		`requires prefetch "all"`:   {"--export-directory", occupied},
		"it contains user-data":     {"--export-directory", occupied, "--prefetch", "all"},
	} {
		peer, err := s.AddPeer(flags...)
		s.requireNoError(err)
		s.requireNoError(peer.Launch())
		s.waitUntil("the peer exits", func() bool { return peer.CheckNotCrashed() != nil })
		peer.Kill()
		s.requireSubstring(s.readFile(peer.LogPath), expectedError)
	}
	requireEqual(t, "content of the user's file", "keep", s.readFile(occupied, "user-data"))
}
