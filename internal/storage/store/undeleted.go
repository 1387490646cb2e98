package store

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// corruptionMarkerSuffix ends the name of an empty file in the partial directory for each hash in
// Store.undeletedHashes, so that the next process does not report the blob as complete.
const corruptionMarkerSuffix = ".corrupt"

// markUndeleted records that the complete file of contentHash is corrupt and could not be deleted.
func (s *Store) markUndeleted(contentHash index.Hash) {
	s.undeletedHashes.Store(contentHash, nil)
	err := unix.Mknod(s.disk.formatPartialPath(contentHash)+corruptionMarkerSuffix, unix.S_IFREG|fileMode, 0)
	if err == nil || errors.Is(err, unix.EEXIST) {
		err = durable.SyncDirectory(s.disk.partialDirectory)
	}
	if err != nil {
		s.options.Logger.Warn("after a restart, a corrupt file counts as complete until its next read",
			"sha256", contentHash, "error", err)
	}
}

// unmarkUndeleted ignores errors, because retryCorruptDeletion removes an obsolete marker.
func (s *Store) unmarkUndeleted(contentHash index.Hash) {
	if _, wasMarked := s.undeletedHashes.LoadAndDelete(contentHash); wasMarked {
		_ = unix.Unlink(s.disk.formatPartialPath(contentHash) + corruptionMarkerSuffix)
	}
}

// parseCorruptionMarker returns the hash in the name of a corruption marker.
func parseCorruptionMarker(name string) (index.Hash, bool) {
	hashText, isMarker := strings.CutSuffix(name, corruptionMarkerSuffix)
	contentHash, isHash := parseFileName(hashText)
	return contentHash, isMarker && isHash
}

// retryCorruptDeletion fails while a file of undeletedHashes remains, whose record would make it complete again.
// The caller holds the lock of contentHash, or the pathMutex of its incomplete entry.
func (s *Store) retryCorruptDeletion(contentHash index.Hash) error {
	if _, isUndeleted := s.undeletedHashes.Load(contentHash); !isUndeleted {
		return nil
	}
	// A second read may find the file intact.
	path := s.disk.formatBlobPath(contentHash)
	if err := s.disk.checkFileHash(path, contentHash); errors.Is(err, index.ErrHashMismatch) {
		if err := s.disk.removeContent(path); err != nil {
			return fmt.Errorf("cannot delete a corrupt file: %w", err)
		}
	} else if err != nil && !isDataLoss(err) {
		return err
	}
	s.unmarkUndeleted(contentHash)
	return nil
}
