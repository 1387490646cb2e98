package upstream

import (
	"cmp"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

var errWrongContent = errors.New("the content does not have the listed size and hash")

// objectName is the hexadecimal SHA-256 hash of a file, or its SHA-512 hash if only that is listed.
type objectName string

// fileSet maps archive paths to their content.
type fileSet map[string]objectName

// objectSet has the value true for each member.
type objectSet map[objectName]bool

func (s objectSet) addFiles(files fileSet) {
	for _, name := range files {
		s[name] = true
	}
}

func formatObjectName(file debian.File) (objectName, error) {
	if file.SHA256 != (index.Hash{}) {
		return objectName(file.SHA256.String()), nil
	}
	if decoded, err := hex.DecodeString(file.SHA512); err == nil && len(decoded) == sha512.Size {
		return objectName(hex.EncodeToString(decoded)), nil
	}
	return "", fmt.Errorf("%s: %w: apt requires a SHA256 or SHA512 hash", file.Path, debian.ErrMalformed)
}

// readVerified passes content to use, reads the rest, and returns errWrongContent unless it is the object's.
func (n objectName) readVerified(content io.Reader, use func(io.Reader) error) error {
	hasher := sha256.New()
	if len(n) == hex.EncodedLen(sha512.Size) {
		hasher = sha512.New()
	}
	if err := use(io.TeeReader(content, hasher)); err != nil {
		return err
	}
	if _, err := io.Copy(hasher, content); err != nil {
		return err
	}
	if hex.EncodeToString(hasher.Sum(nil)) != string(n) {
		return errWrongContent
	}
	return nil
}

// objectDirectory holds verified, durable files under their [objectName].
type objectDirectory string

func (d objectDirectory) formatPath(name objectName) string {
	return filepath.Join(string(d), string(name))
}

func (d objectDirectory) hasObject(name objectName) bool {
	_, err := os.Lstat(d.formatPath(name))
	return err == nil
}

func (d objectDirectory) hasObjects(files fileSet) bool {
	for _, name := range files {
		if !d.hasObject(name) {
			return false
		}
	}
	return true
}

// writeObject reads at most one byte beyond size.
func (d objectDirectory) writeObject(name objectName, content io.Reader, size int64) error {
	return durable.WriteStream(d.formatPath(name), 0o644, func(output io.Writer) error {
		return name.readVerified(io.LimitReader(content, size+1), func(content io.Reader) error {
			_, err := io.Copy(output, content)
			return err
		})
	})
}

// checkSize returns an error unless the object has listedSize bytes.
func (d objectDirectory) checkSize(name objectName, listedSize int64) error {
	info, err := os.Lstat(d.formatPath(name))
	if err == nil && info.Size() != listedSize {
		return fmt.Errorf("the file has %d bytes, but the listed size is %d", info.Size(), listedSize)
	}
	return err
}

// removeIfCorrupt reports whether it has removed the object.
func (d objectDirectory) removeIfCorrupt(name objectName) bool {
	file, err := os.Open(d.formatPath(name))
	if err != nil {
		return false
	}
	defer file.Close()
	return name.readVerified(file, func(io.Reader) error { return nil }) != nil && os.Remove(file.Name()) == nil
}

// listObjects omits the temporary files of running writes.
func (d objectDirectory) listObjects() (objectSet, error) {
	entries, err := os.ReadDir(string(d))
	names := make(objectSet, len(entries))
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), ".") {
			names[objectName(entry.Name())] = true
		}
	}
	return names, err
}

// removeOthers removes the objects that none of sets has.
func (d objectDirectory) removeOthers(sets ...objectSet) error {
	names, err := d.listObjects()
	for name := range names {
		if !slices.ContainsFunc(sets, func(kept objectSet) bool { return kept[name] }) {
			err = cmp.Or(err, os.Remove(d.formatPath(name)))
		}
	}
	return err
}

// linkTree makes root contain exactly files, as hard links, and the origin's metadata. An unchanged path keeps its
// link, so that a publish does not read it again. Nothing is synced, because each publish follows a call.
func (d objectDirectory) linkTree(root string, files fileSet) error {
	isLinked := map[string]bool{}
	var directories []string
	err := fs.WalkDir(os.DirFS(root), ".", func(filePath string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || filePath == ".":
			return err
		case filePath == index.MetadataDirectory:
			return fs.SkipDir
		case entry.IsDir():
			directories = append(directories, filePath)
			return nil
		}
		if name, isListed := files[filePath]; isListed {
			actual, actualErr := entry.Info()
			expected, expectedErr := os.Lstat(d.formatPath(name))
			if actualErr == nil && expectedErr == nil && os.SameFile(actual, expected) {
				isLinked[filePath] = true
				return nil
			}
		}
		return os.Remove(filepath.Join(root, filePath))
	})
	if err != nil {
		return err
	}
	for _, directory := range slices.Backward(directories) {
		_ = os.Remove(filepath.Join(root, directory)) // It fails unless the directory is empty.
	}
	for filePath, name := range files {
		if isLinked[filePath] {
			continue
		}
		linkPath := filepath.Join(root, filePath)
		if err := os.MkdirAll(filepath.Dir(linkPath), 0o755); err != nil {
			return err
		}
		if err := os.Link(d.formatPath(name), linkPath); err != nil {
			return err
		}
	}
	return nil
}
