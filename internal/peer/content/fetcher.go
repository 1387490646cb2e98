// Package content brings published files into a peer's store, by download or by
// rebuilding them from patches, and reads them while they arrive.
package content

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"

	"golang.org/x/sync/singleflight"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

// maxConcurrentFetches limits one [FetchEach] call. It leaves most of the
// exchange's download slots to apt.
const maxConcurrentFetches = 256

// Downloader is the part of the piece exchange that a [Fetcher] uses.
type Downloader interface {
	// Fetch returns when the blob at location is complete and durable in the store.
	Fetch(ctx context.Context, location index.Location) error
	// AddComplete offers a blob that was stored without Fetch.
	AddComplete(index.Blob)
	// Prioritize makes a download fetch the piece at pieceIndex next.
	Prioritize(key index.BlobKey, pieceIndex int)
}

// Fetcher stores files. Its fields are immutable, and its methods are safe for concurrent use.
type Fetcher struct {
	Store      *store.Store
	Downloader Downloader
	// CountProgress, unless it is nil, returns a number that grows while Downloader works toward a content.
	CountProgress func(index.Hash) int
	// CountUnverifiedPieces, unless it is nil, does the same for a server transfer that stores no piece yet.
	CountUnverifiedPieces func(index.Hash) int
	// LocateKey returns every server path of a blob.
	LocateKey func(index.BlobKey) (index.Location, bool)
	// TemporaryDirectory receives the unnamed intermediate files of a patch chain.
	TemporaryDirectory string
	Logger             *slog.Logger

	rebuilds singleflight.Group
}

// FetchEach calls fetch concurrently for every item. A failure does not stop the
// other calls; the first one is returned. If a client awaits ctx, each item's index is its position.
func FetchEach[Item any](ctx context.Context, items []Item, fetch func(context.Context, Item) error) error {
	var firstFailure error
	var once sync.Once
	client := demand.FromContext(ctx).Client
	err := parallel.ForEachLimited(ctx, maxConcurrentFetches, items, func(_ context.Context, i int, item Item) error {
		if err := fetch(demand.WithClient(ctx, client, uint64(i)), item); err != nil {
			once.Do(func() { firstFailure = err })
		}
		return nil
	})
	return cmp.Or(firstFailure, err)
}

// FetchEntry returns when the content of entry is complete and durable.
func (f *Fetcher) FetchEntry(ctx context.Context, entry index.Entry) error {
	file, err := f.acquireEntry(entry)
	if err != nil {
		return err
	}
	defer file.Release()
	return f.completeFile(ctx, entry, file)
}

// StoreEntry verifies source against entry, stores it durably and offers it to other peers.
func (f *Fetcher) StoreEntry(entry index.Entry, source io.Reader) error {
	file, err := f.acquireEntry(entry)
	if err != nil {
		return err
	}
	return f.storeFile(file, source)
}

// StoreGenerated is like StoreEntry for an index or index object that writeContent computes.
func (f *Fetcher) StoreGenerated(blob index.Blob, writeContent func(io.Writer) error) error {
	file, err := f.Store.AcquireMetadata(blob)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var producer sync.WaitGroup
	defer producer.Wait()
	defer reader.Close()
	producer.Go(func() { writer.CloseWithError(writeContent(writer)) })
	return f.storeFile(file, reader)
}

// storeFile completes file from source, and releases it.
func (f *Fetcher) storeFile(file *store.File, source io.Reader) error {
	defer file.Release()
	if err := file.WriteAll(source); err != nil {
		return err
	}
	if err := file.Commit(); err != nil {
		return err
	}
	f.Downloader.AddComplete(file.Blob())
	return nil
}

// FetchObject returns when an index object or patch is complete and durable.
func (f *Fetcher) FetchObject(ctx context.Context, object index.Location) error {
	reader, err := f.OpenObject(ctx, object)
	if err != nil {
		return err
	}
	return reader.Close()
}

// OpenObject fetches an index object or patch, which stays stored until the reader is closed.
func (f *Fetcher) OpenObject(ctx context.Context, object index.Location) (io.ReadCloser, error) {
	file, err := f.Store.AcquireRequired(object.Blob)
	if err != nil {
		return nil, err
	}
	if !file.IsComplete() {
		if err := f.Downloader.Fetch(demand.WithIndex(ctx), object); err != nil {
			file.Release()
			return nil, err
		}
	}
	return objectReader{file.NewReader(), file}, nil
}

type objectReader struct {
	*io.SectionReader
	file *store.File
}

func (r objectReader) Close() error {
	r.file.Release()
	return nil
}

// acquireEntry lets apt's indexes use the store's headroom: without them a full
// store could not reach the generation that retires its files.
func (f *Fetcher) acquireEntry(entry index.Entry) (*store.File, error) {
	acquire := f.Store.Acquire
	if debian.IsIndexPath(entry.Path) {
		acquire = f.Store.AcquireMetadata
	}
	file, err := acquire(entry.Blob)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", entry.Path, err)
	}
	return file, nil
}

func (f *Fetcher) completeFile(ctx context.Context, entry index.Entry, file *store.File) error {
	if debian.IsIndexPath(entry.Path) {
		ctx = demand.WithIndex(ctx)
	}
	for len(entry.Patches) > 0 && !file.IsComplete() && ctx.Err() == nil {
		// A shared rebuild ends with the context of its first caller. The others then repeat it.
		if err := f.rebuildOnce(ctx, entry); !errors.Is(err, context.Canceled) {
			break
		}
	}
	if file.IsComplete() {
		return nil
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	// The downloader itself would notice a withdrawal only at the next piece that it stores.
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		if err := file.WaitComplete(ctx); errors.Is(err, store.ErrWithdrawn) {
			cancel(err)
		}
	})
	if err := f.Downloader.Fetch(ctx, f.LocateEntry(entry)); err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, store.ErrWithdrawn) {
			err = cause
		}
		return fmt.Errorf("%s: %w", entry.Path, err)
	}
	return nil
}

// LocateEntry returns the server paths of the content of entry.
func (f *Fetcher) LocateEntry(entry index.Entry) index.Location {
	location, isFound := f.LocateKey(entry.Key)
	if !isFound || location.SHA256 != entry.SHA256 {
		paths := []string{entry.Path, index.FormatObjectPath(entry.SHA256)}
		location = index.Location{Blob: entry.Blob, Paths: paths, Generation: entry.Generation}
	}
	return location
}
