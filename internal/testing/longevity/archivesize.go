package longevity

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// collectionDelay exceeds the time after a switch within which a peer collects garbage.
	collectionDelay = 100 * time.Second
	idleDuration    = time.Minute
	joinTimeout     = 10 * time.Minute
)

// ArchiveSizeConfig describes an archive of sparse files.
type ArchiveSizeConfig struct {
	PackageCount int
	TotalSize    int64
	// UpdateCount is the number of publishes after the first.
	UpdateCount int
}

func (size ArchiveSizeConfig) createSparseArchive(seed uint64) (*workload.Archive, error) {
	if size.PackageCount < 1 || size.UpdateCount < 1 {
		return nil, fmt.Errorf("package count %d and update count %d must be positive",
			size.PackageCount, size.UpdateCount)
	}
	archiveConfig := workload.NewArchiveConfig(seed, size.PackageCount, size.TotalSize)
	archiveConfig.Content = workload.SparseContent
	archive := workload.NewArchive(archiveConfig)
	for range size.UpdateCount {
		archive.AddGeneration(changedFraction)
	}
	return archive, nil
}

// MeasureArchiveSize measures what the index of a large archive costs one peer.
func MeasureArchiveSize(ctx context.Context, config Config, size ArchiveSizeConfig) (Measurements, error) {
	archive, err := size.createSparseArchive(config.Seed)
	if err != nil {
		return nil, err
	}
	result := Measurements{}
	return result, config.runSwarm(ctx, archive, testbed.Config{}, func(s *swarm) error {
		peer, err := s.startPeer(ctx)
		if err != nil {
			return err
		}
		client := peer.NewClient(archive)
		refreshIndexes := func() error {
			_, err := client.Refresh(ctx)
			return err
		}
		err = result.addReceivedBytes(ctx, "join_index", peer, func() error {
			if _, err := s.publishGeneration(ctx, 1); err != nil {
				return err
			}
			return testbed.WaitUntil(ctx, joinTimeout, func(ctx context.Context) error {
				return peer.WaitForGeneration(ctx, s.ComputeGeneration(1))
			})
		})
		if err == nil {
			err = result.addReceivedBytes(ctx, "join_apt_indexes", peer, refreshIndexes)
		}
		for generation := 2; err == nil && generation <= archive.GenerationCount(); generation++ {
			config.Logger.Info("publishing", "generation", generation, "values", result)
			err = result.addReceivedBytes(ctx, "max_update", peer, func() error {
				publishDuration, err := s.publishGeneration(ctx, generation)
				startTime := time.Now()
				err = errors.Join(err, refreshIndexes())
				result.raiseTo("max_publish_seconds", publishDuration.Seconds())
				result.raiseTo("max_update_seconds", time.Since(startTime).Seconds())
				return err
			})
		}
		if err == nil {
			err = result.addIdleUsage(ctx, peer)
		}
		if err == nil {
			result["restart_seconds"], err = measureRestart(ctx, peer, client)
		}
		return errors.Join(err, result.addPeakMemory(s.Origin, s.Trackers[0]))
	})
}

func (m Measurements) raiseTo(name string, value float64) { m[name] = max(m[name], value) }

// addReceivedBytes records the most bytes that peer has received during an action of this name.
func (m Measurements) addReceivedBytes(
	ctx context.Context,
	name string,
	peer *testbed.Node,
	action func() error,
) error {
	readTotals := func() (Measurements, error) {
		payloadBytes, statusErr := fetchPayloadBytes(ctx, peer)
		counters, err := peer.Host.ReadCounters()
		return Measurements{
				"_payload_bytes":   payloadBytes,
				"_interface_bytes": float64(counters.ReceivedBytes),
			}, errors.Join(
				statusErr,
				err,
			)
	}
	before, err := readTotals()
	err = errors.Join(err, action())
	after, afterErr := readTotals()
	for suffix := range after {
		m.raiseTo(name+suffix, after[suffix]-before[suffix])
	}
	return errors.Join(err, afterErr)
}

func (m Measurements) addIdleUsage(ctx context.Context, peer *testbed.Node) error {
	var usages []testbed.Usage
	for _, delay := range []time.Duration{collectionDelay, idleDuration} {
		sleepErr := testbed.SleepUntil(ctx, time.Now().Add(delay))
		usage, err := peer.Process().ReadUsage()
		if err := errors.Join(sleepErr, err); err != nil {
			return err
		}
		usages = append(usages, usage)
		m.raiseTo("idle_resident_bytes", float64(usage.ResidentBytes))
	}
	m["idle_cpu_percent"] = 100 * (usages[1].CPUTime - usages[0].CPUTime).Seconds() / idleDuration.Seconds()
	m["idle_disk_bytes"] = measureDiskUsage(peer.StateDirectory)
	return m.addPeakMemory(peer)
}

func (m Measurements) addPeakMemory(nodes ...*testbed.Node) error {
	for _, node := range nodes {
		usage, err := node.Process().ReadUsage()
		if err != nil {
			return err
		}
		m[node.Name+"_peak_resident_bytes"] = float64(usage.PeakResidentBytes)
	}
	return nil
}
