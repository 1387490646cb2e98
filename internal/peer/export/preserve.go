package export

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

func (e *Exporter) formatPreservedPath() string { return e.formatSiblingPath("preserved") }

// preserveUnknownFiles durably keeps, in a sibling directory, every file of a tree without a valid identity,
// unless it is the exporter's metadata or its content is stored or withdrawn. The caller holds mutex.
func (e *Exporter) preserveUnknownFiles(ctx context.Context) error {
	storedFiles := e.indexStoredFiles(func(index.Blob) bool { return true })
	directories := map[string]bool{}
	err := visitFiles(e.directory, func(relativePath string, info fs.FileInfo) error {
		_, isStored := storedFiles[readFileID(info)]
		if isStored || isExporterMetadata(relativePath) ||
			info.Mode().IsRegular() && e.hasArchiveContent(filepath.Join(e.directory, relativePath)) {
			return context.Cause(ctx)
		}
		preservedPath, err := e.preserveFile(relativePath, info)
		directories[filepath.Dir(preservedPath)] = true
		return err
	})
	if err != nil || len(directories) == 0 {
		return err
	}
	slog.Warn("the export directory had files that are not in the store; delete their copies if you do not need them",
		"directory", e.formatPreservedPath())
	return durable.SyncPaths(ctx, e.formatPreservedPath(), maps.Keys(directories))
}

func isExporterMetadata(relativePath string) bool {
	_, isObject := parseObjectPath(relativePath)
	return isObject || relativePath == headStatePath ||
		slices.Contains([]string{index.StatePath, markerPath, identityPath, swarmIDPath, retiredCopyPath}, relativePath)
}

// hasArchiveContent reports whether the content at fullPath is stored or withdrawn.
func (e *Exporter) hasArchiveContent(fullPath string) bool {
	file, err := os.Open(fullPath)
	if err != nil {
		return false
	}
	defer file.Close()
	contentHash, err := hashContent(file)
	return err == nil && (e.blobs.IsComplete(contentHash) || e.blobs.IsWithdrawn(contentHash))
}

// preserveFile links the exported file into the first numbered subdirectory that has no other file at
// relativePath. It returns the link's path relative to the result of formatPreservedPath.
func (e *Exporter) preserveFile(relativePath string, info fs.FileInfo) (string, error) {
	for number := 1; ; number++ {
		preservedPath := filepath.Join(strconv.Itoa(number), relativePath)
		fullPath := filepath.Join(e.formatPreservedPath(), preservedPath)
		existing, err := os.Lstat(fullPath)
		switch {
		case err == nil && os.SameFile(existing, info):
			return preservedPath, nil
		case err == nil || errors.Is(err, unix.ENOTDIR):
			continue
		case !errors.Is(err, fs.ErrNotExist):
			return "", err
		}
		if err := durable.MkdirAll(filepath.Dir(fullPath), 0o700); err != nil {
			return "", err
		}
		return preservedPath, linkOrMove(filepath.Join(e.directory, relativePath), fullPath)
	}
}

// linkOrMove moves a file of another user, which cannot be linked. It succeeds if the move is not permitted
// either, because then the peer cannot delete the file.
func linkOrMove(sourcePath, destinationPath string) error {
	err := os.Link(sourcePath, destinationPath)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EMLINK) {
		err = os.Rename(sourcePath, destinationPath)
	}
	if errors.Is(err, fs.ErrPermission) && unix.Access(filepath.Dir(destinationPath), unix.W_OK) == nil {
		return nil
	}
	return err
}

// RemovePreservedContents deletes the preserved files that have one of contentHashes. It reads every such file.
func (e *Exporter) RemovePreservedContents(ctx context.Context, contentHashes []index.Hash) error {
	// The lock waits for a preservation that began before the withdrawal.
	e.mutex.Lock()
	_, err := os.Lstat(e.formatPreservedPath())
	e.mutex.Unlock()
	if err == nil {
		err = removeContents(ctx, e.formatPreservedPath(), contentHashes)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
