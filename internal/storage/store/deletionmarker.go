package store

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
)

// deletionMarkerSuffix ends the name of an empty file that exists from before the unlink of a blob until the deletion
// of its record. It tells an interrupted deletion from a lost file. Earlier releases delete it as a staged file.
const deletionMarkerSuffix = ".deleting" + stagedSuffix

func (d *disk) formatDeletionMarkerPath(contentHash index.Hash) string {
	return d.formatPartialPath(contentHash) + deletionMarkerSuffix
}

// createDeletionMarker needs no file descriptor. It ignores errors, because a full disk must not prevent a deletion.
func (d *disk) createDeletionMarker(contentHash index.Hash) {
	defer d.mutations.removeMutation(d.mutations.addMutation())
	_ = unix.Mknod(d.formatDeletionMarkerPath(contentHash), unix.S_IFREG|fileMode, 0)
}

// removeDeletionMarker ignores errors, because the next Open deletes an obsolete marker.
func (d *disk) removeDeletionMarker(contentHash index.Hash) {
	defer d.mutations.removeMutation(d.mutations.addMutation())
	_ = unix.Unlink(d.formatDeletionMarkerPath(contentHash))
}

func (d *disk) hasDeletionMarker(contentHash index.Hash) bool {
	_, err := os.Lstat(d.formatDeletionMarkerPath(contentHash))
	return err == nil
}

// marksInterruptedDeletion reports whether name is the deletion marker of a blob that has a record and no file.
func (s *Store) marksInterruptedDeletion(name string) bool {
	hashText, isMarker := strings.CutSuffix(name, deletionMarkerSuffix)
	contentHash, isHash := parseFileName(hashText)
	if !isMarker || !isHash {
		return false
	}
	stored, hasRecord := s.database.lookupHash(contentHash)
	return hasRecord && s.disk.hasLostFile(stored.blob)
}
