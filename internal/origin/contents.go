package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// storedContent reads a verified blob and releases it when closed.
type storedContent struct {
	*io.SectionReader
	file *store.File
}

func (c storedContent) Close() error {
	c.file.Release()
	return nil
}

// openBlob returns the content of a complete blob.
func (o *origin) openBlob(blob index.Blob) (io.ReadCloser, error) {
	file, found := o.store.AcquireHash(blob.SHA256)
	if !found {
		return nil, fmt.Errorf("blob %s: %w", blob.SHA256, store.ErrMissing)
	}
	return storedContent{file.NewReader(), file}, nil
}

// openObject is a [catalog.FetchFunc] that reads only the store.
func (o *origin) openObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	return o.openBlob(object.Blob)
}

// restoreBlob makes blob complete under its key. It calls fill unless the content is already stored.
func (o *origin) restoreBlob(blob index.Blob, fill func(*store.File) error) error {
	file, err := o.store.Acquire(blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if !file.IsComplete() {
		if err := fill(file); err != nil {
			return err
		}
	}
	return file.Commit()
}

// bufferOnDisk passes the output of produce to consume through an unlinked file.
func (o *origin) bufferOnDisk(produce func(io.Writer) error, consume func(*io.SectionReader) error) error {
	buffer, err := durable.CreateUnlinked(o.StateDirectory)
	if err != nil {
		return err
	}
	defer buffer.Close()
	if err := produce(buffer); err != nil {
		return err
	}
	size, err := buffer.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	return consume(io.NewSectionReader(buffer, 0, size))
}

// importer is the [archive.Contents] of one publish. Withdrawn content, and all
// content in a dry run, is hashed but not stored.
type importer struct {
	origin    *origin
	isDryRun  bool
	withdrawn map[index.Hash]bool
	batch     *store.Batch
	// importedHashes is the set of contents that batch holds.
	importedHashes sync.Map
	// verifications maps a hash to the function that returns the result of its one verification.
	verifications sync.Map
}

func (o *origin) newImporter(isDryRun bool) *importer {
	created := &importer{origin: o, isDryRun: isDryRun, withdrawn: map[index.Hash]bool{}, batch: o.store.NewBatch()}
	created.loadWithdrawals()
	return created
}

// loadWithdrawals adds the withdrawals of the current roster. No import may run concurrently.
func (i *importer) loadWithdrawals() {
	for _, contentHash := range i.origin.states.Roster().Withdrawn {
		i.withdrawn[contentHash] = true
	}
}

func (i *importer) Lookup(contentHash index.Hash) (index.Blob, bool) {
	if i.withdrawn[contentHash] {
		return index.Blob{SHA256: contentHash}, true
	}
	blob, found := i.origin.store.LookupHash(contentHash)
	blob.Key = 0
	// The hash cache describes the archive's file, and says nothing about the stored copy.
	return blob, found && (i.isDryRun || i.isIntact(contentHash))
}

// isIntact reads the stored copy from the disk, once for all its paths. The store deletes a corrupt one.
func (i *importer) isIntact(contentHash index.Hash) bool {
	verify, _ := i.verifications.LoadOrStore(contentHash,
		sync.OnceValue(func() error { return i.origin.store.VerifyContent(contentHash) }))
	return verify.(func() error)() == nil && i.origin.store.IsComplete(contentHash)
}

func (i *importer) Import(content io.Reader, size int64) (index.Blob, error) {
	if i.isDryRun {
		blob, _, err := index.HashBlob(content, size)
		return blob, err
	}
	blob, err := i.batch.Import(content, size)
	if errors.Is(err, store.ErrWithdrawn) && i.withdrawn[blob.SHA256] {
		return blob, nil
	}
	if err == nil {
		i.importedHashes.Store(blob.SHA256, nil)
		if !i.origin.store.IsComplete(blob.SHA256) {
			i.origin.unpublishedImports.Store(blob.SHA256, nil)
		}
	}
	return blob, err
}

func (i *importer) Open(contentHash index.Hash) (io.ReadCloser, bool) {
	content, err := i.origin.openBlob(index.Blob{SHA256: contentHash})
	return content, err == nil
}
