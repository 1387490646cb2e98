package store

import (
	"io"
	"os"
)

// Cloner is implemented by a reader of a file whose extents a new file may share.
type Cloner interface {
	// SwitchToClone gives the empty file clone the extents of the reader's file, and makes the reader read clone.
	// After an error the reader is unchanged.
	SwitchToClone(clone *os.File) error
}

// stageImport is [Store.stageContent], but makes a reflink if content is a [Cloner] on the store's file system, and
// that has reflinks. It hashes the clone, because the source could change in between.
func (b *Batch) stageImport(content io.Reader, size int64, use func(*stagedFile) error) error {
	var pieces *pieceChecksummer
	if b.ExpectsReads {
		pieces = newPieceChecksummer(size)
	}
	cloner, isCloner := content.(Cloner)
	if !isCloner || size == 0 || b.hasFailedClone.Load() {
		return b.store.stageContent(content, size, pieces, use)
	}
	staged := &stagedFile{disk: b.store.disk, path: b.store.disk.createStagedPath(), pieces: pieces}
	defer func() { _ = b.store.disk.removeFile(staged.path) }() // Open removes a file that stays behind.
	clone, err := os.OpenFile(staged.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode)
	if err == nil {
		defer clone.Close()
		err = cloner.SwitchToClone(clone)
	}
	if err != nil {
		// The copy reports the errors that are not specific to reflinks.
		b.hasFailedClone.Store(true)
		return b.store.stageContent(content, size, pieces, use)
	}
	if err := staged.hashContent(content, size); err != nil {
		return err
	}
	return use(staged)
}
