package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

func TestExportedTreeServesStockAptAndMirrorOnlyPeers(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1, UseNginx: true})
	mirror := s.Mirrors[0]
	replica := s.startPeer("--prefetch", "all", "--export-directory", mirror.Directory)
	stockApt, err := testbed.NewStockAptRoot(s.Router, t.TempDir(), s.archive.ExportKeyring(), mirror.URL())
	s.requireNoError(err)
	stock := machine{swarm: s, apt: stockApt}
	publishAndReplicate := func() {
		s.writeGeneration()
		result, err := s.Publish(s.ctx)
		s.requireNoError(err)
		s.requireNoError(replica.WaitForGeneration(s.ctx, result.Generation))
	}
	publishAndReplicate()
	stock.updateLists(1)
	publishAndReplicate()
	stock.installAll(1)
	s.requireNoError(replica.Restart(s.ctx))
	publishAndReplicate()
	stock.upgradeAll(3)

	for path, file := range s.listFiles(replica) {
		exported, err := os.Lstat(filepath.Join(mirror.Directory, path))
		s.requireNoError(err)
		stored, err := os.Lstat(s.findStoredFiles(replica, file.SHA256)[0])
		s.requireNoError(err)
		requireEqual(t, path+" shares its data with the store", true, os.SameFile(exported, stored))
	}

	// The export links the new copy of a corrupt file.
	path := s.archive.FormatPath(s.commonFile(3))
	s.corruptStoredFile(replica, path)
	s.runCommand(replica, "verify")
	s.waitUntil("the export is repaired", func() bool {
		return testbed.VerifyFile(s.archive, s.commonFile(3), filepath.Join(mirror.Directory, path)) == nil
	})

	s.requireNoError(replica.Stop())
	s.killOriginAndTrackers()
	m := s.newMachine(s.startPeer())
	m.updateLists(3)
	m.installAll(3)
}

func TestExportShowsOneGenerationAtATime(t *testing.T) {
	const lastGeneration = 12
	s := startSwarm(t, testbed.Config{})
	exportDirectory := filepath.Join(s.Config.Directory, "export")
	replica := s.startPeer("--prefetch", "all", "--export-directory", exportDirectory)
	publishNumbered := func(generation int) {
		number := fmt.Sprintf("%02d", generation)
		// "shape" alternates between a file and a directory.
		s.publishTree(map[string]string{
			"a/first": number + "a", "z/last": number + "z", []string{"shape", "shape/file"}[generation%2]: number,
		})
		s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(generation)))
	}
	publishNumbered(1)

	readerResult := make(chan error, 1)
	go func() {
		newest := ""
		for readIndex := 0; newest != fmt.Sprint(lastGeneration) && s.ctx.Err() == nil; readIndex++ {
			content, err := os.ReadFile(filepath.Join(exportDirectory, []string{"a/first", "z/last"}[readIndex%2]))
			if err != nil || string(content) < newest {
				readerResult <- fmt.Errorf("read %q after generation %s: %w", content, newest, err)
				return
			}
			newest = string(content[:2])
		}
		readerResult <- nil
	}()
	for generation := 2; generation <= lastGeneration; generation++ {
		publishNumbered(generation)
	}
	s.requireNoError(<-readerResult)
	requireEqual(t, "content of shape", fmt.Sprint(lastGeneration), s.readFile(exportDirectory, "shape"))
}

func TestReplicaCompletesItsFirstGenerationThroughImport(t *testing.T) {
	s := startSwarm(t, testbed.Config{MirrorCount: 1})
	s.publishGeneration()
	s.requireNoError(s.Origin.Stop())
	s.requireNoError(os.RemoveAll(filepath.Join(s.Mirrors[0].Directory, "pool")))
	replica, err := s.AddPeer("--prefetch", "all")
	s.requireNoError(err)
	exportDirectory := filepath.Join(replica.StateDirectory, "export")
	replica.Flags = append(replica.Flags, "--export-directory", exportDirectory)
	s.requireNoError(replica.Start(s.ctx))
	s.waitUntil("the replica has started to download", func() bool { return s.countReceivedBytes(replica) > 0 })
	requireEqual(t, "generation of an incomplete replica", 0, s.fetchStatus(replica).Generation)

	s.runCommand(replica, "import", s.ArchiveDirectory)
	s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
	for _, file := range s.listChangedFiles(0) {
		s.requireNoError(testbed.VerifyFile(s.archive, file,
			filepath.Join(exportDirectory, s.archive.FormatPath(file))))
	}
}

func TestTwelveReplicasShareOneCopyFromTheOrigin(t *testing.T) {
	s := startSwarm(t, testbed.Config{TrackerCount: 3})
	replicas := make([]*testbed.Node, 12)
	for replicaIndex := range replicas {
		replicas[replicaIndex] = s.startPeer("--prefetch", "all", "--export-directory",
			filepath.Join(s.Config.Directory, fmt.Sprint("export", replicaIndex)))
	}
	s.publishGeneration()
	var originBytes, receivedBytes int64
	for _, replica := range replicas {
		s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
		originBytes += s.fetchStatus(replica).BytesFromOrigin
		receivedBytes += s.countReceivedBytes(replica)
	}
	// A replica that a starved neighbor leaves without data correctly asks the origin.
	maxCopyCount := float64(len(replicas)) / 2
	if *isHostIdle {
		maxCopyCount = 1.5
	}
	copyCount := float64(originBytes) / float64(workload.SumSizes(s.listChangedFiles(0)))
	t.Logf("the origin sent %d of %d bytes", originBytes, receivedBytes)
	if copyCount > maxCopyCount {
		t.Errorf("copies from the origin: expected at most %.1f, actual %.3f", maxCopyCount, copyCount)
	}
}

func TestExportOutlivesTheLossOfTheStore(t *testing.T) {
	for _, lostPath := range []string{"store", "store/blobs", "store/store.db"} {
		t.Run(filepath.Base(lostPath), func(t *testing.T) {
			s := startSwarm(t, testbed.Config{})
			exportDirectory := filepath.Join(s.Config.Directory, "export")
			replica := s.startPeer("--prefetch", "all", "--export-directory", exportDirectory)
			s.publishGeneration()
			s.requireNoError(replica.WaitForGeneration(s.ctx, s.ComputeGeneration(1)))
			files := s.listChangedFiles(0)
			corruptPath := s.archive.FormatPath(files[0])
			s.corruptStoredFile(replica, corruptPath)
			replica.Kill()
			s.killOriginAndTrackers()
			s.requireNoError(os.RemoveAll(filepath.Join(replica.StateDirectory, lostPath)))

			s.requireNoError(replica.Start(s.ctx))
			s.waitUntil("the corrupt file leaves the export", func() bool {
				_, err := os.Stat(filepath.Join(exportDirectory, corruptPath))
				return err != nil
			})
			for _, file := range files[1:] {
				s.requireNoError(testbed.VerifyFile(s.archive, file,
					filepath.Join(exportDirectory, s.archive.FormatPath(file))))
			}
			requireEqual(t, "exported InRelease", s.readFile(s.ArchiveDirectory, workload.InReleasePath),
				s.readFile(exportDirectory, workload.InReleasePath))
			s.downloadFiles(replica, files[1:]...)
		})
	}
}
