package export

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// removeIfCorrupt removes the exported file at relativePath if it has another hash than expectedHash.
// The caller holds mutex.
func (e *Exporter) removeIfCorrupt(relativePath string, expectedHash index.Hash) (isCorrupt bool, _ error) {
	fullPath := filepath.Join(e.directory, relativePath)
	if actualHash := hashFileOnDisk(fullPath); actualHash == expectedHash || actualHash == (index.Hash{}) ||
		isInMount(e.directory, relativePath) {
		return false, nil
	}
	if !isMetadata(relativePath) && !e.isOwnLink(relativePath) {
		return true, e.preserveFile(e.directory, relativePath, os.Rename)
	}
	// The staging tree's link would look foreign without the exported one.
	if e.isInBothTrees(relativePath) {
		if err := os.Remove(filepath.Join(e.stagingDirectory, relativePath)); err != nil {
			return true, err
		}
	}
	return true, os.Remove(fullPath)
}

// OpenObject is a [catalog.FetchFunc] for the exported index objects.
func (e *Exporter) OpenObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	fullPath := filepath.Join(e.directory, index.FormatObjectPath(object.SHA256))
	if hashFileOnDisk(fullPath) != object.SHA256 {
		return nil, &fs.PathError{Op: "open", Path: fullPath, Err: errors.New("the object is missing or corrupt")}
	}
	return os.Open(fullPath)
}

// RemoveCorruptFiles removes the corrupt files of an export that the peer cannot update, and returns their number.
// Without generation, which is the exported one, it checks only the objects and the signed state.
func (e *Exporter) RemoveCorruptFiles(
	ctx context.Context, swarm *index.Swarm, generation *catalog.Reader,
) (removedCount int, _ error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if err := e.claimDirectory(); err != nil {
		return 0, err
	}
	defer func() { e.exported, e.staging = nil, nil }()
	if encoded, err := e.ReadState(); err == nil {
		if _, err := swarm.VerifyState(encoded); err != nil {
			if err := os.Remove(filepath.Join(e.directory, index.StatePath)); err != nil {
				return 0, err
			}
			removedCount++
		}
	}
	err := visitFiles(e.directory, func(relativePath string, _ fs.FileInfo) error {
		expectedHash, hasHash := parseObjectPath(relativePath)
		if !hasHash && generation != nil {
			record, isListed, err := generation.Lookup(relativePath)
			if err != nil {
				return err
			}
			expectedHash, hasHash = record.SHA256, isListed && (!record.Retired || debian.IsImmutablePath(relativePath))
		}
		if hasHash {
			if isCorrupt, err := e.removeIfCorrupt(relativePath, expectedHash); err != nil {
				return err
			} else if isCorrupt {
				removedCount++
			}
		}
		return context.Cause(ctx)
	})
	return removedCount, err
}
