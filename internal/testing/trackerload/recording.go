package trackerload

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/simulator"
	"pkgswarm/internal/testing/workload"
)

// rareFileCopyCount is the number of peers that share a file which only one recorded machine has. It is about the
// number of installations of the rarest of 60,000 packages among 200,000 machines.
const rareFileCopyCount = 16

// RecordingConfig describes the storms that are simulated for a [Recording].
type RecordingConfig struct {
	Seed                       uint64
	MachineCount, PackageCount int
	ArchiveSize                int64
	// Clients start their upgrades within Window after the publish.
	Window time.Duration
	// Duration is the recorded time after the publish.
	Duration time.Duration
}

// NewRecordingConfig returns the storm of the production target.
func NewRecordingConfig(seed uint64) RecordingConfig {
	return RecordingConfig{
		Seed: seed, MachineCount: 1000, PackageCount: 60_000, ArchiveSize: 90e9,
		Window: 10 * time.Second, Duration: 45 * time.Second,
	}
}

// Recording holds what the production scheduler and head handling send to trackers in a simulated storm.
type Recording struct {
	Config RecordingConfig
	// Waiting and Prefetching hold the same machines, with a client that awaits the upgrade and without one.
	Waiting, Prefetching []RecordedMachine
}

// RecordedMachine is the traffic of one machine. Times count from the publish.
type RecordedMachine struct {
	IsReachable bool
	HeldKeys    []index.BlobKey
	Announces   []simulator.RecordedAnnounce
	// A client waits from WaitStart to WaitEnd. Both are zero for a prefetch.
	WaitStart, WaitEnd time.Duration
	// PrefetchStart is the end of the index refresh that precedes a prefetch. It is zero if a client waits.
	PrefetchStart time.Duration
}

// Record simulates the storms of config.
func Record(ctx context.Context, config RecordingConfig) (*Recording, error) {
	if min(config.MachineCount, config.PackageCount) < 1 || config.Window <= 0 || config.Duration < config.Window {
		return nil, fmt.Errorf("recording %+v: expected positive counts, and a positive window within the duration",
			config)
	}
	recording := &Recording{Config: config}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		recording.Waiting, err = recordStorm(ctx, config, false)
		return err
	})
	group.Go(func() (err error) {
		recording.Prefetching, err = recordStorm(ctx, config, true)
		return err
	})
	return recording, group.Wait()
}

// LoadOrRecord is like [Record], but keeps the result in the file at path for later calls, unless path is empty.
func LoadOrRecord(ctx context.Context, path string, config RecordingConfig) (*Recording, error) {
	recording, err := loadRecording(path)
	switch {
	case err == nil && recording.Config != config:
		return nil, fmt.Errorf("%s holds the recording %+v, expected %+v", path, recording.Config, config)
	case !errors.Is(err, fs.ErrNotExist):
		return recording, err
	}
	if recording, err = Record(ctx, config); err != nil || path == "" {
		return recording, err
	}
	file, err := renameio.NewPendingFile(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Cleanup() }()
	if err := gob.NewEncoder(file).Encode(recording); err != nil {
		return nil, err
	}
	return recording, file.CloseAtomicallyReplace()
}

func loadRecording(path string) (*Recording, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	recording := &Recording{}
	if err := gob.NewDecoder(file).Decode(recording); err != nil {
		return nil, fmt.Errorf("decode recording %s: %w", path, err)
	}
	return recording, nil
}

func recordStorm(ctx context.Context, config RecordingConfig, isPrefetch bool) ([]RecordedMachine, error) {
	storm := workload.NewStormConfig(config.Seed, config.MachineCount)
	storm.Archive = workload.NewArchiveConfig(config.Seed, config.PackageCount, config.ArchiveSize)
	storm.StartWindow = config.Window
	generateTrace := workload.GenerateStorm
	if isPrefetch {
		generateTrace = workload.GeneratePrefetchStorm
	}
	trace := generateTrace(storm)
	var lastStart time.Duration
	for _, upgrade := range trace.Upgrades {
		lastStart = max(lastStart, upgrade.Start)
	}
	result, err := simulator.Run(ctx, trace, simulator.Config{
		Timeout: config.Duration - lastStart, IsParallel: true, RecordsAnnounces: true,
	})
	if err != nil {
		return nil, err
	}
	machines := make([]RecordedMachine, len(trace.Machines))
	for machineIndex, announces := range result.Announces {
		machines[machineIndex] = RecordedMachine{
			IsReachable: !trace.Machines[machineIndex].Class.Unreachable,
			HeldKeys:    announces[0].Completed, Announces: announces[1:],
		}
	}
	for _, upgrade := range result.Upgrades {
		if machine := &machines[upgrade.MachineIndex]; isPrefetch {
			machine.PrefetchStart = upgrade.Refresh
		} else {
			machine.WaitStart, machine.WaitEnd = upgrade.Start, upgrade.Start+min(upgrade.Wait, config.Duration)
		}
	}
	return machines, nil
}

// CountAnnounces returns the mean number of announces of machines.
func CountAnnounces(machines []RecordedMachine) float64 {
	announceCount := 0
	for _, machine := range machines {
		announceCount += len(machine.Announces)
	}
	return float64(announceCount) / float64(len(machines))
}

// keyMapping gives the copies of a recorded machine different rare files. Otherwise every file of the
// replay would have at least as many peers as a machine has copies.
type keyMapping struct {
	isRare map[index.BlobKey]bool
	// stride exceeds every numbered key of the recording.
	stride index.BlobKey
}

func newKeyMapping(recording *Recording) *keyMapping {
	m := &keyMapping{isRare: map[index.BlobKey]bool{}}
	for _, machine := range recording.Waiting {
		keys := slices.Clone(machine.HeldKeys)
		for _, announce := range machine.Announces {
			for _, request := range announce.Requests {
				if !request.Relay {
					keys = append(keys, request.Key)
				}
			}
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(keys) {
			if _, isKnown := m.isRare[key]; key.IsNumbered() {
				m.isRare[key], m.stride = !isKnown, max(m.stride, key+1)
			}
		}
	}
	return m
}

// mapKey returns the key that stands for the recorded one in the copy with copyIndex.
func (m *keyMapping) mapKey(key index.BlobKey, copyIndex int) index.BlobKey {
	if m.isRare[key] {
		return key + m.stride*index.BlobKey(copyIndex/rareFileCopyCount)
	}
	return key
}
