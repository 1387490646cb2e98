// Package plain decides for which of apt's requests the method may deliver a package's plain form, and saves that form.
// docs/reference/apt.md has the rules, and docs/reference/security.md what they protect.
package plain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
)

// IsListPath reports whether outputPath is apt's name for a Plain-Hashes index.
func IsListPath(outputPath string) bool {
	return strings.HasSuffix(outputPath, "_"+aptconfig.PlainListName)
}

// File is the plain form that answers one of apt's requests. It never has apt's own name for the package: any query
// of apt would delete it there because of its size, and apt's own method would resume it as the published file.
type File struct {
	// OutputPath is where apt expects the published file, which has PublishedHash.
	OutputPath, PublishedHash string
}

// Path returns the location of the plain form, which apt passes to dpkg.
func (f File) Path() string { return aptconfig.FormatPlainPath(f.OutputPath, f.PublishedHash) }

// legacyPath is where release 0.3.0 kept the plain form for the next run of apt.
func (f File) legacyPath() string { return f.OutputPath + aptconfig.LegacyPlainSuffix }

// Exists reports whether an earlier run of apt has left the file, whose content is not verified.
func (f File) Exists() bool {
	_, err := os.Lstat(f.Path())
	_, legacyErr := os.Lstat(f.legacyPath())
	return err == nil || legacyErr == nil
}

// Save calls writeVerified with the file's path, and makes the result durable. After an error, the file does not exist.
func (f File) Save(writeVerified func(path string) error) error {
	err := writeVerified(f.Path())
	if err == nil {
		err = f.commit()
	}
	if err != nil {
		f.Remove()
	}
	return err
}

// Restore is like [File.Save] for a file that an earlier run of apt has left. It deletes only one that is corrupt.
func (f File) Restore(expected plainlist.Form) error {
	if os.Rename(f.legacyPath(), f.Path()) == nil {
		os.Remove(f.OutputPath + aptconfig.LegacyRecordSuffix)
	}
	file, err := foreignfile.OpenFile(f.Path(), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	hasher := sha256.New()
	if _, err := io.Copy(hasher, io.LimitReader(file, expected.Size+1)); err != nil {
		return err
	}
	if actualHash := index.Hash(hasher.Sum(nil)); actualHash != expected.SHA256 {
		f.Remove()
		return fmt.Errorf("%s: %w: expected %s, actual %s",
			f.Path(), index.ErrHashMismatch, expected.SHA256, actualHash)
	}
	return f.commit()
}

// commit syncs the file, because dpkg is about to replace the base from which it was rebuilt. It also deletes a
// partial published file: apt uses the reported path only if OutputPath does not exist.
func (f File) commit() error {
	file, err := foreignfile.OpenFile(f.Path(), os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(f.OutputPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(file.Sync(), durable.SyncDirectory(filepath.Dir(f.Path())))
}

// Remove deletes the file if it exists.
func (f File) Remove() {
	os.Remove(f.Path())
	os.Remove(f.legacyPath())
}
