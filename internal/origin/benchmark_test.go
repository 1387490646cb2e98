package origin

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/parallel"
	"pkgswarm/internal/testcheck"
	"pkgswarm/internal/workload"
)

var (
	packageCount = flag.Int("packages", 60_000, "number of packages in BenchmarkPublish")
	archiveSize  = flag.Int64("archive-size", 90e9, "bytes of packages in BenchmarkPublish")
	isSparse     = flag.Bool("sparse", true, "use sparse instead of incompressible packages in BenchmarkPublish")
)

// BenchmarkPublish times the acknowledgement of a generation that replaces 2% of the
// packages, and a reference that copies, hashes and syncs the same new files on all cores.
func BenchmarkPublish(b *testing.B) {
	config := workload.NewArchiveConfig(1, *packageCount, *archiveSize)
	if *isSparse {
		config.Content = workload.SparseContent
	}
	s, packages := startSwarm(b), workload.NewArchive(config)
	writer := workload.NewWriter(packages, s.archiveDirectory)
	testcheck.RequireNoError(b, writer.WriteGeneration(1))
	s.publishDirectory(s.archiveDirectory)
	s.publishDirectory(s.archiveDirectory)
	var referenceDuration time.Duration
	for b.Loop() {
		b.StopTimer()
		generation := packages.AddGeneration(0.02)
		testcheck.RequireNoError(b, writer.WriteGeneration(generation))
		newPaths := []string{workload.PackagesPath}
		for _, file := range packages.ListChangedFiles(packages.ListPackageIndexes(), generation-1, generation) {
			newPaths = append(newPaths, packages.FormatPath(file))
		}
		outputDirectory, startTime := b.TempDir(), time.Now()
		testcheck.RequireNoError(b, parallel.ForEach(b.Context(), newPaths, func(_ context.Context, newPath string) error {
			return copyHashAndSync(filepath.Join(s.archiveDirectory, newPath), filepath.Join(outputDirectory, filepath.Base(newPath)))
		}))
		copyDuration := time.Since(startTime)
		referenceDuration += copyDuration
		b.StartTimer()
		s.publishDirectory(s.archiveDirectory)
		b.Logf("generation %d: publish %v, reference %v", generation, time.Since(startTime)-copyDuration, copyDuration)
	}
	b.ReportMetric(referenceDuration.Seconds()/float64(b.N), "reference-s/op")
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
