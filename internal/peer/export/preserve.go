package export

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

// formatPreservedPath returns the directory that receives the files which the peer does not own.
func (e *Exporter) formatPreservedPath() string { return e.formatSiblingPath("preserved") }

// preserveFile durably places relativePath of directory in the first numbered subdirectory of formatPreservedPath that
// has no other file at that path. placeFile is [os.Rename] or [os.Link].
func (e *Exporter) preserveFile(directory, relativePath string, placeFile func(from, to string) error) error {
	sourcePath := filepath.Join(directory, relativePath)
	info, err := os.Lstat(sourcePath)
	if err != nil {
		return err
	}
	for number := 1; ; number++ {
		preservedPath := filepath.Join(e.formatPreservedPath(), strconv.Itoa(number), relativePath)
		existing, err := os.Lstat(preservedPath)
		switch {
		case err == nil && os.SameFile(existing, info):
			if err := os.Remove(preservedPath); err != nil { // A rename between two links of one file has no effect.
				return err
			}
		case err == nil || errors.Is(err, unix.ENOTDIR):
			continue
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
		if err := durable.MkdirAll(filepath.Dir(preservedPath), 0o700); err != nil {
			return err
		}
		if err := placeFile(sourcePath, preservedPath); err != nil {
			return err
		}
		e.preservationWarning.Do(func() {
			slog.Warn("the export had files that no index lists; delete them in this directory if you do not need them",
				"directory", e.formatPreservedPath())
		})
		return durable.SyncDirectory(filepath.Dir(preservedPath))
	}
}
