package retention

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

// fileUsage is the disk usage of each small file.
const fileUsage = 4096

// fixture is a policy, and its [Switcher].
type fixture struct {
	*Policy
	t              *testing.T
	archive        *peertest.Archive
	storeDirectory string
	paths          []string

	isPending bool
	incoming  *catalog.Incoming
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, archive: peertest.NewArchive(t), storeDirectory: t.TempDir()}
	f.Policy = New(Config{
		Local: f.archive.OpenLocalState(), Catalog: peertest.OpenCatalog(t), Switcher: f,
		Logger: slog.New(slog.DiscardHandler), OpenObject: f.archive.OpenObject,
		RetainedGenerations: func() uint64 { return 2 },
		IsLateDelta:         func(index.Hash) bool { return false },
		FetchEntry: func(_ context.Context, entry index.Entry) error {
			return f.archive.StoreBlob(f.config.Store, entry.Blob)
		},
	})
	f.restartPeer(0)
	t.Cleanup(func() { testcheck.RequireNoError(t, f.config.Store.Close()) })
	return f
}

func (f *fixture) restartPeer(maxStoreSize int64) {
	config := f.config
	if config.Store != nil {
		testcheck.RequireNoError(f.t, config.Store.Close())
	}
	config.MaxStoreSize = maxStoreSize
	f.Policy = New(config)
	blobs, err := store.Open(f.storeDirectory, store.Options{
		MaxSize: maxStoreSize, IsProtected: f.IsProtected, Logger: config.Logger,
		OnRemove: func(blob index.Blob) { f.HandleRemoval(blob.SHA256) },
	})
	testcheck.RequireNoError(f.t, err)
	f.config.Store = blobs
}

func (f *fixture) IsPending() bool { return f.isPending }

func (f *fixture) IsReplicatedObject(index.Hash) bool { return false }

func (f *fixture) Staged() (catalog.Reader, bool) {
	if f.incoming == nil {
		return catalog.Reader{}, false
	}
	return f.incoming.Reader, true
}

// stageFiles publishes, stages and stores a generation. The content of each file is its path.
func (f *fixture) stageFiles(paths ...string) {
	contents := map[string]string{}
	for _, path := range paths {
		contents[path] = path
	}
	f.archive.Publish(contents)
	f.paths = slices.Compact(slices.Sorted(slices.Values(append(f.paths, paths...))))
	f.isPending = true
	f.incoming = f.archive.Stage(f.config.Catalog)
	f.archive.StoreFiles(f.config.Store)
}

func (f *fixture) switchToFiles(paths ...string) {
	f.stageFiles(paths...)
	testcheck.RequireNoError(f.t, f.incoming.Commit())
	f.incoming = nil
	f.isPending = false
	f.HandleSwitch()
}

func (f *fixture) recordServed() {
	f.config.Local.UpdateOrLog(func(state *localstate.State) {
		state.RecordServedGeneration(f.config.Catalog.Generation())
	})
}

func (f *fixture) runForDuration(duration time.Duration) {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	f.Run(ctx)
}

func (f *fixture) listStoredPaths() []string {
	return slices.DeleteFunc(slices.Clone(f.paths), func(path string) bool {
		return !f.config.Store.IsComplete(f.archive.FindEntry(path).SHA256)
	})
}

func (f *fixture) requireStored(expected ...string) {
	f.t.Helper()
	if actual := f.listStoredPaths(); !slices.Equal(actual, expected) {
		f.t.Fatalf("stored files: expected %v, actual %v", expected, actual)
	}
}

func (f *fixture) requireStoredAfterClean(expected ...string) {
	f.t.Helper()
	_, err := f.config.Store.Collect(f.t.Context())
	testcheck.RequireNoError(f.t, err)
	f.requireStored(expected...)
}

func TestIncomingFilesStayProtectedBetweenAttemptsAndAcrossARestart(t *testing.T) {
	f := newFixture(t)
	f.switchToFiles("republished", "retired")
	f.switchToFiles("current")
	f.stageFiles("new", "republished")
	f.HandleAbort(f.incoming.Reader)
	f.incoming.Abort()
	f.incoming = nil
	f.requireStoredAfterClean("current", "new", "republished")

	f.HandleAbort(f.config.Catalog.Reader) // The next attempt cannot stage the index.
	f.requireStoredAfterClean("current", "new", "republished")
	f.restartPeer(0)
	f.requireStoredAfterClean("current", "new", "republished")
	f.isPending = false // The peer is put on hold.
	f.requireStoredAfterClean("current")
}

func TestRebuiltCatalogProtectsOnlyFilesThatMayHaveBeenServed(t *testing.T) {
	f := newFixture(t)
	f.switchToFiles("served")
	f.recordServed()
	f.config.Catalog = peertest.OpenCatalog(t)
	f.requireStoredAfterClean("served")
	f.stageFiles("constant")
	f.requireStoredAfterClean("constant", "served")
	f.incoming.Abort()

	f.switchToFiles("constant")
	f.switchToFiles("constant", "later")
	f.switchToFiles("constant")
	f.requireStoredAfterClean("constant", "served")
	f.recordServed()
	f.requireStoredAfterClean("constant", "served")
	f.config.Local.UpdateOrLog((*localstate.State).ClearServedHistory)
	f.requireStoredAfterClean("constant")
}

func TestEveryServedGenerationIsProtectedUntilItsRetentionEnds(t *testing.T) {
	f := newFixture(t)
	f.config.RetainedGenerations = func() uint64 { return 3 }
	f.switchToFiles("first")
	f.recordServed()
	f.switchToFiles("unserved")
	f.switchToFiles("second")
	f.recordServed()
	f.switchToFiles("current")
	testcheck.RequireNoError(t, f.collectExpired(t.Context()))
	f.requireStoredAfterClean("current", "first", "second")
	f.switchToFiles("current")
	testcheck.RequireNoError(t, f.collectExpired(t.Context()))
	f.requireStoredAfterClean("current", "second")
}

func TestCollectionDeletesOnlyExpiredFiles(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := newFixture(t)
		f.switchToFiles("served")
		f.recordServed()
		f.switchToFiles("expired")
		f.switchToFiles("retained")
		f.switchToFiles("current")
		f.switchToFiles("current")
		f.runForDuration(2 * collectionDelay)
		f.requireStored("current", "retained", "served")
	})
}

func TestOnlyALoweredSizeLimitEvictsLiveFiles(t *testing.T) {
	const fileCount, limit = 32, 16 * fileUsage
	for _, earlierLimit := range []int64{0, limit / 2, limit, 2 * limit} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := newFixture(t)
			paths := []string{"dists/stable/Packages"}
			for len(paths) < fileCount {
				paths = append(paths, fmt.Sprint("pool/", len(paths)))
			}
			f.switchToFiles(paths...)
			f.config.Local.UpdateOrLog(func(state *localstate.State) { state.MaxStoreSize = earlierLimit })
			f.restartPeer(limit)
			f.runForDuration(2 * trimInterval)

			expectedCount := fileCount
			if earlierLimit == 0 || earlierLimit > limit {
				expectedCount = limit / fileUsage * 7 / 8
			}
			if actual := f.listStoredPaths(); len(actual) != expectedCount || actual[0] != paths[0] {
				t.Errorf("earlier limit %d: expected %d files with the index, actual %v",
					earlierLimit, expectedCount, actual)
			}
		})
	}
}

func TestLostLiveFileIsFetchedAgain(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := newFixture(t)
		f.switchToFiles("retired")
		f.switchToFiles("live")
		for _, path := range f.paths {
			testcheck.RequireNoError(t, f.config.Store.Remove(f.archive.FindEntry(path).SHA256))
		}
		f.runForDuration(2 * repairDelay)
		f.requireStored("live")
	})
}
