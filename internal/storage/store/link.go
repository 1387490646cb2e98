package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
)

// LinkSource is a file outside the store, on the same file system, that may hold Blob.
type LinkSource struct {
	Blob index.Blob
	Path string
}

// LinkFiles makes each valid source a complete blob through a hard link, which needs no space.
// It skips the other sources, and calls onComplete for each new blob.
func (s *Store) LinkFiles(ctx context.Context, sources []LinkSource, onComplete func(index.Blob)) error {
	for group := range slices.Chunk(sources, pageLength) {
		if err := s.linkGroup(ctx, group, onComplete); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) linkGroup(ctx context.Context, sources []LinkSource, onComplete func(index.Blob)) error {
	// A missing directory of the store must not count as a missing source.
	if err := s.disk.createDirectories(); err != nil {
		return err
	}
	batch := s.NewBatch()
	defer batch.Release()
	var mutex sync.Mutex
	var linkedBlobs []index.Blob
	err := parallel.ForEach(ctx, sources, func(_ context.Context, source LinkSource) error {
		info, err := os.Lstat(source.Path)
		if err != nil || !info.Mode().IsRegular() || info.Size() != source.Blob.Size {
			return nil
		}
		err = batch.linkFile(source)
		if isDataLoss(err) || errors.Is(err, ErrWithdrawn) || errors.Is(err, fs.ErrPermission) ||
			errors.Is(err, unix.EXDEV) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		linkedBlobs = append(linkedBlobs, source.Blob)
		return err
	})
	if err != nil {
		return err
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	for _, blob := range linkedBlobs {
		onComplete(blob)
	}
	return nil
}

// linkFile is like [Batch.Import], but its staged file is a hard link.
func (b *Batch) linkFile(source LinkSource) (err error) {
	disk := b.store.disk
	staged := &stagedFile{disk: disk, path: disk.createStagedPath()}
	if err := os.Link(source.Path, staged.path); err != nil {
		return err
	}
	defer func() { _ = disk.removeFile(staged.path) }() // Open removes a file that stays behind.
	staged.blob, staged.pieceHashes, err = disk.hashFile(staged.path, source.Blob.SHA256)
	if err != nil {
		return err
	}
	added, err := b.addBlob(replaceKey(staged.blob, source.Blob.Key), modeStaged)
	if err != nil {
		return err
	}
	return added.installStagedFile(staged)
}
