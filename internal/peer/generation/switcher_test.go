package generation

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

const (
	indexPath = "dists/stable/Packages"
	// releasePath is expected, but not required.
	releasePath = "dists/stable/InRelease"
	// failureDelay is the time after which the fetch of an unavailable file fails.
	failureDelay = 30 * time.Second
)

// fixture is a running switcher, and its [Fetcher].
type fixture struct {
	*Switcher
	t               *testing.T
	archive         *peertest.Archive
	exportDirectory string

	// unavailableHashes has a key for each content whose fetch fails.
	unavailableHashes sync.Map
	downloadCount     atomic.Int64
	// isProgressing makes the received bytes grow with the time.
	isProgressing atomic.Bool
}

func startSwitcher(t *testing.T, isReplica bool, options store.Options) *fixture {
	f := &fixture{t: t, archive: peertest.NewArchive(t), exportDirectory: filepath.Join(t.TempDir(), "export")}
	states, err := index.OpenStateHolder(f.archive.Swarm.Swarm, filepath.Join(t.TempDir(), "state"))
	testcheck.RequireNoError(t, err)
	options.OnRemove = func(blob index.Blob) { f.HandleRemoval(blob.SHA256) }
	config := Config{
		Swarm: f.archive.Swarm.Swarm, States: states, Local: f.archive.OpenLocalState(), Fetcher: f,
		Catalog: peertest.OpenCatalog(t), Store: peertest.OpenStore(t, options), Logger: slog.New(slog.DiscardHandler),
		IsReplica: isReplica, MaxRetryDelay: time.Second, ReadProgress: f.readProgress,
		IsInRollout: func() bool { return true }, IsFirstQueryDone: func() bool { return true },
		ApplyWithdrawals: func() {}, OnAbort: func(catalog.Reader) {}, OnSwitch: func() {},
		ListExpectedIndexes: func() []string { return []string{releasePath} },
		ListRequiredFiles: func(generation catalog.Reader) ([]index.Entry, error) {
			record, _, err := generation.Lookup(indexPath)
			return []index.Entry{record.Entry}, err
		},
	}
	if isReplica {
		config.Exporter, err = export.Open(f.exportDirectory, t.TempDir(), config.Store, func(index.Blob) {})
		testcheck.RequireNoError(t, err)
	}
	f.Switcher = New(config)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { f.Run(t.Context()) })
	return f
}

func (f *fixture) readProgress() (downloadCount int, receivedBytes int64) {
	if f.isProgressing.Load() {
		receivedBytes = time.Now().UnixNano()
	}
	return int(f.downloadCount.Load()), receivedBytes
}

func (f *fixture) OpenObject(ctx context.Context, object index.Location) (io.ReadCloser, error) {
	if _, isUnavailable := f.unavailableHashes.Load(object.SHA256); isUnavailable {
		notify.WaitForDelay(ctx, failureDelay)
		return nil, peertest.ErrUnavailable
	}
	return f.archive.OpenObject(ctx, object)
}

func (f *fixture) FetchObject(context.Context, index.Location) error { return nil }

func (f *fixture) FetchEntry(ctx context.Context, entry index.Entry) error {
	if _, isUnavailable := f.unavailableHashes.Load(entry.SHA256); isUnavailable {
		f.downloadCount.Add(1)
		defer f.downloadCount.Add(-1)
		notify.WaitForDelay(ctx, failureDelay)
		return peertest.ErrUnavailable
	}
	return f.archive.StoreBlob(f.config.Store, entry.Blob)
}

// publishIndex announces a generation whose index has indexContent, and waits until the switcher is idle or blocked.
func (f *fixture) publishIndex(indexContent string, isAvailable bool) {
	state := f.archive.Publish(map[string]string{indexPath: indexContent, "constant": "constant"})
	if !isAvailable {
		f.unavailableHashes.Store(f.archive.FindEntry(indexPath).SHA256, true)
	}
	testcheck.RequireNoError(f.t, f.config.States.Merge(state))
	f.NotifyChange()
	synctest.Wait()
}

func (f *fixture) requireWait(expectedErr error, maxDuration time.Duration) {
	f.t.Helper()
	startTime := time.Now()
	testcheck.RequireError(f.t, f.WaitForTarget(f.t.Context()), expectedErr)
	if duration := time.Since(startTime); duration > maxDuration {
		f.t.Errorf("duration of the wait: expected at most %v, actual %v", maxDuration, duration)
	}
}

func (f *fixture) requireGeneration(expected uint64) {
	f.t.Helper()
	if actual := f.config.Catalog.Generation(); actual != expected {
		f.t.Fatalf("generation: expected %d, actual %d", expected, actual)
	}
}

func TestOnlyTheFirstClientWaitsForASwitchThatFails(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, false, store.Options{})
		f.publishIndex("first", true)
		f.publishIndex("second", false)
		f.requireWait(peertest.ErrUnavailable, failureDelay+awaitedRetryInterval)
		f.requireWait(peertest.ErrUnavailable, awaitedRetryInterval)
		f.requireGeneration(1)

		f.unavailableHashes.Clear()
		time.Sleep(failureDelay + 2*time.Second)
		f.requireGeneration(2)
		testcheck.RequireNoError(t, f.LastError())
	})
}

func TestNewerHeadEndsAStalledAttempt(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, false, store.Options{})
		f.publishIndex("lost", false)
		f.publishIndex("second", true)
		f.requireWait(nil, supersededStallTimeout)
		f.requireGeneration(2)
	})
}

func TestFailureOfASupersededAttemptDoesNotFailAClient(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, false, store.Options{})
		f.isProgressing.Store(true)
		f.publishIndex("lost", false)
		f.publishIndex("second", true)
		time.Sleep(failureDelay / 2)
		f.requireGeneration(0)
		f.requireWait(nil, failureDelay/2)
		f.requireGeneration(2)
	})
}

func TestHoldEndsAnAttemptAndUnholdResumesIt(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, false, store.Options{})
		f.publishIndex("first", true)
		f.publishIndex("second", false)
		f.unavailableHashes.Clear()
		for stepIndex, isOnHold := range []bool{true, false} {
			_, err := f.SetHold(isOnHold)
			testcheck.RequireNoError(t, err)
			f.requireWait(nil, 0)
			f.requireGeneration(uint64(stepIndex + 1))
		}
	})
}

func TestRequiredIndexesExceedTheSizeLimit(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, false, store.Options{MaxSize: 1})
		f.publishIndex("first", true)
		f.requireGeneration(1)
	})
}

func TestReplicaIsIncompleteFromTheLossOfAFileUntilThatIsExportedAgain(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, true, store.Options{})
		exportedPath := filepath.Join(f.exportDirectory, "constant")
		requireReplica := func(expectedErr error) {
			t.Helper()
			synctest.Wait()
			_, err := f.CheckReplica()
			testcheck.RequireError(t, err, expectedErr)
			if _, err := os.Stat(exportedPath); (err == nil) != (expectedErr == nil) {
				t.Fatalf("the replica's error is %v, and that of its exported file %v", expectedErr, err)
			}
		}
		f.publishIndex("first", true)
		requireReplica(nil)

		// No source has the file, but the export does.
		contentHash := f.archive.FindEntry("constant").SHA256
		f.unavailableHashes.Store(contentHash, true)
		testcheck.RequireNoError(t, f.config.Store.Remove(contentHash))
		time.Sleep(2 * minRefreshInterval)
		requireReplica(nil)

		testcheck.RequireNoError(t, os.WriteFile(exportedPath, []byte("damaged!"), 0o644))
		result, err := f.config.Store.Verify(t.Context(), nil)
		if err != nil || len(result.Corrupt) != 1 {
			t.Fatalf("expected that the store shares the damaged file, actual %+v with error %v", result, err)
		}
		requireReplica(ErrIncomplete)
		time.Sleep(failureDelay)
		requireReplica(peertest.ErrUnavailable)
		f.unavailableHashes.Clear()
		time.Sleep(2 * failureDelay)
		requireReplica(nil)
	})
}
