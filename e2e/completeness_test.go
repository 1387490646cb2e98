package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testbed"
)

func formatPoolPath(architecture string, version int) string {
	return fmt.Sprintf("pool/tool_%d_%s.deb", version, architecture)
}

// publishTwoArchitectures publishes a suite with one package for arm64 and one for s390x.
func (s *swarm) publishTwoArchitectures(version int) {
	contents := map[string]string{}
	release := fmt.Sprintf("Date: Mon, 5 Jan 2026 10:00:0%d UTC\nArchitectures: arm64 s390x\nSHA256:\n", version)
	for _, architecture := range []string{"arm64", "s390x"} {
		poolPath, indexPath := formatPoolPath(architecture, version), "main/binary-"+architecture+"/Packages"
		packages := fmt.Sprintf("Package: tool\nVersion: %d\nArchitecture: %s\nFilename: %s\nSize: %d\nSHA256: %x\n",
			version, architecture, poolPath, len(poolPath), sha256.Sum256([]byte(poolPath)))
		contents[poolPath], contents["dists/stable/"+indexPath] = poolPath, packages
		release += fmt.Sprintf(" %x %d %s\n", sha256.Sum256([]byte(packages)), len(packages), indexPath)
	}
	contents["dists/stable/Release"] = release
	s.publishTree(contents)
}

func isFilePresent(pathElements ...string) bool {
	_, err := os.Stat(filepath.Join(pathElements...))
	return err == nil
}

func isContentStored(peer *testbed.Node, content string) bool {
	return isFilePresent(peer.StateDirectory, "store", "blobs", fmt.Sprintf("%x", sha256.Sum256([]byte(content))))
}

// enableExport makes the next start of peer one of an exporting replica, and returns the export directory.
func enableExport(peer *testbed.Node) string {
	directory := peer.StateDirectory + "-export"
	peer.Flags = append(peer.Flags, "--prefetch", "all", "--export-directory", directory)
	return directory
}

func (s *swarm) importContent(peer *testbed.Node, content string) {
	s.t.Helper()
	directory := s.t.TempDir()
	s.writeFile(filepath.Join(directory, "file"), content)
	s.runCommand(peer, "import", directory)
}

// publishWithoutSource publishes contents, and leaves the mirror as the only server, without missingPaths.
func (s *swarm) publishWithoutSource(contents map[string]string, missingPaths ...string) {
	s.t.Helper()
	s.publishTree(contents)
	s.killOriginAndTrackers()
	for _, path := range missingPaths {
		s.requireNoError(os.Remove(filepath.Join(s.Mirrors[0].Directory, path)))
	}
}

func TestPeerThatBecomesAnExporterReportsAndExportsOnlyAWholeGeneration(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishTwoArchitectures(1)
	peer := s.startPeer("--architecture", "arm64")
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.killOriginAndTrackers()
	missingPath := formatPoolPath("s390x", 1)
	s.requireNoError(os.Remove(filepath.Join(s.Mirrors[0].Directory, missingPath)))
	exportDirectory := enableExport(peer)
	s.requireNoError(peer.Restart(s.ctx))
	isReportedComplete := func() bool {
		status := s.fetchPeerStatus(peer)
		requireEqual(t, "generation", s.ComputeGeneration(1), status.Generation)
		return status.LatestGeneration != nil && *status.LatestGeneration == status.Generation
	}

	time.Sleep(observationTime)
	requireEqual(t, "Release is exported", false, isFilePresent(exportDirectory, "dists/stable/Release"))
	requireEqual(t, "status reports a complete export", false, isReportedComplete())
	s.importContent(peer, missingPath)
	s.waitUntil("status reports a complete export", isReportedComplete)
	for path := range s.listFiles(peer) {
		requireEqual(t, path+" is exported", true, isFilePresent(exportDirectory, path))
	}
	requireEqual(t, "exported package", missingPath, s.readFile(exportDirectory, missingPath))
}

func TestFileThatVerifyDeletesDuringASwitchIsRestoredBeforeTheExport(t *testing.T) {
	const keptPath, newPath = "pool/kept_1_all.deb", "pool/new_1_all.deb"
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishTree(map[string]string{keptPath: "kept"})
	replica, err := s.AddPeer("--poll-interval", "1s")
	s.requireNoError(err)
	exportDirectory := enableExport(replica)
	s.requireNoError(replica.Start(s.ctx))
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireNoError(replica.Stop())
	s.publishWithoutSource(map[string]string{keptPath: "kept", newPath: "new", "marker": "marker"}, keptPath, newPath)
	s.requireNoError(replica.Start(s.ctx))
	s.waitUntil("the switch downloads", func() bool { return isContentStored(replica, "marker") })

	s.corruptStoredFile(replica, keptPath)
	s.startCommand(replica, "verify")
	s.waitUntil("verify deletes the file", func() bool { return !isContentStored(replica, "kept") })
	s.importContent(replica, "new")
	time.Sleep(observationTime)
	requireEqual(t, "generation 2 is exported without a file", false, isFilePresent(exportDirectory, newPath))
	s.importContent(replica, "kept")
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	requireEqual(t, "exported file", "kept", s.readFile(exportDirectory, keptPath))
}

func TestExportOfAnEarlierSwarmIsReplaced(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{"new": "new"})
	replica, err := s.AddPeer()
	s.requireNoError(err)
	exportDirectory := enableExport(replica)
	s.requireNoError(os.MkdirAll(filepath.Dir(exportDirectory), 0o755))
	// The outer subtest waits for the inner one, which startSwarm makes parallel.
	t.Run("setup", func(t *testing.T) {
		t.Run("earlier swarm", func(t *testing.T) {
			earlier := startSwarm(t, testbed.Config{})
			earlier.publishTree(map[string]string{"old": "first"})
			earlier.publishTree(map[string]string{"old": "second"})
			exporter, err := earlier.AddPeer()
			earlier.requireNoError(err)
			earlierDirectory := enableExport(exporter)
			earlier.requireNoError(exporter.Start(earlier.ctx))
			earlier.requireNoError(exporter.WaitForGeneration(earlier.ctx, earlier.ComputeGeneration(2)))
			earlier.requireNoError(exporter.Stop())
			earlier.requireNoError(os.Rename(earlierDirectory, exportDirectory))
		})
	})
	requireEqual(t, "the earlier swarm's file", "second", s.readFile(exportDirectory, "old"))
	s.requireNoError(replica.Start(s.ctx))
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	requireEqual(t, "the earlier swarm's file is exported", false, isFilePresent(exportDirectory, "old"))
	requireEqual(t, "exported file", "new", s.readFile(exportDirectory, "new"))
}

func TestExportThatIsAheadOfARestoredPeerLosesWithdrawnFiles(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTree(map[string]string{"first": "first"})
	replica, err := s.AddPeer()
	s.requireNoError(err)
	exportDirectory := enableExport(replica)
	s.requireNoError(replica.Start(s.ctx))
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.runCommand(replica, "hold")
	s.requireNoError(replica.Stop())
	backupDirectory := replica.StateDirectory + "-backup"
	s.requireNoError(testbed.NewCommand(s.ctx, "cp", "-a", replica.StateDirectory, backupDirectory).Run())
	s.requireNoError(replica.Start(s.ctx))
	s.runCommand(replica, "unhold")
	s.publishTree(map[string]string{"second": "second", "withdrawn": "withdrawn"})
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.requireNoError(replica.Stop())

	s.requireNoError(os.RemoveAll(replica.StateDirectory))
	s.requireNoError(os.Rename(backupDirectory, replica.StateDirectory))
	s.runCommand(s.Origin, "withdraw", "withdrawn")
	s.requireNoError(replica.Start(s.ctx))
	s.waitUntil("the export loses the file", func() bool { return !isFilePresent(exportDirectory, "withdrawn") })
	requireEqual(t, "exported file", "second", s.readFile(exportDirectory, "second"))
	s.requireSubstring(s.fetchPeerStatus(replica).ReplicaError, "pkgswarm unhold")
	s.runCommand(replica, "unhold")
	s.waitUntil("the export is complete", func() bool {
		return *s.fetchPeerStatus(replica).ExportedGeneration == s.ComputeGeneration(2)
	})
}

func TestExportAtItsFreeSpaceReserveEvictsOnlyWhatANewFileNeeds(t *testing.T) {
	const retiredCount, packageSize, maxEvictedCount = 20, 1 << 20, 2
	s := startSwarm(t, testbed.Config{})
	replica, err := s.AddPeer("--min-free-space", "1MB")
	s.requireNoError(err)
	mountPoint := t.TempDir()
	if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=64m"); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() {
		replica.Kill()
		s.requireNoError(unix.Unmount(mountPoint, unix.MNT_DETACH))
	})
	replica.StateDirectory = filepath.Join(mountPoint, "state")
	enableExport(replica)
	s.requireNoError(replica.Start(s.ctx))
	retired := map[string]string{}
	for packageIndex := range retiredCount {
		retired[formatPoolPath("all", packageIndex)] = strings.Repeat(fmt.Sprintf("%02d", packageIndex), packageSize/2)
	}
	for generationIndex, contents := range []map[string]string{retired, {"marker": "marker"}} {
		s.publishTree(contents)
		s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(generationIndex+1)))
	}

	s.requireNoError(replica.Stop())
	var fileSystem unix.Statfs_t
	s.requireNoError(unix.Statfs(mountPoint, &fileSystem))
	freeSpace := fileSystem.Bavail * uint64(fileSystem.Bsize)
	replica.Flags = append(replica.Flags, "--min-free-space", fmt.Sprint(freeSpace, "B"))
	s.publishTree(map[string]string{"new": generateRandomContent(packageSize)})
	s.requireNoError(replica.Start(s.ctx))
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	evictedCount := 0
	for _, content := range retired {
		if !isContentStored(replica, content) {
			evictedCount++
		}
	}
	if evictedCount == 0 || evictedCount > maxEvictedCount {
		t.Errorf("evicted packages: expected 1 to %d, actual %d", maxEvictedCount, evictedCount)
	}
}

func TestFilesOfAnIncomingGenerationOutliveAFailedSwitch(t *testing.T) {
	const storedPath, missingPath = "pool/stored_1_all.deb", "pool/missing_1_all.deb"
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishTree(map[string]string{"first": "first"})
	replica := s.startPeer("--prefetch", "all")
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	s.requireNoError(replica.Stop())
	s.publishWithoutSource(map[string]string{storedPath: "stored", missingPath: "missing"}, missingPath)
	// The origin's address answers 404, so that an attempt fails without waiting for that server.
	s.serveHTTP(s.Origin.Host, s.Origin.Address, http.NotFound)
	s.requireNoError(replica.Start(s.ctx))
	s.waitUntil("the switch downloads", func() bool { return isContentStored(replica, "stored") })
	s.requireNoError(os.Remove(filepath.Join(s.Mirrors[0].Directory, storedPath)))

	s.waitUntil("the switch fails", func() bool {
		hasFailed := s.fetchPeerStatus(replica).SwitchError != ""
		s.runCommand(replica, "clean")
		requireEqual(t, "the incoming file is stored after clean", true, isContentStored(replica, "stored"))
		return hasFailed
	})
}

func TestFilesOfTheGenerationLastServedOutliveTheCatalog(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishGeneration()
	peer := s.startPeer()
	s.requireIndexes(peer, 1)
	s.downloadFiles(peer, s.commonFile(1))
	content := s.readFile(s.ArchiveDirectory, s.archive.FormatPath(s.commonFile(1)))
	s.publishGeneration()
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	peer.Kill()
	s.requireNoError(os.Remove(filepath.Join(peer.StateDirectory, "catalog.db")))
	s.requireNoError(peer.Start(s.ctx))
	s.requireNoError(peer.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))

	s.requireNoError(peer.Restart(s.ctx))
	s.runCommand(peer, "clean")
	requireEqual(t, "the file of the generation last served is stored", true, isContentStored(peer, content))
	s.requireIndexes(peer, 2)
	s.runCommand(peer, "clean")
	requireEqual(t, "the file of the earlier served generation is stored", true, isContentStored(peer, content))
	s.runCommand(peer, "clean", "--all")
	requireEqual(t, "the retired file is stored", false, isContentStored(peer, content))
}

func TestImportAdoptsThePackagesOfEveryArchitecture(t *testing.T) {
	s := startSwarm(t, testbed.Config{})
	s.publishTwoArchitectures(1)
	output := s.runCommand(s.startPeer("--architecture", "arm64"), "import", filepath.Join(s.ArchiveDirectory, "pool"))
	s.requireSubstring(output, "Imported 2 files")
}
