package generation

import (
	"context"
	"io"
	"slices"
	"sync"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// earlyFetchState holds the fetches of apt indexes that begin before their generation is staged.
// They only save time: a switch ignores their results, and checks its required files after staging.
type earlyFetchState struct {
	tasks sync.WaitGroup
	// cancelAll is nil before the first attempt. Only runSwitches accesses it.
	cancelAll context.CancelFunc
	// cancelFuncs maps the path of each running fetch to its context.CancelFunc.
	cancelFuncs sync.Map
}

// CancelEarlyFetch ends the early fetch of indexPath, if there is one. Other fetches of that file continue.
func (s *Switcher) CancelEarlyFetch(indexPath string) {
	if cancel, isRunning := s.earlyFetches.cancelFuncs.Load(indexPath); isRunning {
		cancel.(context.CancelFunc)()
	}
}

func (s *Switcher) stopEarlyFetches() {
	if s.earlyFetches.cancelAll != nil {
		s.earlyFetches.cancelAll()
	}
	s.earlyFetches.tasks.Wait()
}

// startEarlyFetches returns the function with which the catalog fetches the objects of head. As soon as a
// snapshot or the newest delta arrives, the expected indexes in it are fetched, until stopEarlyFetches.
func (s *Switcher) startEarlyFetches(ctx context.Context, head index.Head) catalog.FetchFunc {
	s.stopEarlyFetches()
	// An index that is expected but not required continues to arrive after the commit.
	earlyContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.earlyFetches.cancelAll = cancel
	return func(ctx context.Context, object index.Location) (io.ReadCloser, error) {
		s.restoreObject(ctx, object.Blob)
		reader, err := s.config.Fetcher.OpenObject(ctx, object)
		hasOnlyLiveEntries := slices.ContainsFunc(head.Sections, func(section index.Section) bool {
			return object.Blob == section.Snapshot || object.Blob == section.Delta.Blob
		})
		if err == nil && hasOnlyLiveEntries {
			for _, entry := range s.readExpectedEntries(ctx, head, object) {
				s.earlyFetches.tasks.Go(func() { s.fetchEarly(earlyContext, entry) })
			}
		}
		return reader, err
	}
}

// readExpectedEntries returns the expected indexes that a stored object of head lists. Staging reports its errors.
func (s *Switcher) readExpectedEntries(ctx context.Context, head index.Head, object index.Location) []index.Entry {
	expectedPaths := s.config.ListExpectedIndexes()
	if len(expectedPaths) == 0 {
		return nil
	}
	reader, err := s.config.Fetcher.OpenObject(ctx, object)
	if err != nil {
		return nil
	}
	defer reader.Close()
	var entries []index.Entry
	var maxStoredSize int64
	lastPath := slices.Max(expectedPaths)
	for change, err := range index.ReadChanges(reader, "") {
		if err != nil || change.Path > lastPath {
			break
		}
		if !change.Removed && slices.Contains(expectedPaths, change.Path) && canFetchUnstaged(head, change.Entry) {
			entries = append(entries, change.Entry)
			// A file's patches are together smaller than the file.
			maxStoredSize += 2 * change.Size
		}
	}
	// An eviction could remove a retired file that the generation, once staged, makes live again.
	if !s.config.Store.HasRoom(maxStoredSize) {
		return nil
	}
	return entries
}

// canFetchUnstaged excludes an entry that staging would reject, and one that
// mirrors may have only at a by-hash path, which the catalog does not know yet.
func canFetchUnstaged(head index.Head, entry index.Entry) bool {
	hasIssuedNumbers := uint64(entry.Key)+uint64(entry.PieceCount()) <= head.NextPieceNumber
	return hasIssuedNumbers && (len(entry.Patches) > 0 || debian.IsSuiteReleasePath(entry.Path))
}

func (s *Switcher) fetchEarly(ctx context.Context, entry index.Entry) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.earlyFetches.cancelFuncs.Store(entry.Path, cancel)
	defer s.earlyFetches.cancelFuncs.Delete(entry.Path)
	err := s.config.Fetcher.FetchEntry(s.markIfAwaited(ctx), entry)
	s.config.Logger.Debug("early fetch ended", "path", entry.Path, "error", err)
}
