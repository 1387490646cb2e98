package mirrormetadata

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
	"pkgswarm/internal/storage/catalog"
)

// exportDeltas makes the directory of deltas below root hold the live ones that state does not withdraw.
func (e *Exporter) exportDeltas(
	ctx context.Context, root *os.Root, state *index.SignedState, view catalog.Reader,
) error {
	var entries []index.Entry
	isExported := map[string]bool{}
	for entry, err := range view.Entries(deltapath.Prefix) {
		if err != nil {
			return err
		}
		if !state.Roster.IsWithdrawn(entry.SHA256) {
			entries = append(entries, entry)
			isExported[entry.Path] = true
		}
	}
	existing := &dirscan.Tree{}
	if _, err := root.Stat(deltapath.Prefix); !errors.Is(err, os.ErrNotExist) {
		if existing, err = e.scanDirectory(ctx, filepath.Join(root.Name(), deltapath.Prefix)); err != nil {
			return err
		}
	}
	defer e.deltaHashes.Retain(existing.Files)
	for _, file := range existing.Files {
		e.OnProgress()
		if isExported[deltapath.Prefix+file.Path] {
			continue
		}
		if err := root.Remove(deltapath.Prefix + file.Path); err != nil {
			return err
		}
	}
	return parallel.ForEach(ctx, entries, func(ctx context.Context, entry index.Entry) error {
		defer e.OnProgress()
		if hasContent(ctx, existing, &e.deltaHashes, path.Base(entry.Path), entry.SHA256) {
			return nil
		}
		file, isStored := e.Store.AcquireHash(entry.SHA256)
		if !isStored {
			return nil
		}
		defer file.Release()
		return e.writeUnsyncedFile(root, entry.Path, file.NewReader())
	})
}
