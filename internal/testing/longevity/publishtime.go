package longevity

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// A publish may take publishCostFactor times as long as the reference copy, plus publishOverhead.
const (
	publishCostFactor = 2
	publishOverhead   = 2 * time.Second
)

// MeasurePublishTime times the publish command for each generation, with three trackers and a mirror
// in the roster. After the first it also times a reference that copies, hashes and syncs the new files on all cores.
func MeasurePublishTime(
	ctx context.Context,
	config Config,
	size ArchiveSizeConfig,
) (results []Measurements, err error) {
	archive, err := size.createSparseArchive(config.Seed)
	if err != nil {
		return nil, err
	}
	err = config.runSwarm(ctx, archive, testbed.Config{TrackerCount: 3, MirrorCount: 1}, func(s *swarm) error {
		for generation := 1; generation <= archive.GenerationCount(); generation++ {
			result, err := s.measurePublish(ctx, generation)
			if err != nil {
				return err
			}
			config.Logger.Info("published", "generation", generation, "values", result)
			results = append(results, result)
		}
		return nil
	})
	return results, err
}

func (s *swarm) measurePublish(ctx context.Context, generation int) (Measurements, error) {
	result := Measurements{}
	before, err := s.Origin.Process().ReadUsage()
	err = errors.Join(err, s.publisher.WriteGeneration(generation), resetPeakMemory(s.Origin))
	if err == nil && generation > 1 {
		err = result.addReferenceCopy(ctx, s, generation)
	}
	// The unchanged publish also waits for the garbage collection that follows the first.
	for _, name := range []string{"publish_seconds", "repeated_publish_seconds"} {
		if startTime := time.Now(); err == nil {
			_, err = s.Publish(ctx)
			result[name] = time.Since(startTime).Seconds()
		}
	}
	after, usageErr := s.Origin.Process().ReadUsage()
	result["origin_cpu_seconds"], result["origin_peak_resident_bytes"] = (after.CPUTime - before.CPUTime).Seconds(),
		float64(
			after.PeakResidentBytes,
		)
	return result, errors.Join(err, usageErr)
}

// resetPeakMemory sets the peak resident size of node to the current one; see proc_pid_clear_refs(5).
func resetPeakMemory(node *testbed.Node) error {
	return os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.Process().PID()), []byte("5"), 0)
}

func (m Measurements) addReferenceCopy(ctx context.Context, s *swarm, generation int) error {
	newPaths, files := []string{
		workload.PackagesPath,
	}, s.archive.ListChangedFiles(
		s.archive.ListPackageIndexes(),
		generation-1,
		generation,
	)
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
	m["limit_seconds"] = (publishCostFactor*duration + publishOverhead).Seconds()
	m["new_package_bytes"] = float64(workload.SumSizes(files))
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
