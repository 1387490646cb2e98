package peer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// importConcurrency is high so that many files share each group commit.
const importConcurrency = 64

// ImportRequest names an absolute directory whose files the daemon reads.
type ImportRequest struct {
	Directory string `json:"directory"`
}

// ImportResponse counts the regular files of an import. FileTotals counts the adopted ones.
type ImportResponse struct {
	FileTotals
	// StoredCount files were in the store already.
	StoredCount int `json:"stored_count"`
	// UnmatchedCount files have content that the index does not list, or that is withdrawn.
	UnmatchedCount int `json:"unmatched_count"`
	// UnreadableCount files and directories were skipped because the daemon may not read them.
	UnreadableCount int `json:"unreadable_count"`
}

// importRun is the state of one import.
type importRun struct {
	peer             *peer
	directory        fs.FS
	reportProgress   control.ProgressFunc
	hasStagingFailed atomic.Bool

	// mutex guards the fields below.
	mutex        sync.Mutex
	response     ImportResponse
	visitedCount int64
}

// handleImport copies the files whose content the index lists into the store, whatever their names.
func (p *peer) handleImport(
	ctx context.Context, request ImportRequest, reportProgress control.ProgressFunc,
) (ImportResponse, error) {
	root, err := os.OpenRoot(request.Directory)
	if err != nil {
		return ImportResponse{}, err
	}
	defer root.Close()
	if err := p.waitForImportIndex(ctx); err != nil {
		return ImportResponse{}, err
	}
	run := &importRun{peer: p, directory: root.FS(), reportProgress: reportProgress}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	walkErr := fs.WalkDir(run.directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			group.Go(func() error { return run.importFile(groupContext, path) })
		}
		return errors.Join(run.skipUnreadable(err), groupContext.Err())
	})
	if err := cmp.Or(group.Wait(), walkErr); err != nil {
		return ImportResponse{}, fmt.Errorf("import %s: %w", request.Directory, err)
	}
	return run.response, nil
}

// waitForImportIndex waits for an index to match against. A staged one suffices,
// because a replica commits its first generation only when it has every file.
func (p *peer) waitForImportIndex(ctx context.Context) error {
	headErr := p.heads.Refresh(ctx)
	err := p.switcher.WaitUntilStaged(ctx)
	if p.switcher.Newest().Generation() > 0 {
		return nil
	}
	return cmp.Or(err, headErr, errNoGeneration)
}

func (r *importRun) countFile(update func(*ImportResponse)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.response)
	r.visitedCount++
	r.reportProgress(control.Progress{Stage: "importing", Completed: r.visitedCount, Unit: control.UnitFiles})
}

// skipUnreadable counts a permission error, which apt's cache has for its lock and its partial files. It returns any
// other.
func (r *importRun) skipUnreadable(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		r.countFile(func(response *ImportResponse) { response.UnreadableCount++ })
		return nil
	}
	return err
}

func (r *importRun) readFile(path string, read func(io.Reader) error) error {
	source, err := r.directory.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	return read(source)
}

// lookupContent finds contentHash in the loaded sections, or in the one that path implies.
func (r *importRun) lookupContent(
	ctx context.Context, path string, contentHash index.Hash,
) (catalog.Record, bool, error) {
	switcher := r.peer.switcher
	if record, isFound, err := switcher.Newest().LookupHash(contentHash); isFound || err != nil {
		return record, isFound, err
	}
	// A replica's index is not staged between two attempts of its switch.
	if !r.hasStagingFailed.Load() && switcher.WaitUntilStaged(ctx) != nil {
		r.hasStagingFailed.Store(true)
	}
	if r.peer.config.Prefetch != PrefetchAll {
		if err := switcher.LoadSection(ctx, debian.InferSection(path)); err != nil {
			return catalog.Record{}, false, fmt.Errorf("load the index for %s: %w", path, err)
		}
	}
	return switcher.Newest().LookupHash(contentHash)
}

// importFile hashes the file before it copies it, so that unmatched files cause no write or eviction.
func (r *importRun) importFile(ctx context.Context, path string) error {
	hasher := sha256.New()
	if err := r.readFile(path, func(source io.Reader) error {
		_, err := io.Copy(hasher, source)
		return err
	}); err != nil {
		return r.skipUnreadable(err)
	}
	record, isFound, err := r.lookupContent(ctx, path, index.Hash(hasher.Sum(nil)))
	switch {
	case err != nil:
		return err
	case !isFound || r.peer.states.Roster().IsWithdrawn(record.SHA256):
		r.countFile(func(response *ImportResponse) { response.UnmatchedCount++ })
	case r.peer.store.IsComplete(record.SHA256):
		r.countFile(func(response *ImportResponse) { response.StoredCount++ })
	default:
		err := r.readFile(path, func(source io.Reader) error { return r.peer.fetcher.StoreEntry(record.Entry, source) })
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		r.countFile(func(response *ImportResponse) {
			response.FileCount++
			response.TotalSize += record.Size
		})
	}
	return nil
}
