package quorum

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// objectDirectory holds the index objects of a voter's accepted proposal, each in a file named by its hash.
type objectDirectory struct {
	path string
	// collectionLock is read-locked from the look-up of a proposal's objects until the vote on it is durable.
	collectionLock sync.RWMutex
}

func (d *objectDirectory) formatPath(object index.Blob) string {
	return filepath.Join(d.path, object.SHA256.String())
}

func (d *objectDirectory) readObject(object index.Blob, destination io.Writer) error {
	file, err := os.Open(d.formatPath(object))
	if err != nil {
		return err
	}
	defer file.Close()
	return copyObject(destination, file, object)
}

// hasObject reports whether object is stored and matches its hash.
func (d *objectDirectory) hasObject(object index.Blob) bool {
	return d.readObject(object, io.Discard) == nil
}

// storeObject durably stores the output of writeContent, which must verify it.
func (d *objectDirectory) storeObject(object index.Blob, writeContent func(io.Writer) error) error {
	return durable.WriteStream(d.formatPath(object), fileMode, writeContent)
}

// collectGarbage removes every file except those that listObjects returns. It
// does nothing during a transfer, which collects when it ends.
func (d *objectDirectory) collectGarbage(listObjects func() []index.Blob) error {
	if !d.collectionLock.TryLock() {
		return nil
	}
	defer d.collectionLock.Unlock()
	isLive := make(map[string]bool)
	for _, object := range listObjects() {
		isLive[d.formatPath(object)] = true
	}
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if path := filepath.Join(d.path, entry.Name()); !isLive[path] {
			err = errors.Join(err, os.Remove(path))
		}
	}
	return err
}
