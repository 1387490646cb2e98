// Package importer adopts existing copies of the archive's files, so that the peer need not download them.
package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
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

// Index gives access to the generations of a peer.
type Index interface {
	// Newest returns the staged generation if there is one, and otherwise the current one.
	Newest() catalog.Reader
	// WaitUntilStaged returns nil once Newest is the target generation.
	WaitUntilStaged(context.Context) error
	// LoadSection adds a section to the current generation.
	LoadSection(ctx context.Context, name string) error
}

// Importer holds the dependencies of an import. All are required.
type Importer struct {
	Index  Index
	Logger *slog.Logger
	// HasAllSections is set if Index loads every section by itself.
	HasAllSections bool

	IsStored    func(index.Hash) bool
	IsWithdrawn func(index.Hash) bool
	// StoreEntry verifies and durably stores the content of an entry.
	StoreEntry func(index.Entry, io.Reader) error
}

// Result counts the regular files of an import.
type Result struct {
	// FileCount and TotalSize describe the adopted files.
	FileCount int   `json:"file_count"`
	TotalSize int64 `json:"total_size"`
	// StoredCount files were in the store already.
	StoredCount int `json:"stored_count"`
	// UnmatchedCount files have content that the index does not list, or that is withdrawn.
	UnmatchedCount int `json:"unmatched_count"`
	// UnreadableCount files and directories were skipped because the daemon may not read them, or because a
	// symbolic link leads out of the directory.
	UnreadableCount int `json:"unreadable_count"`
}

// importRun is the state of one import.
type importRun struct {
	*Importer
	directory        *os.Root
	reportProgress   control.ProgressFunc
	hasStagingFailed atomic.Bool
	sectionLoad      sync.Once

	// mutex guards the fields below.
	mutex        sync.Mutex
	result       Result
	visitedCount int64
}

// ImportFiles copies the files below root whose content the index lists into the store, whatever their names.
func (i *Importer) ImportFiles(
	ctx context.Context, root *os.Root, reportProgress control.ProgressFunc,
) (Result, error) {
	run := &importRun{Importer: i, directory: root, reportProgress: reportProgress}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	walkErr := run.visitFiles(groupContext, ".", func(path string) {
		group.Go(func() error { return run.importFile(groupContext, path) })
	})
	if err := cmp.Or(group.Wait(), walkErr); err != nil {
		return Result{}, fmt.Errorf("import %s: %w", root.Name(), err)
	}
	return run.result, nil
}

// visitFiles passes the regular files below directoryPath to visit. [fs.WalkDir] refuses names that are not UTF-8.
func (r *importRun) visitFiles(ctx context.Context, directoryPath string, visit func(path string)) error {
	directory, err := r.directory.Open(directoryPath)
	if err != nil {
		return r.skipUnreadable(err)
	}
	entries, err := directory.ReadDir(-1)
	directory.Close()
	for _, entry := range entries {
		switch path := filepath.Join(directoryPath, entry.Name()); {
		case ctx.Err() != nil:
			return ctx.Err()
		case entry.Type().IsRegular():
			visit(path)
		case entry.IsDir():
			if err := r.visitFiles(ctx, path, visit); err != nil {
				return err
			}
		case entry.Type() == fs.ModeSymlink:
			// A target within the directory is visited under its own name.
			if _, err := r.directory.Stat(path); err != nil {
				r.Logger.Warn("import skips a symbolic link", "path", path, "error", err)
				r.countFile(func(result *Result) { result.UnreadableCount++ })
			}
		}
	}
	return r.skipUnreadable(err)
}

func (r *importRun) countFile(update func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.result)
	r.visitedCount++
	r.reportProgress(control.Progress{Stage: "importing", Completed: r.visitedCount, Unit: control.UnitFiles})
}

// skipUnreadable counts a permission error, which apt's cache has for its lock and its partial files. It returns any
// other.
func (r *importRun) skipUnreadable(err error) error {
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		r.countFile(func(result *Result) { result.UnreadableCount++ })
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

// inferSection returns the section that the control file of a binary package implies, or else the name of the file.
// isCertain is false if the content may be in any other section.
func (r *importRun) inferSection(path string) (section string, isCertain bool) {
	file, err := r.directory.Open(path)
	if err != nil {
		return debian.InferSection(path), false
	}
	defer file.Close()
	if pkg, err := debian.ReadBinaryPackage(file); err == nil {
		return debian.FindArchitectureSection(pkg.Architecture), true
	}
	info, err := file.Stat()
	return debian.InferSection(path), err == nil && info.Size() == 0 // apt's lock file is empty.
}

// loadAllSections only logs a failure, because most files without a section, such as a README, are in none.
func (r *importRun) loadAllSections(ctx context.Context) {
	head, _ := r.Index.Newest().Head()
	for _, section := range head.Sections {
		if err := r.Index.LoadSection(ctx, section.Name); err != nil {
			r.Logger.Warn("import cannot match files of a section", "section", section.Name, "error", err)
			return
		}
	}
}

// lookupContent finds contentHash in the loaded sections, or in one that may have the file at path.
func (r *importRun) lookupContent(
	ctx context.Context, path string, contentHash index.Hash,
) (catalog.Record, bool, error) {
	if record, isFound, err := r.Index.Newest().LookupHash(contentHash); isFound || err != nil {
		return record, isFound, err
	}
	// A replica's index is not staged between two attempts of its switch.
	if !r.hasStagingFailed.Load() && r.Index.WaitUntilStaged(ctx) != nil {
		r.hasStagingFailed.Store(true)
	}
	if !r.HasAllSections {
		section, isCertain := r.inferSection(path)
		if err := r.Index.LoadSection(ctx, section); err != nil {
			return catalog.Record{}, false, fmt.Errorf("load the index for %s: %w", path, err)
		}
		if _, isFound, _ := r.Index.Newest().LookupHash(contentHash); !isFound && !isCertain {
			r.sectionLoad.Do(func() { r.loadAllSections(ctx) })
		}
	}
	return r.Index.Newest().LookupHash(contentHash)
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
	case !isFound || r.IsWithdrawn(record.SHA256):
		r.countFile(func(result *Result) { result.UnmatchedCount++ })
	case r.IsStored(record.SHA256):
		r.countFile(func(result *Result) { result.StoredCount++ })
	default:
		err := r.readFile(path, func(source io.Reader) error { return r.StoreEntry(record.Entry, source) })
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		r.countFile(func(result *Result) {
			result.FileCount++
			result.TotalSize += record.Size
		})
	}
	return nil
}
