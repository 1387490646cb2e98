package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// sampledStepCount is the number of steps per scenario and fault without -every-write-step.
	sampledStepCount = 3
	// quiescenceInterval without a write step ends the background work of an action.
	quiescenceInterval = 50 * time.Millisecond
)

var everyWriteStep = flag.Bool("every-write-step", false,
	"inject each disk fault at every write step instead of a fixed subset")

// diskScenario is an action of one daemon that a disk fault interrupts.
type diskScenario struct {
	node *testbed.Node
	// prepare runs without faults.
	prepare func()
	// perform records what the daemon reports. It can be repeated after an error.
	perform func(context.Context) error
	// verify starts the daemon after the power loss, and checks what it had reported.
	verify func()
}

// forEachDiskFault runs the scenario that create returns on a new swarm for each fault.
// create passes the stopped node under test to mountDisk.
func forEachDiskFault(t *testing.T, create func(s *swarm, mountDisk func(*testbed.Node)) diskScenario) {
	requireCrashDisk(t)
	t.Parallel()
	for variantIndex, fault := range []crashfs.Fault{
		crashfs.PowerLoss, crashfs.PowerLoss, crashfs.IOError, crashfs.NoSpace,
	} {
		var random *rand.Rand
		if variantIndex%2 == 1 {
			random = rand.New(rand.NewPCG(1, uint64(variantIndex)))
		}
		t.Run(fmt.Sprintf("%s,partial-writeback=%t", fault, random != nil), func(t *testing.T) {
			retention := []string{"--retained-generations", "1"}
			s := startSwarm(t, testbed.Config{OriginFlags: retention, PeerFlags: retention})
			var disk *crashfs.FileSystem
			scenario := create(s, func(node *testbed.Node) { disk = s.moveToCrashDisk(node) })
			injectAt := func(stepNumber int64) int64 {
				scenario.prepare()
				stepCount := s.performWithFault(scenario, disk, fault, stepNumber)
				disk.CutPower()
				scenario.node.Kill()
				s.requireNoError(disk.Reboot(random))
				scenario.verify()
				if *everyWriteStep {
					// Interrupted background work must end here, or its steps would accumulate without limit.
					s.performWithFault(scenario, disk, fault, 0)
				} else {
					// The next fault may hit the background work that resumes after this one.
					s.requireNoError(scenario.perform(s.ctx))
				}
				return stepCount
			}
			injectAt(0) // The first generation has more steps than the others.
			stepCount, stepNumber, stride := injectAt(0), int64(1), int64(1)
			if !*everyWriteStep {
				stride = stepCount/sampledStepCount + 1
				stepNumber += stride * int64(variantIndex) / 4
			}
			for ; stepNumber <= stepCount; stepNumber += stride {
				stepCount = injectAt(stepNumber) + 1
			}
		})
	}
}

// moveToCrashDisk starts node with a copy of its state on a new test file system.
func (s *swarm) moveToCrashDisk(node *testbed.Node) *crashfs.FileSystem {
	s.requireNoError(node.Stop())
	s.requireNoError(os.MkdirAll(node.StateDirectory, 0o700))
	mountPoint := node.StateDirectory + "-disk"
	disk, err := crashfs.Mount(mountPoint)
	s.requireNoError(err)
	s.t.Cleanup(func() {
		node.Kill()
		s.requireNoError(disk.Close())
	})
	s.requireNoError(testbed.NewCommand(s.ctx, "mv", node.StateDirectory, mountPoint).Run())
	node.StateDirectory = filepath.Join(mountPoint, node.Name)
	disk.SyncAll()
	s.requireNoError(node.Start(s.ctx))
	return disk
}

// performWithFault injects fault at one step, and returns the number of steps up to the end of
// the first attempt. After a failed step that leaves the power on, a repetition must succeed.
func (s *swarm) performWithFault(
	scenario diskScenario, disk *crashfs.FileSystem, fault crashfs.Fault, stepNumber int64,
) int64 {
	ctx, cancel := context.WithTimeout(s.ctx, conditionTimeout)
	defer cancel()
	var stepCounter atomic.Int64
	disk.SetInjector(func(step crashfs.Step) crashfs.Fault {
		// The hundreds of concurrent syncs within an export precede one rename, and are not counted as steps.
		isTreeSync := crashfs.FailSyncs(step) != crashfs.None && strings.Contains(step.Path, "/export-spare/")
		if isTreeSync || stepCounter.Add(1) != stepNumber {
			return crashfs.None
		}
		if s.t.Logf("%s at step %d: %v", fault, stepNumber, step); fault == crashfs.PowerLoss {
			time.AfterFunc(quiescenceInterval, cancel) // Responses that were already sent still arrive.
		}
		return fault
	})
	err := scenario.perform(ctx)
	stepCount := int64(-1)
	for ; stepCount != stepCounter.Load(); time.Sleep(quiescenceInterval) {
		stepCount = stepCounter.Load()
	}
	if stepNumber == 0 || stepCount < stepNumber {
		s.requireNoError(err)
	} else if fault != crashfs.PowerLoss {
		s.requireNoError(testbed.WaitUntil(s.ctx, conditionTimeout, func(ctx context.Context) error {
			if scenario.node.CheckNotCrashed() != nil {
				s.requireNoError(scenario.node.Restart(ctx))
			}
			return scenario.perform(ctx)
		}))
	}
	return stepCount
}

// createPublishAction returns an action that publishes and updates acknowledged. It fails the test if a number is
// reused.
func (s *swarm) createPublishAction(acknowledged *testbed.PublishResult) func(context.Context) error {
	return func(ctx context.Context) error {
		result, err := s.Publish(ctx)
		if err != nil {
			return err
		}
		if result.Generation < acknowledged.Generation+min(result.AddedPieceCount, 1) ||
			result.NextPieceNumber-result.AddedPieceCount < acknowledged.NextPieceNumber {
			s.t.Fatalf("%+v was acknowledged after %+v", result, acknowledged)
		}
		*acknowledged = result
		return nil
	}
}

func TestDiskFaultInPublishOrCollectionLosesNoFileAtTheOrigin(t *testing.T) {
	forEachDiskFault(t, func(s *swarm, mountDisk func(*testbed.Node)) diskScenario {
		mountDisk(s.Origin)
		var acknowledged testbed.PublishResult
		return diskScenario{s.Origin, s.writeGeneration, s.createPublishAction(&acknowledged), func() {
			// Without the archive, the origin has no source from which to restore a file.
			s.requireNoError(os.Rename(s.ArchiveDirectory, s.ArchiveDirectory+".hidden"))
			s.requireNoError(s.Origin.Start(s.ctx))
			if actual := s.fetchStatus(s.Origin).Generation; actual < acknowledged.Generation {
				s.t.Fatalf("expected at least generation %d, actual %d", acknowledged.Generation, actual)
			}
			client := testbed.Client{Host: s.Router, Address: s.Origin.Address, Archive: s.archive}
			generation, err := client.Refresh(s.ctx)
			s.requireNoError(err)
			s.requireNoError(client.Download(s.ctx,
				s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), 0, generation), nil))
			s.requireNoError(os.Rename(s.ArchiveDirectory+".hidden", s.ArchiveDirectory))
		}}
	})
}

func TestDiskFaultInReservationOrCommitLosesNoGenerationAtTheTracker(t *testing.T) {
	forEachDiskFault(t, func(s *swarm, mountDisk func(*testbed.Node)) diskScenario {
		mountDisk(s.Trackers[0])
		var acknowledged testbed.PublishResult
		return diskScenario{s.Trackers[0], s.writeGeneration, s.createPublishAction(&acknowledged), func() {
			// With the disk that init wrote, the origin can learn head and index only from the only tracker.
			s.replaceDisk(s.Origin, filepath.Dir(s.SwarmPath))
			s.requireNoError(s.StartServers(s.ctx))
			s.requireNoError(s.Origin.WaitForGeneration(s.ctx, acknowledged.Generation))
		}}
	})
}

// createUpgradeScenario returns a generation switch, a download of every package and a collection.
func createUpgradeScenario(s *swarm, mountDisk func(*testbed.Node), isFirstStart bool) diskScenario {
	peer, err := s.AddPeer()
	s.requireNoError(err)
	mountDisk(peer)
	shownGeneration, isDelivered := 0, map[string]bool{}
	prepare := func() {
		if s.writeGeneration(); isFirstStart {
			peer.Kill()
			peer.StateDirectory = filepath.Join(filepath.Dir(peer.StateDirectory), fmt.Sprint(s.generation))
			shownGeneration, isDelivered = 0, map[string]bool{}
		}
	}
	perform := func(ctx context.Context) error {
		_, err := s.Publish(s.ctx)
		if s.requireNoError(err); peer.Process() == nil {
			if err := peer.Start(ctx); err != nil {
				return err
			}
		}
		client, files := peer.NewClient(s.archive), s.listChangedFiles(s.generation-1)
		generation, err := client.Refresh(ctx)
		if shownGeneration = max(shownGeneration, generation); err == nil {
			err = client.Download(ctx, files, func(file workload.File) {
				isDelivered[s.archive.FormatPath(file)] = true
			})
		}
		if err == nil {
			_, err = peer.RunCommand(ctx, "clean")
		}
		return err
	}
	return diskScenario{peer, prepare, perform, func() {
		s.Origin.Pause() // The peer can fetch nothing again.
		defer s.Origin.Resume()
		s.requireNoError(peer.Start(s.ctx))
		if actual := s.fetchStatus(peer).Generation; shownGeneration > 0 &&
			actual < s.ComputeGeneration(shownGeneration) {
			s.t.Fatalf("expected at least generation %d, actual %d", shownGeneration, actual)
		}
		if shownGeneration == 0 {
			return
		}
		listed := s.listFiles(peer)
		for _, file := range s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), 0, shownGeneration) {
			if path := s.archive.FormatPath(file); isDelivered[path] || listed[path].Complete {
				s.downloadFiles(peer, file)
			}
		}
	}}
}

func TestDiskFaultInSwitchDownloadOrCollectionLosesNothingThatAPeerReported(t *testing.T) {
	forEachDiskFault(t, func(s *swarm, mountDisk func(*testbed.Node)) diskScenario {
		return createUpgradeScenario(s, mountDisk, false)
	})
}

func TestDiskFaultInFirstStartLosesNothingThatAPeerReported(t *testing.T) {
	forEachDiskFault(t, func(s *swarm, mountDisk func(*testbed.Node)) diskScenario {
		return createUpgradeScenario(s, mountDisk, true)
	})
}

func TestDiskFaultInExportLeavesOneCompleteGeneration(t *testing.T) {
	forEachDiskFault(t, func(s *swarm, mountDisk func(*testbed.Node)) diskScenario {
		replica, err := s.AddPeer("--prefetch", "all")
		s.requireNoError(err)
		mountDisk(replica)
		exportDirectory, shownGeneration := filepath.Join(replica.StateDirectory, "export"), 0
		replica.Flags = append(replica.Flags, "--export-directory", exportDirectory)
		s.requireNoError(replica.Restart(s.ctx))
		perform := func(ctx context.Context) error {
			s.publishDirectory()
			err := replica.WaitForGeneration(ctx, s.ComputeGeneration(s.generation))
			if err == nil {
				shownGeneration = s.generation
			}
			return err
		}
		return diskScenario{replica, s.writeGeneration, perform, func() {
			release, err := s.archive.VerifyRelease([]byte(s.readFile(exportDirectory, workload.InReleasePath)))
			if s.requireNoError(err); release.Generation < shownGeneration {
				s.t.Fatalf("expected at least generation %d, actual %d", shownGeneration, release.Generation)
			}
			for _, file := range s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), 0, release.Generation) {
				s.requireNoError(testbed.VerifyFile(s.archive, file,
					filepath.Join(exportDirectory, s.archive.FormatPath(file))))
			}
			s.requireNoError(replica.Start(s.ctx))
		}}
	})
}

// The step after a database's first sync writes the meta page, which commits the transaction.
func TestFailedCommitOfADatabaseNeedsNoRebuild(t *testing.T) {
	requireCrashDisk(t)
	s := startSwarm(t, testbed.Config{})
	disk := s.moveToCrashDisk(s.Origin)
	for _, name := range []string{"store.db", "catalog.db"} {
		for _, operation := range []crashfs.Operation{crashfs.Write, crashfs.SyncFile} {
			s.publishGeneration()
			var isSynced, hasFailed atomic.Bool
			disk.SetInjector(func(step crashfs.Step) crashfs.Fault {
				if filepath.Base(step.Path) != name {
					return crashfs.None
				}
				if isSynced.Load() && step.Operation == operation && !hasFailed.Swap(true) {
					return crashfs.NoSpace
				}
				isSynced.CompareAndSwap(false, step.Operation == crashfs.SyncFile)
				return crashfs.None
			})
			s.writeGeneration()
			_, _ = s.Publish(s.ctx) // The fault may hit the previous generation's collection instead.
			requireEqual(t, "a step of "+name+" failed", true, hasFailed.Load())
		}
	}
	s.publishGeneration()
	requireEqual(t, "a database was rebuilt", false, strings.Contains(s.readFile(s.Origin.LogPath), "damaged"))
}

func requireCrashDisk(t *testing.T) {
	if err := crashfs.CheckSupport(); err != nil {
		t.Skip(err)
	}
}
