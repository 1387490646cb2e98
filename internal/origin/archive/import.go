package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/dirscan"
)

// progressCounter counts the bytes that are read from the archive.
type progressCounter struct {
	completedBytes, totalBytes atomic.Int64
}

func (r *reader) reportReadBytes(byteCount int) {
	r.OnProgress(r.progress.completedBytes.Add(int64(byteCount)), r.progress.totalBytes.Load())
}

// importFiles sets the Blob of the files at fileIndexes. It reads only those that changed or are not stored.
func (r *reader) importFiles(ctx context.Context, fileIndexes []int) error {
	var mutex sync.Mutex
	var pendingIndexes []int
	err := parallel.ForEach(ctx, fileIndexes, func(ctx context.Context, fileIndex int) error {
		if !r.resolveFromCache(ctx, fileIndex) {
			r.progress.totalBytes.Add(r.tree.Files[fileIndex].Size())
			mutex.Lock()
			defer mutex.Unlock()
			pendingIndexes = append(pendingIndexes, fileIndex)
		}
		return nil
	})
	if err != nil {
		return err
	}
	// One file is hashed by one core, so the largest start first.
	slices.SortFunc(pendingIndexes, func(left, right int) int {
		return cmp.Compare(r.tree.Files[right].Size(), r.tree.Files[left].Size())
	})
	return parallel.ForEach(ctx, pendingIndexes, r.importFile)
}

func (r *reader) resolveFromCache(ctx context.Context, fileIndex int) bool {
	source := r.tree.Files[fileIndex]
	contentHash, found := r.Cache.Lookup(source, dirscan.ContentRecord)
	if source.IsUncacheable {
		// A hash costs less than an import, which reports any error.
		found = r.tree.ReadFile(ctx, source, func(content io.Reader) error {
			hasher := sha256.New()
			_, err := io.Copy(hasher, content)
			hasher.Sum(contentHash[:0])
			return err
		}) == nil
	}
	if found {
		// The lookup may read the stored copy.
		defer archiveaccess.Suspend(ctx)()
		r.files[fileIndex].Blob, found = r.Contents.Lookup(contentHash)
	}
	return found
}

func (r *reader) importFile(ctx context.Context, fileIndex int) error {
	source := r.tree.Files[fileIndex]
	err := r.tree.ReadContent(ctx, source, func(content *dirscan.Content) (err error) {
		content.OnRead = r.reportReadBytes
		r.files[fileIndex].Blob, err = r.Contents.Import(content, source.Size())
		return err
	})
	if err == nil {
		r.Cache.Add(source, dirscan.ContentRecord, r.files[fileIndex].SHA256)
	}
	return err
}
