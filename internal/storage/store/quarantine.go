package store

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

const (
	// quarantineInfix separates the hash and the key in the name of a quarantined file.
	quarantineInfix = ".unreadable."
	// quarantineTimeout is the time after which an unreadable file of unprotected content is deleted.
	quarantineTimeout = 7 * 24 * time.Hour
)

var errNotQuarantined = errors.New("cannot move the unreadable file")

var quarantineRetries = backoff.Policy{Initial: time.Second, Max: 5 * time.Minute}

func (d *disk) formatQuarantinePath(blob index.Blob) string {
	return fmt.Sprintf("%s%s%d", d.formatPartialPath(blob.SHA256), quarantineInfix, uint64(blob.Key))
}

// parseQuarantineName returns the hash and the key in the name of a quarantined file.
func parseQuarantineName(name string) (index.Blob, bool) {
	hashText, keyText, _ := strings.Cut(name, quarantineInfix)
	contentHash, isHash := parseFileName(hashText)
	key, err := strconv.ParseUint(keyText, 10, 64)
	return index.Blob{SHA256: contentHash, Key: index.BlobKey(key)}, isHash && err == nil
}

// quarantineFile moves a file whose read failed with cause out of the blob directory. The content can then be
// stored again, which ends a permanent failure. After a transient one the file, which may be the only copy, returns.
func (s *Store) quarantineFile(stored record, cause error) error {
	blobs := stored.listBlobs()
	blob := blobs[len(blobs)-1]
	if err := s.disk.renameFile(s.disk.formatBlobPath(blob.SHA256), s.disk.formatQuarantinePath(blob)); err != nil {
		return fmt.Errorf("%w: %w", errNotQuarantined, err)
	}
	s.options.Logger.Warn("cannot read a stored file, and will try again", "sha256", blob.SHA256, "cause", cause)
	s.startTask(func() { s.retryQuarantinedFile(blob) })
	if err := durable.SyncDirectory(s.disk.partialDirectory); err != nil {
		s.options.Logger.Warn("an unreadable file may not survive a power loss", "sha256", blob.SHA256, "error", err)
	}
	return nil
}

func (s *Store) quarantineUnlessAcquired(contentHash index.Hash, cause error) error {
	if acquired := s.referenceOrLock(contentHash); acquired != nil {
		s.releaseEntry(acquired, false)
		return nil
	}
	defer s.unlockHash(contentHash)
	return s.quarantineFile(record{blob: index.Blob{SHA256: contentHash}}, cause)
}

// retryQuarantinedFile deletes the quarantined file of blob once the content is complete again or withdrawn,
// or the file has proved corrupt.
func (s *Store) retryQuarantinedFile(blob index.Blob) {
	source, startTime := LinkSource{Blob: blob, Path: s.disk.formatQuarantinePath(blob)}, time.Now()
	for failureCount := 1; ; failureCount++ {
		if !notify.WaitForDelay(s.lifetime, quarantineRetries.ComputeDelay(failureCount)) {
			return
		}
		err := s.restoreQuarantinedFile(source)
		if err == nil && s.removeDuplicate(source) == nil {
			return
		}
		isObsolete := matchesAny(err, index.ErrHashMismatch, fs.ErrNotExist) || s.IsWithdrawn(blob.SHA256) ||
			time.Since(startTime) > quarantineTimeout && !s.options.IsProtected(blob.SHA256)
		if isObsolete && s.disk.removeFile(source.Path) == nil {
			return
		}
	}
}

// removeDuplicate deletes source while its content is complete, and so cannot be quarantined at the same path.
func (s *Store) removeDuplicate(source LinkSource) error {
	file, isComplete := s.AcquireHash(source.Blob.SHA256)
	if !isComplete {
		return ErrMissing
	}
	defer file.Release()
	file.entry.pathMutex.RLock()
	defer file.entry.pathMutex.RUnlock()
	if !file.IsComplete() {
		return ErrMissing
	}
	return s.disk.removeFile(source.Path)
}

func (s *Store) restoreQuarantinedFile(source LinkSource) error {
	s.quarantineMutex.Lock()
	defer s.quarantineMutex.Unlock()
	if s.lifetime.Err() != nil {
		return ErrClosed
	}
	if s.IsComplete(source.Blob.SHA256) {
		return nil
	}
	batch := s.NewBatch()
	defer batch.Release()
	if err := batch.linkFile(source); err != nil {
		return err
	}
	if err := batch.Commit(); err != nil {
		return errors.New(err.Error()) // The cause concerns the new link, not the quarantined file.
	}
	restored := batch.files[source.Blob.SHA256].Blob()
	s.options.Logger.Info("a stored file is readable again", "sha256", restored.SHA256)
	s.options.OnRestore(restored)
	return nil
}
