package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/deltatest"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// deltaSwarm publishes successive versions of one package, each with several xz blocks, as a plain tree.
type deltaSwarm struct {
	*swarm
	versions []deltatest.Package
	contents []string
}

func startDeltaSwarm(t *testing.T, originFlags ...string) *deltaSwarm {
	t.Helper()
	// A publish waits for its deltas however slow the host is.
	originFlags = append([]string{"--delta-timeout=30m"}, originFlags...)
	s := &deltaSwarm{swarm: startSwarm(t, testbed.Config{MirrorCount: 1, OriginFlags: originFlags})}
	s.publishVersion(0)
	return s
}

func formatVersionPath(versionIndex int) string {
	return fmt.Sprintf("pool/app_%d_all.deb", versionIndex)
}

// buildVersion returns the content of the package's version at versionIndex.
func (s *deltaSwarm) buildVersion(versionIndex int) string {
	for len(s.versions) <= versionIndex {
		previous := deltatest.NewPackage("app", 1, 280e3)
		previous.BlockSize = 100e3
		if len(s.versions) > 0 {
			previous = s.versions[len(s.versions)-1]
		}
		next := previous.Upgrade(fmt.Sprint(len(s.versions)), uint64(len(s.versions)))
		s.versions, s.contents = append(s.versions, next), append(s.contents, string(next.Build()))
	}
	return s.contents[versionIndex]
}

func (s *deltaSwarm) formatHash(versionIndex int) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(s.buildVersion(versionIndex))))
}

// publishVersion does not synchronize the mirror.
func (s *deltaSwarm) publishVersion(versionIndex int) {
	s.t.Helper()
	s.requireNoError(os.RemoveAll(filepath.Join(s.ArchiveDirectory, "pool")))
	s.writeFile(filepath.Join(s.ArchiveDirectory, formatVersionPath(versionIndex)), s.buildVersion(versionIndex))
	_, err := s.Publish(s.ctx)
	s.requireNoError(err)
}

// startMachine starts a peer that has the installed files of version 0, and rebuilds whatever it can.
func (s *deltaSwarm) startMachine(flags ...string) *testbed.Node {
	s.t.Helper()
	peer, err := s.AddPeer()
	s.requireNoError(err)
	peer.UseDeltas()
	peer.Flags = append(peer.Flags, flags...)
	s.requireNoError(s.versions[0].Install(peer.RootDirectory()))
	s.writeFile(filepath.Join(peer.RootDirectory(), "var/lib/dpkg/status"),
		"Package: app\nVersion: 0\nArchitecture: all\nStatus: install ok installed\n")
	s.requireNoError(peer.Start(s.ctx))
	return peer
}

func (s *swarm) fetchDeltaStatus(node *testbed.Node) testbed.DeltaStatus {
	s.t.Helper()
	status, err := node.FetchDeltaStatus(s.ctx)
	s.requireNoError(err)
	return status
}

func (s *deltaSwarm) requireVersion(peer *testbed.Node, versionIndex int) {
	s.t.Helper()
	s.requireContent(peer, formatVersionPath(versionIndex), s.contents[versionIndex])
}

// requireRebuild checks that the peer, which has rebuilt nothing before, rebuilds all of the version.
func (s *deltaSwarm) requireRebuild(peer *testbed.Node, versionIndex int) {
	s.t.Helper()
	s.requireVersion(peer, versionIndex)
	s.requireRebuiltBytes(peer, int64(len(s.contents[versionIndex])))
}

func (s *swarm) requireRebuiltBytes(peer *testbed.Node, size int64) {
	s.t.Helper()
	status := s.fetchDeltaStatus(peer)
	// A slow rebuild downloads one piece.
	isRebuilt := status.BytesRebuilt >= size-index.MinPieceSize
	if !isRebuilt || status.FailureTotal != 0 || status.BytesSaved <= 0 || status.BytesSaved >= size {
		s.t.Fatalf("%s: expected a rebuild of %d bytes that saves some, actual %+v", peer.Name, size, status)
	}
}

// listExportedDeltas returns the path of the first segment of each delta that has any segment in the archive.
func (s *deltaSwarm) listExportedDeltas() []string {
	paths, err := filepath.Glob(filepath.Join(s.ArchiveDirectory, deltapath.Prefix, "*"))
	s.requireNoError(err)
	for pathIndex, path := range paths {
		firstPath, _ := deltapath.CutSegment(deltapath.Prefix + filepath.Base(path))
		paths[pathIndex] = filepath.Join(s.ArchiveDirectory, firstPath)
	}
	return slices.Compact(paths)
}

// waitForExportedDeltas has a long timeout, because a worker runs at a low priority.
func (s *deltaSwarm) waitForExportedDeltas(expectedCount int) {
	s.t.Helper()
	s.requireNoError(testbed.WaitUntil(s.ctx, 10*time.Minute, func(context.Context) error {
		if paths := s.listExportedDeltas(); len(paths) != expectedCount {
			return fmt.Errorf("expected %d exported deltas, actual %q", expectedCount, paths)
		}
		return nil
	}))
}

func TestAptUpgradesThroughDeltas(t *testing.T) {
	s := startSwarm(t, testbed.Config{OriginFlags: []string{"--delta-timeout=30m"}})
	config := workload.NewArchiveConfig(1, 4, 400e3)
	config.Content, config.CommonPackageSize = workload.CompressedContent, 100e3
	s.archive = workload.NewArchive(config)
	s.publisher = s.NewPublisher(s.archive)
	s.publishGeneration()
	peer, err := s.AddPeer()
	s.requireNoError(err)
	peer.UseDeltas()
	root, err := peer.NewAptRoot(s.archive.ExportKeyring())
	s.requireNoError(err)
	s.requireNoError(peer.Start(s.ctx))
	runApt := func(arguments ...string) {
		s.waitUntil("apt has the newest lists", func() bool {
			generation, _ := root.Refresh(s.ctx, s.archive)
			return generation == s.generation
		})
		_, err := root.RunAptGet(s.ctx, arguments...)
		s.requireNoError(err)
	}
	runApt("install", s.archive.Packages[workload.CommonPackage].Name)
	// Without its store, the peer has only the files that dpkg installed.
	s.requireNoError(peer.Stop())
	s.requireNoError(os.RemoveAll(filepath.Join(peer.StateDirectory, "store")))
	s.requireNoError(peer.Start(s.ctx))
	s.publishGeneration()
	runApt("upgrade")
	s.requireSubstring(s.readFile(root.StatusPath()), "Version: "+s.archive.FormatVersion(s.commonFile(2)))
	s.requireRebuiltBytes(peer, s.commonFile(2).Size)
}

func TestRebuiltPackageAndItsDeltaAreShared(t *testing.T) {
	s := startDeltaSwarm(t)
	first, second, withoutBase := s.startMachine(), s.startMachine(), s.startPeer()
	s.publishVersion(1)
	s.requireRebuild(first, 1)
	s.requireNoError(second.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.requireNoError(withoutBase.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.stopOriginAndMirrors()
	s.requireRebuild(second, 1)
	s.requireVersion(withoutBase, 1)
}

func TestLaggingPeerAppliesChainFromStaticMirror(t *testing.T) {
	s := startDeltaSwarm(t)
	withFiles, withPackage := s.startMachine(), s.startPeer("--deltas=always")
	s.requireVersion(withPackage, 0)
	s.publishVersion(1)
	// An empty result keeps the origin from building the direct delta.
	s.writeFile(filepath.Join(s.Origin.StateDirectory, "deltas", s.formatHash(2)+"-"+s.formatHash(0)), "")
	s.publishVersion(2)
	s.requireNoError(withFiles.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	s.requireNoError(withPackage.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	s.requireNoError(s.Origin.Stop())
	s.requireNoError(s.SyncMirrors(s.ctx))
	s.requireRebuild(withFiles, 2)
	s.requireRebuild(withPackage, 2)
}

func TestDamagedBaseCostsOnlyADownload(t *testing.T) {
	s := startDeltaSwarm(t)
	formatPath := func(peer *testbed.Node) string { return filepath.Join(peer.RootDirectory(), "usr/lib/app/lib3.so") }
	edited, missing, replaced := s.startMachine(), s.startMachine(), s.startMachine()
	s.writeFile(formatPath(edited), strings.Repeat("x", len(s.readFile(formatPath(edited)))))
	s.requireNoError(os.Remove(formatPath(missing)))
	s.requireNoError(os.Remove(formatPath(replaced)))
	s.requireNoError(syscall.Mkfifo(formatPath(replaced), 0o644))
	corrupt, withBoth := s.startPeer("--deltas=always"), s.startMachine()
	s.requireVersion(withBoth, 0)
	s.requireNoError(os.Remove(formatPath(withBoth)))
	s.requireVersion(corrupt, 0)
	middle := len(s.contents[0]) / 2
	s.writeFile(s.findStoredFiles(corrupt, s.formatHash(0))[0],
		s.contents[0][:middle]+"corrupt"+s.contents[0][middle+7:])

	s.publishVersion(1)
	for _, peer := range []*testbed.Node{edited, missing, replaced, corrupt} {
		s.requireVersion(peer, 1)
		if status := s.fetchDeltaStatus(peer); status.FailureTotal != 1 || status.BytesRebuilt == 0 && peer != corrupt {
			t.Errorf("%s: expected one failure, and a rebuild of the intact parts, actual %+v", peer.Name, status)
		}
	}
	s.requireRebuild(withBoth, 1)
}

func TestWrongDeltaIsDetectedAndItsOutputIsNotStored(t *testing.T) {
	newReader := func(text string) *io.SectionReader {
		return io.NewSectionReader(strings.NewReader(text), 0, int64(len(text)))
	}
	for _, isWellFormed := range []bool{true, false} {
		t.Run(fmt.Sprint("well-formed=", isWellFormed), func(t *testing.T) {
			s := startDeltaSwarm(t)
			// The delta is valid, and yields a package of the right size whose first member has another file mode.
			wrongContent := strings.Replace(s.buildVersion(1), "100644", "100600", 1)
			var wrongDelta bytes.Buffer
			s.requireNoError(delta.Generate(s.ctx, &wrongDelta, newReader(s.contents[0]), newReader(wrongContent), 1))
			if !isWellFormed {
				slices.Reverse(wrongDelta.Bytes())
			}
			name := s.formatHash(1) + "-" + s.formatHash(0)
			s.writeFile(filepath.Join(s.Origin.StateDirectory, "deltas", name), wrongDelta.String())
			s.publishVersion(1)
			peer := s.startMachine()
			s.requireVersion(peer, 1)
			requireEqual(t, "status", testbed.DeltaStatus{FailureTotal: 1}, s.fetchDeltaStatus(peer))
		})
	}
}

func TestPackageArrivesIfItsDeltaDoesNotFitOrIsUnavailable(t *testing.T) {
	s := startDeltaSwarm(t)
	s.publishVersion(1)
	// Packages may use seven eighths of the store.
	deltaSize := len(s.readFile(s.listExportedDeltas()[0]))
	full := s.startMachine(fmt.Sprint("--max-store-size=", (len(s.contents[1])+deltaSize*3/4)*8/7))
	s.requireVersion(full, 1)
	requireEqual(t, "failures of the full peer", 1, s.fetchDeltaStatus(full).FailureTotal)

	deltaHash := fmt.Sprintf("%x", sha256.Sum256([]byte(s.readFile(s.listExportedDeltas()[0]))))
	s.requireNoError(s.Origin.Stop())
	// Without the base, the origin cannot build the delta again.
	basePaths := s.findStoredFiles(s.Origin, s.formatHash(0))
	for _, path := range slices.Concat(s.listExportedDeltas(), s.findStoredFiles(s.Origin, deltaHash), basePaths) {
		s.requireNoError(os.Remove(path))
	}
	s.requireNoError(s.SyncMirrors(s.ctx))
	s.requireNoError(s.Origin.Start(s.ctx))
	s.requireVersion(s.startMachine(), 1)
}

func TestLateDeltaFollowsWithoutAHead(t *testing.T) {
	s := startDeltaSwarm(t, "--delta-timeout=0s")
	s.publishVersion(1)
	generation := s.fetchStatus(s.Origin).Generation
	s.requireNoError(s.Origin.WaitForDeltaBuilds(s.ctx))
	peer := s.startMachine()
	s.requireNoError(peer.WaitForGeneration(s.ctx, generation))
	s.requireRebuild(peer, 1)
	s.publishVersion(1)
	requireEqual(t, "generation after a repeated publish", generation, s.fetchStatus(s.Origin).Generation)

	s.publishVersion(2)
	s.requireNoError(s.Origin.Restart(s.ctx))
	s.publishVersion(3)
	s.requireNoError(s.Origin.WaitForDeltaBuilds(s.ctx))
	s.writeFile(filepath.Join(s.ArchiveDirectory, "other"), "other")
	s.runCommand(s.Origin, "publish", s.ArchiveDirectory)
	requireEqual(t, "deltas after the next publish", 3, len(s.listExportedDeltas()))
}

func TestPreparedDeltaIsInTheAcknowledgedGeneration(t *testing.T) {
	s := startDeltaSwarm(t, "--delta-timeout=0s")
	path := filepath.Join(s.ArchiveDirectory, formatVersionPath(1))
	s.writeFile(path, s.buildVersion(1))
	s.requireSubstring(s.runCommand(s.Origin, "prepare-deltas", path), "Deltas for 1 package:")
	s.requireSubstring(s.runCommand(s.Origin, "publish", s.ArchiveDirectory), "Deltas for 1 package:")
	s.requireRebuild(s.startMachine(), 1)
}

func TestWithdrawalAndRetentionCoverDeltas(t *testing.T) {
	s := startDeltaSwarm(t, "--retained-generations=2")
	s.publishVersion(1)
	peer := s.startMachine()
	s.requireRebuild(peer, 1)
	deltaHash := fmt.Sprintf("%x", sha256.Sum256([]byte(s.readFile(s.listExportedDeltas()[0]))))
	requireEqual(t, "stored copies of the delta", 1, len(s.findStoredFiles(peer, deltaHash)))
	s.runCommand(s.Origin, "withdraw", formatVersionPath(1))
	s.waitUntil("no copy of the delta is left", func() bool {
		copies := slices.Concat(s.findStoredFiles(peer, deltaHash), s.findStoredFiles(s.Origin, deltaHash))
		return len(copies)+len(s.listExportedDeltas()) == 0
	})

	for versionIndex := 2; versionIndex <= 4; versionIndex++ {
		s.publishVersion(versionIndex)
	}
	requireEqual(t, "deltas of the retained generations", 2, len(s.listExportedDeltas()))
	s.requireNoError(os.Rename(filepath.Join(s.ArchiveDirectory, formatVersionPath(4)), s.ArchiveDirectory+"/other"))
	s.runCommand(s.Origin, "publish", s.ArchiveDirectory)
	requireEqual(t, "deltas of a removed package", 0, len(s.listExportedDeltas()))
}

func TestUndoneWithdrawalRestoresThePackageAndItsDelta(t *testing.T) {
	s := startDeltaSwarm(t)
	s.publishVersion(1)
	path := formatVersionPath(1)
	s.requireSubstring(s.runCommand(s.Origin, "withdraw", path), s.formatHash(1)+" "+path)
	s.waitForExportedDeltas(0)
	s.runCommand(s.Origin, "withdraw", "--undo", path)
	requireEqual(t, "stored copies of the package", 1, len(s.findStoredFiles(s.Origin, s.formatHash(1))))
	s.waitForExportedDeltas(1)
	s.waitUntil("the origin has no lost file", func() bool {
		return strings.Contains(s.runCommand(s.Origin, "status", "--json"), `"lost_file_count": 0`)
	})
	s.requireRebuild(s.startMachine(), 1)
}

func TestPeersOfThePreviousReleaseWorkInASwarmWithDeltas(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip(testbed.ReleasedBinaryVariable, "is not set")
	}
	s := startDeltaSwarm(t)
	current := s.startMachine()
	s.Config.Binary = *releasedBinary
	released := s.startPeer()
	replica := s.startPeer("--prefetch=all", "--export-directory", filepath.Join(s.Config.Directory, "export"))
	s.publishVersion(1)
	s.requireVersion(released, 1)
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.requireNoError(current.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	// Only the released replica has the delta.
	s.stopOriginAndMirrors()
	s.requireRebuild(current, 1)
}

func TestPeersOfThePreviousReleaseIgnorePendingDeltas(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip(testbed.ReleasedBinaryVariable, "is not set")
	}
	s := startDeltaSwarm(t, "--delta-timeout=0s")
	s.Config.Binary = *releasedBinary
	released := s.startMachine()
	exportDirectory := filepath.Join(s.Config.Directory, "export")
	replica := s.startPeer("--prefetch=all", "--export-directory", exportDirectory)
	s.publishVersion(1)
	s.requireNoError(s.Origin.WaitForDeltaBuilds(s.ctx))
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(2)))
	s.requireVersion(released, 1)
	requireEqual(t, "failures of the released peer", 0, s.fetchDeltaStatus(released).FailureTotal)

	s.writeFile(filepath.Join(s.ArchiveDirectory, "other"), "other")
	s.runCommand(s.Origin, "publish", s.ArchiveDirectory)
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(3)))
	deltaPath := s.listExportedDeltas()[0]
	requireEqual(t, "exported delta", s.readFile(deltaPath),
		s.readFile(filepath.Join(exportDirectory, deltapath.Prefix, filepath.Base(deltaPath))))
}
