package longevity

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/testing/testbed"
)

// MeasureExportSwitch measures the join of one exporting peer and each of its switches, until the peer is idle.
// After each it checks the size of every new package in the export.
func MeasureExportSwitch(
	ctx context.Context, config Config, size ArchiveSizeConfig,
) (results []Measurements, err error) {
	archive, err := size.createSparseArchive(config.Seed)
	if err != nil {
		return nil, err
	}
	err = config.runSwarm(ctx, archive, testbed.Config{TrackerCount: 1}, func(s *swarm) error {
		exportDirectory := filepath.Join(s.Config.Directory, "export")
		exporter, err := s.AddPeer("--prefetch", "all", "--export-directory", exportDirectory, "--pprof")
		if err == nil {
			err = exporter.Start(ctx)
		}
		for generation := 1; err == nil && generation <= archive.GenerationCount(); generation++ {
			var result Measurements
			if result, err = s.measureExport(ctx, exporter, generation); err == nil {
				config.Logger.Info("exported", "generation", generation, "values", result)
				results = append(results, result)
				err = s.checkNewPackages(exportDirectory, generation)
			}
		}
		return err
	})
	return results, err
}

func (s *swarm) measureExport(ctx context.Context, exporter *testbed.Node, generation int) (Measurements, error) {
	err := errors.Join(s.publisher.WriteGeneration(generation), resetPeakMemory(exporter))
	before, usageErr := waitUntilIdle(ctx, exporter)
	if err := errors.Join(err, usageErr); err != nil {
		return nil, err
	}
	published, err := s.Publish(ctx)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	// The marker is read instead of the status, whose requests would cost the exporter CPU time.
	markerPath := filepath.Join(s.Config.Directory, "export/.pkgswarm/export")
	for expected := fmt.Sprintf("pkgswarm export 1 generation %d\n", published.Generation); ; {
		if marker, _ := os.ReadFile(markerPath); string(marker) == expected {
			break
		}
		if err := errors.Join(exporter.CheckNotCrashed(),
			testbed.SleepUntil(ctx, time.Now().Add(exportPollInterval))); err != nil {
			return nil, err
		}
	}
	duration := time.Since(startTime)
	after, err := waitUntilIdle(ctx, exporter)
	return Measurements{
		"visible_seconds": duration.Seconds(), "cpu_seconds": (after.CPUTime - before.CPUTime).Seconds(),
		"peak_resident_bytes": float64(after.PeakResidentBytes),
	}, errors.Join(err, exporter.WaitForGeneration(ctx, published.Generation))
}

const exportPollInterval = 20 * time.Millisecond

func (s *swarm) checkNewPackages(exportDirectory string, generation int) error {
	for _, file := range s.archive.ListChangedFiles(s.archive.ListPackageIndexes(), generation-1, generation) {
		info, err := os.Stat(filepath.Join(exportDirectory, s.archive.FormatPath(file)))
		if err != nil {
			return err
		}
		if info.Size() != file.Size {
			return fmt.Errorf("size of %s: expected %d, actual %d", s.archive.FormatPath(file), file.Size, info.Size())
		}
	}
	return nil
}
