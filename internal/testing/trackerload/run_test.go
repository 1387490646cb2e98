package trackerload

import (
	"log/slog"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
)

var smallStorm = RecordingConfig{
	Seed: 1, MachineCount: 20, PackageCount: 500, ArchiveSize: 50e6,
	Window: time.Second, Duration: 3 * time.Second,
}

func TestEveryAnnounceIsAnsweredAfterTrackerIsKilled(t *testing.T) {
	binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
	testcheck.RequireNoError(t, err)
	recording, err := Record(t.Context(), smallStorm)
	testcheck.RequireNoError(t, err)
	result, err := Run(t.Context(), Config{
		Cluster:   testbed.Config{Binary: binary, Directory: t.TempDir(), TrackerCount: 3},
		PeerCount: 60, WaitingCount: 40, Recording: recording, Fault: FaultKill, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil || result.UnansweredCount > 0 || result.LeaseRatio < 1 || result.ContactsPerPeer < 1 ||
		result.ReachablePeerCount != 30 || result.Awaited.Count == 0 || result.Background.Count == 0 {
		t.Errorf("unexpected result %+v, error %v", result, err)
	}
}

func TestSavedRecordingIsUsedOnlyForItsConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "recording")
	recorded, err := LoadOrRecord(t.Context(), path, smallStorm)
	testcheck.RequireNoError(t, err)
	loaded, err := LoadOrRecord(t.Context(), path, smallStorm)
	testcheck.RequireNoError(t, err)
	if CountAnnounces(recorded.Waiting) < 1 || !reflect.DeepEqual(recorded, loaded) {
		t.Errorf("expected equal recordings, actual %.1f and %.1f announces per machine",
			CountAnnounces(recorded.Waiting), CountAnnounces(loaded.Waiting))
	}
	other := smallStorm
	other.Seed++
	if _, err := LoadOrRecord(t.Context(), path, other); err == nil {
		t.Errorf("seed %d: expected an error for the recording of seed %d", other.Seed, smallStorm.Seed)
	}
}
