package longevity

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// The first package may reach a peer after referenceCostFactor times the reference copy, plus firstPackageOverhead.
	referenceCostFactor  = 1.25
	firstPackageOverhead = 3 * time.Second
	// An origin is idle after idlePollInterval with at most maxIdleCPUTime.
	idlePollInterval = time.Second
	maxIdleCPUTime   = 20 * time.Millisecond
)

// PublishSubject is a binary whose publishes are measured, with ReplicaCount replicas in its roster.
type PublishSubject struct {
	// Name identifies the subject in the log and in the result.
	Name         string
	Binary       string
	ReplicaCount int
}

// publishSwarm is the running swarm of a subject.
type publishSwarm struct {
	*swarm
	name string
	peer *testbed.Node
}

// MeasurePublishTime measures each publish of each subject, in its own swarm with three trackers and a mirror.
// The first publishes run concurrently, and the others alternately. For those it also times a reference that copies,
// hashes and syncs the new files on all cores. A peer's client refreshes its indexes and downloads the smallest new
// package.
func MeasurePublishTime(
	ctx context.Context, config Config, size ArchiveSizeConfig, subjects []PublishSubject,
) (map[string][]Measurements, error) {
	archive, err := size.createSparseArchive(config.Seed)
	if err != nil {
		return nil, err
	}
	results := map[string][]Measurements{}
	var resultMutex sync.Mutex
	err = config.runPublishSwarms(ctx, archive, subjects, func(swarms []publishSwarm) (err error) {
		concurrencyLimit := parallel.Unlimited
		for generation := 1; err == nil && generation <= archive.GenerationCount(); generation++ {
			err = parallel.ForEachLimited(ctx, concurrencyLimit, swarms,
				func(ctx context.Context, _ int, s publishSwarm) error {
					result, err := s.measurePublish(ctx, generation, s.peer.NewClient(archive))
					if err != nil {
						return fmt.Errorf("%s: %w", s.name, err)
					}
					config.Logger.Info("published", "subject", s.name, "generation", generation, "values", result)
					resultMutex.Lock()
					defer resultMutex.Unlock()
					results[s.name] = append(results[s.name], result)
					return nil
				})
			concurrencyLimit = 1
		}
		return err
	})
	return results, err
}

// runPublishSwarms is [Config.runSwarm] with one swarm and one peer for each of subjects.
func (c Config) runPublishSwarms(
	ctx context.Context, archive *workload.Archive, subjects []PublishSubject, measure func([]publishSwarm) error,
) error {
	if len(subjects) == 0 {
		return measure(nil)
	}
	subject, subjectConfig := subjects[0], c
	subjectConfig.Binary, subjectConfig.Directory = subject.Binary, filepath.Join(c.Directory, subject.Name)
	if err := os.Mkdir(subjectConfig.Directory, 0o700); err != nil {
		return err
	}
	cluster := testbed.Config{TrackerCount: 3, MirrorCount: 1, ReplicaCount: subject.ReplicaCount}
	return subjectConfig.runSwarm(ctx, archive, cluster, func(s *swarm) error {
		peer, err := s.startPeer(ctx)
		if err != nil {
			return err
		}
		return c.runPublishSwarms(ctx, archive, subjects[1:], func(others []publishSwarm) error {
			return measure(append([]publishSwarm{{s, subject.Name, peer}}, others...))
		})
	})
}

// measurePublish counts the origin's resources until it is idle, so they include the garbage collection.
func (s *swarm) measurePublish(ctx context.Context, generation int, client *testbed.Client) (Measurements, error) {
	result := Measurements{}
	files := s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), generation-1, generation)
	err := errors.Join(s.publisher.WriteGeneration(generation), resetPeakMemory(s.Origin))
	if err == nil && generation > 1 {
		err = result.addReferenceCopy(ctx, s, files)
	}
	before, usageErr := waitUntilIdle(ctx, s.Origin)
	previousReadBytes, readErr := s.Origin.Process().CountReadBytes()
	if err := errors.Join(err, usageErr, readErr); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if _, err := s.Publish(ctx); err != nil {
		return nil, err
	}
	result["publish_seconds"] = time.Since(startTime).Seconds()
	err = testbed.WaitUntil(ctx, joinTimeout, func(ctx context.Context) error {
		actual, err := client.Refresh(ctx)
		if err == nil && actual != generation {
			return fmt.Errorf("generation of the peer's indexes: expected %d, actual %d", generation, actual)
		}
		return err
	})
	if err == nil {
		smallest := slices.MinFunc(files, func(a, b workload.File) int { return cmp.Compare(a.Size, b.Size) })
		err = client.Download(ctx, []workload.File{smallest}, func(workload.File) {})
	}
	result["first_package_seconds"] = time.Since(startTime).Seconds()
	after, usageErr := waitUntilIdle(ctx, s.Origin)
	result["origin_cpu_seconds"] = (after.CPUTime + after.ChildCPUTime - before.CPUTime - before.ChildCPUTime).Seconds()
	readBytes, readErr := s.Origin.Process().CountReadBytes()
	result["origin_read_bytes"] = float64(readBytes - previousReadBytes)
	result["origin_peak_resident_bytes"] = float64(after.PeakResidentBytes)
	if generation > 1 {
		result["origin_read_ratio"] = result["origin_read_bytes"] / result["changed_bytes"]
	}
	// A replica that still works would slow down the next publish.
	for _, replica := range s.Replicas {
		_, idleErr := waitUntilIdle(ctx, replica)
		err = errors.Join(err, idleErr)
	}
	return result, errors.Join(err, usageErr, readErr)
}

// waitUntilIdle returns the usage of node after an idlePollInterval in which it was idle.
func waitUntilIdle(ctx context.Context, node *testbed.Node) (testbed.Usage, error) {
	for previous := (testbed.Usage{CPUTime: -time.Hour}); ; {
		usage, err := node.Process().ReadUsage()
		if err != nil || usage.CPUTime-previous.CPUTime <= maxIdleCPUTime {
			return usage, err
		}
		previous = usage
		if err := testbed.SleepUntil(ctx, time.Now().Add(idlePollInterval)); err != nil {
			return usage, err
		}
	}
}

// resetPeakMemory sets the peak resident size of node to the current one; see proc_pid_clear_refs(5).
func resetPeakMemory(node *testbed.Node) error {
	return os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.Process().PID()), []byte("5"), 0)
}

// addReferenceCopy copies files and the Packages file.
func (m Measurements) addReferenceCopy(ctx context.Context, s *swarm, files []workload.File) error {
	packages, err := os.Stat(filepath.Join(s.ArchiveDirectory, workload.PackagesPath))
	if err != nil {
		return err
	}
	newPaths := []string{workload.PackagesPath}
	for _, file := range files {
		newPaths = append(newPaths, s.archive.FormatPath(file))
	}
	outputDirectory, err := os.MkdirTemp(s.Config.Directory, "reference-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	startTime := time.Now()
	err = parallel.ForEach(ctx, newPaths, func(_ context.Context, newPath string) error {
		return copyHashAndSync(
			filepath.Join(s.ArchiveDirectory, newPath),
			filepath.Join(outputDirectory, filepath.Base(newPath)),
		)
	})
	duration := time.Since(startTime)
	m["reference_seconds"] = duration.Seconds()
	m["first_package_limit_seconds"] = referenceCostFactor*duration.Seconds() + firstPackageOverhead.Seconds()
	m["changed_bytes"] = float64(workload.SumSizes(files) + packages.Size())
	return err
}

// copyHashAndSync leaves a hole for each block of zeros.
func copyHashAndSync(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(targetPath)
	if err != nil {
		return err
	}
	defer target.Close()
	hasher, block, zeros := sha256.New(), make([]byte, 256<<10), make([]byte, 256<<10)
	for offset := int64(0); ; {
		length, err := source.Read(block)
		if errors.Is(err, io.EOF) {
			return errors.Join(target.Truncate(offset), target.Sync())
		}
		hasher.Write(block[:length])
		if err == nil && !bytes.Equal(block[:length], zeros[:length]) {
			_, err = target.WriteAt(block[:length], offset)
		}
		if err != nil {
			return err
		}
		offset += int64(length)
	}
}
