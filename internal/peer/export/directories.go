package export

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// Suffixes of temporary names. Each follows the name of the staging directory.
const (
	// renewalSuffix also follows the name of any other directory that renewDirectory is emptying.
	renewalSuffix     = ".pkgswarm-renewal"
	replacementSuffix = ".replacement"
	probeSuffix       = ".probe"
)

// undeletablePrefix starts the name of a directory that the peer may not empty, and has renamed instead.
const undeletablePrefix = ".pkgswarm-undeletable-"

// errRescanRequired ends an update whose plan may rely on the files in a directory that has left the tree.
var errRescanRequired = errors.New("a directory that the peer may not change has left the tree")

// prepareStagingDirectory creates the staging directory, and completes an interrupted renewal of it.
func (e *Exporter) prepareStagingDirectory() error {
	_ = os.Remove(e.stagingDirectory + replacementSuffix)
	// A directory of another user stays.
	_, _ = RemoveTrees(filepath.Dir(e.blobs.FormatPath(index.Hash{})), listObsoleteTrees(e.stagingDirectory))
	if err := durable.MkdirAllPublic(e.stagingDirectory); err != nil {
		return err
	}
	return ignoreNotExist(e.moveEntries(e.stagingDirectory+renewalSuffix, e.stagingDirectory))
}

// prepareParent makes the directory of relativePath usable before that path changes. replacesContent is set if the
// path has other content. Without that, a reader of an earlier generation may see a package or an object change.
func (u *treeUpdate) prepareParent(relativePath string, replacesContent bool) error {
	_, isObject := parseObjectPath(relativePath)
	return u.prepareDirectory(path.Dir(relativePath), u.renewsDirectories &&
		(replacesContent || !isObject && !deltapath.IsDelta(relativePath) && !debian.IsImmutablePath(relativePath)))
}

// prepareDirectory creates directory and its parents, or replaces whatever the peer cannot use as such.
func (u *treeUpdate) prepareDirectory(directory string, needsRenewal bool) error {
	if isRenewed, isUsable := u.isDirectoryRenewed[directory]; isRenewed || isUsable && !needsRenewal {
		return nil
	}
	if directory != "." {
		if err := u.prepareDirectory(path.Dir(directory), needsRenewal); err != nil {
			return err
		}
	}
	fullPath := filepath.Join(u.directory, directory)
	info, err := os.Lstat(fullPath)
	isUsable := err == nil && info.IsDir() &&
		(directory == "." || isWritableDirectory(fullPath) && !durable.IsMountPoint(fullPath))
	switch {
	case isUsable && !needsRenewal:
		u.isDirectoryRenewed[directory] = false
		return nil
	case isUsable:
		err = u.exporter.renewDirectory(fullPath)
	case err == nil:
		if err = u.clearPath(directory); err == nil {
			err = createDirectory(fullPath)
		}
		if err == nil && info.Mode()&fs.ModeSymlink != 0 {
			err = errRescanRequired // The recorded files below the link have left the tree with it.
		}
	default:
		err = createDirectory(fullPath)
	}
	if err == nil {
		u.isDirectoryRenewed[directory] = true
		u.unsyncedPaths[directory], u.unsyncedPaths[path.Dir(directory)] = true, true
	}
	return err
}

func createDirectory(fullPath string) error {
	if err := os.Mkdir(fullPath, directoryMode); err != nil {
		return err
	}
	info, err := os.Lstat(fullPath)
	if err != nil {
		return err
	}
	return ensureMode(fullPath, info, directoryMode)
}

// renewDirectory moves the entries of fullPath into a new directory of the same name. A reader such as rsync that has
// entered the old one then fails, instead of reading the mutable files of a second generation there.
func (e *Exporter) renewDirectory(fullPath string) error {
	oldPath := fullPath + renewalSuffix
	if len(filepath.Base(oldPath)) > unix.NAME_MAX || len(oldPath)+1+unix.NAME_MAX >= unix.PathMax {
		oldPath = fmt.Sprintf("%s/%x%s", e.stagingDirectory, sha256.Sum256([]byte(fullPath)), renewalSuffix)
	}
	if _, err := os.Lstat(oldPath); err == nil { // An earlier process was interrupted.
		if err := e.moveEntries(oldPath, fullPath); err != nil {
			return err
		}
	}
	if err := os.Rename(fullPath, oldPath); err != nil {
		return err
	}
	if err := createDirectory(fullPath); err != nil {
		return errors.Join(err, os.Rename(oldPath, fullPath))
	}
	return e.moveEntries(oldPath, fullPath)
}

// moveEntries moves the entries of source into destination, and deletes source. If an entry cannot move, such as a
// mount or a directory of another user, it preserves source instead, and returns errRescanRequired.
func (e *Exporter) moveEntries(source, destination string) error {
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		err := unix.Renameat2(unix.AT_FDCWD, filepath.Join(source, entry.Name()),
			unix.AT_FDCWD, filepath.Join(destination, entry.Name()), unix.RENAME_NOREPLACE)
		if ignoreNotExist(err) != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrExist) &&
			!errors.Is(err, unix.EBUSY) {
			return &fs.PathError{Op: "rename", Path: filepath.Join(source, entry.Name()), Err: err}
		}
	}
	if err := unix.Rmdir(source); !errors.Is(err, unix.ENOTEMPTY) {
		return os.NewSyscallError("rmdir", err)
	}
	return cmp.Or(e.preserveFile(filepath.Dir(source), filepath.Base(source), os.Rename), errRescanRequired)
}

// clearPath frees relativePath. It deletes the peer's files at and below it, and moves the foreign ones.
func (u *treeUpdate) clearPath(relativePath string) error {
	fullPath := filepath.Join(u.directory, relativePath)
	err := u.removeEntries(relativePath)
	if errors.Is(err, fs.ErrPermission) { // A directory of another user can only be renamed within its parent.
		err = os.Rename(fullPath, filepath.Join(filepath.Dir(fullPath), undeletablePrefix+rand.Text()))
		if err == nil {
			return errRescanRequired
		}
	}
	maps.DeleteFunc(u.isDirectoryRenewed, func(directory string, _ bool) bool {
		return strings.HasPrefix(directory+"/", relativePath+"/")
	})
	u.unsyncedPaths[path.Dir(relativePath)] = true
	return err
}

func (u *treeUpdate) removeEntries(relativePath string) error {
	fullPath := filepath.Join(u.directory, relativePath)
	info, err := os.Lstat(fullPath)
	if err != nil {
		return ignoreNotExist(err)
	}
	if durable.IsMountPoint(fullPath) {
		if !u.renewsDirectories {
			return &fs.PathError{Op: "remove", Path: fullPath, Err: unix.EBUSY}
		}
		return u.exporter.renewDirectory(filepath.Dir(fullPath)) // A mount moves only with its parent.
	}
	if !info.IsDir() && !u.mayDeleteFile(relativePath, info) {
		delete(u.files, relativePath)
		return u.exporter.preserveFile(u.directory, relativePath, os.Rename)
	}
	if info.IsDir() {
		if !isWritableDirectory(fullPath) {
			return fs.ErrPermission
		}
		entries, err := os.ReadDir(fullPath)
		for _, entry := range entries {
			err = cmp.Or(err, u.removeEntries(path.Join(relativePath, entry.Name())))
		}
		if err != nil {
			return err
		}
	}
	delete(u.files, relativePath)
	return ignoreNotExist(os.Remove(fullPath))
}

// clearTree replaces target with an empty directory.
func (e *Exporter) clearTree(target *tree) error {
	if err := e.newUpdate(target).removeEntries("."); err != nil {
		return err
	}
	clear(target.files)
	return createDirectory(target.directory)
}

// removeEmptyParents deletes the directories that the removal of relativePath has left empty.
func (u *treeUpdate) removeEmptyParents(relativePath string) {
	directory := path.Dir(relativePath)
	for directory != "." && ignoreNotExist(unix.Rmdir(u.formatPath(directory))) == nil {
		delete(u.isDirectoryRenewed, directory)
		directory = path.Dir(directory)
	}
	u.unsyncedPaths[directory] = true
}
