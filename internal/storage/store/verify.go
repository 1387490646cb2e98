package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"runtime"
	"slices"
	"sync"

	"go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// maxConcurrentVerifications limits the cores and the disk seeks of [Store.Verify].
const maxConcurrentVerifications = 4

// VerifyResult counts what [Store.Verify] has read.
type VerifyResult struct {
	// CheckedCount and CheckedBytes include the corrupt blobs.
	CheckedCount int
	CheckedBytes int64
	// Corrupt lists the blobs that were damaged or missing, and are now deleted.
	Corrupt []index.Blob
}

// Verify hashes every complete blob and deletes the damaged ones. It also records
// valid files that the database lacks. onProgress, if not nil, receives the totals after each blob.
func (s *Store) Verify(ctx context.Context, onProgress func(VerifyResult)) (VerifyResult, error) {
	return s.VerifyAfter(ctx, func() {}, onProgress)
}

// VerifyAfter calls prepare, and then is like [Store.Verify]. The result includes the damaged blobs that an
// Acquire finds from the call of prepare on, as in a repair that prepare or a deletion starts.
func (s *Store) VerifyAfter(ctx context.Context, prepare func(), onProgress func(VerifyResult)) (VerifyResult, error) {
	var result VerifyResult
	var resultMutex sync.Mutex
	isCorrupt := map[index.Hash]bool{}
	recordCorruption := func(blob index.Blob) {
		resultMutex.Lock()
		defer resultMutex.Unlock()
		if !isCorrupt[blob.SHA256] {
			isCorrupt[blob.SHA256] = true
			result.Corrupt = append(result.Corrupt, blob)
			result.CheckedCount++
			result.CheckedBytes += blob.Size
		}
	}
	s.corruptionObservers.Store(&recordCorruption, nil)
	defer s.corruptionObservers.Delete(&recordCorruption)
	prepare()
	if err := s.WaitForRebuild(ctx); err != nil {
		return VerifyResult{}, err
	}
	var group errgroup.Group // The error of one blob does not end the verification of the others.
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentVerifications))
	for stored := range s.database.iterateRecords() {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			err := s.verifyBlob(stored.blob)
			if errors.Is(err, ErrCorrupt) {
				recordCorruption(stored.listBlobs()[0])
			} else if matchesAny(err, ErrMissing, ErrWithdrawn) {
				return nil
			} else if err != nil {
				return err
			}
			resultMutex.Lock()
			defer resultMutex.Unlock()
			if !isCorrupt[stored.blob.SHA256] {
				result.CheckedCount++
				result.CheckedBytes += stored.blob.Size
			}
			if onProgress != nil {
				onProgress(result)
			}
			return nil
		})
	}
	err := cmp.Or(group.Wait(), context.Cause(ctx))
	if ctx.Err() == nil {
		err = cmp.Or(err, s.adoptUnrecordedFiles(ctx))
	}
	resultMutex.Lock()
	defer resultMutex.Unlock()
	slices.SortFunc(result.Corrupt, func(a, b index.Blob) int { return cmp.Compare(a.Key, b.Key) })
	return result, err
}

// notifyCorruption adds blob to the result of each running [Store.Verify].
func (s *Store) notifyCorruption(blob index.Blob) {
	for observer := range s.corruptionObservers.Range {
		(*observer.(*func(index.Blob)))(blob)
	}
}

// VerifyContent is [Store.Verify] for the content that has contentHash. Missing content is no error,
// and damaged content is one only if it cannot be deleted.
func (s *Store) VerifyContent(contentHash index.Hash) error {
	stored, isFound := s.database.lookupHash(contentHash)
	if !isFound {
		return nil
	}
	if err := s.verifyBlob(stored.blob); !matchesAny(err, ErrCorrupt, ErrMissing) {
		return IgnoreWithdrawn(err)
	}
	return nil
}

// VerifyUnrecordedFiles is [Store.Verify] for the files that the database lacks.
func (s *Store) VerifyUnrecordedFiles(ctx context.Context) error {
	if err := s.WaitForRebuild(ctx); err != nil {
		return err
	}
	return s.adoptUnrecordedFiles(ctx)
}

// RecordedHashes iterates in order over the hashes of the recorded blobs, including those that have lost their file.
func (s *Store) RecordedHashes() iter.Seq[index.Hash] {
	return func(yield func(index.Hash) bool) {
		for stored := range s.database.iterateRecords() {
			if !yield(stored.blob.SHA256) {
				return
			}
		}
	}
}

// verifyBlob returns [ErrMissing] for a blob that the store itself has deleted.
func (s *Store) verifyBlob(blob index.Blob) error {
	checked, err := s.referenceEntry(blob, modeCompleteOnly)
	if errors.Is(err, ErrMissing) {
		// An interrupted deleteBlobs leaves a record without a file, which is no corruption.
		wasDeleted := s.disk.hasDeletionMarker(blob.SHA256) && !s.options.IsProtected(blob.SHA256)
		// With every blob protected, only a record without its file is removed.
		removed, err := s.removeAndNotify([]index.Hash{blob.SHA256}, protectEverything)
		if err == nil && len(removed.records) > 0 && !wasDeleted {
			return ErrCorrupt
		}
		return cmp.Or(err, ErrMissing)
	}
	if err != nil {
		return err
	}
	defer s.releaseEntry(checked, false)
	err = checked.accessData(func(path string) error {
		if !checked.isRenamed {
			return nil
		}
		if err := s.disk.useFile(path, os.O_RDONLY, durable.DropCachedPages); err != nil {
			return err
		}
		return s.disk.checkFileHash(path, blob.SHA256)
	})
	checked.pathMutex.RLock()
	defer checked.pathMutex.RUnlock()
	if checked.isRenamed {
		return err
	}
	return cmp.Or(s.retryCorruptDeletion(blob.SHA256), err)
}

// startRebuild fills a new database from the blob directory in the background.
// If it is interrupted, the next Open continues it.
func (s *Store) startRebuild() {
	s.rebuildCount.Add(1)
	s.startTask(func() {
		defer s.options.OnRebuild()
		defer s.rebuildChanges.NotifyAll()
		defer s.rebuildCount.Add(-1)
		s.rebuildMutex.Lock()
		defer s.rebuildMutex.Unlock()
		err := s.adoptUnrecordedFiles(s.lifetime)
		if err == nil {
			err = s.disk.runMutation(operationUpdateDatabase, s.database.path, func() error {
				return s.database.runWriteTransaction(func(tx *bbolt.Tx) error {
					return writeCounter(tx, needsRebuildCounter, 0)
				})
			})
		}
		if err != nil && s.lifetime.Err() == nil {
			s.options.Logger.Warn("cannot rebuild the store database", "path", s.database.path, "error", err)
		}
	})
}

// WaitForRebuild returns nil once no rebuild of the database is running.
func (s *Store) WaitForRebuild(ctx context.Context) error {
	return s.rebuildChanges.WaitUntil(ctx, func() bool { return s.rebuildCount.Load() == 0 })
}

// adoptUnrecordedFiles records the valid files of the blob directory that have no
// record, and deletes the invalid ones. A numbered key returns with the next Acquire.
func (s *Store) adoptUnrecordedFiles(ctx context.Context) error {
	if err := s.disk.createDirectories(); err != nil {
		return err
	}
	var firstFileErr error // The error of one file does not end the adoption of the others.
	err := visitDirectory(s.disk.blobDirectory, func(names []string) error {
		batch := s.NewBatch()
		defer batch.Release()
		for _, name := range names {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			firstFileErr = cmp.Or(firstFileErr, s.adoptFile(batch, name))
		}
		return batch.Commit()
	})
	return cmp.Or(err, firstFileErr)
}

func (s *Store) adoptFile(batch *Batch, name string) error {
	path := s.disk.blobDirectory + "/" + name
	contentHash, isHash := parseFileName(name)
	if !isHash {
		return s.removeOrphan(path)
	}
	if _, hasRecord := s.database.lookupHash(contentHash); hasRecord {
		return nil
	}
	blob, _, err := s.disk.hashFile(path, contentHash)
	if isDataLoss(err) && !errors.Is(err, fs.ErrNotExist) {
		s.notifyCorruption(index.Blob{SHA256: contentHash, Size: blob.Size})
	}
	if isReadFailure(err) {
		return s.quarantineUnlessAcquired(contentHash, err)
	}
	if err == nil {
		_, err = batch.addBlob(blob, modeAdopt)
	}
	if !errors.Is(err, fs.ErrNotExist) && (isDataLoss(err) || errors.Is(err, ErrWithdrawn)) {
		err = s.Remove(contentHash)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrMissing) || errors.Is(err, ErrAcquired) {
		return nil // The file was removed meanwhile, or its reader will find the damage.
	}
	return err
}
