// Package dirscan lists the files of a directory tree and reads them, detecting
// any change since the listing and any symbolic link that leaves the tree.
package dirscan

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
)

// maxPathCount limits the files and directories of a tree, counting those reached through symbolic links.
const maxPathCount = 20_000_000

// ErrUnsupported reports a path that cannot be published.
var ErrUnsupported = errors.New("unsupported path")

// ExcludeFunc reports whether a scan omits the file or directory at filePath.
type ExcludeFunc func(filePath string, isSymlink bool) bool

// Tree is the listing of a directory.
type Tree struct {
	// Root is absolute and contains no symbolic link.
	Root string
	// Files is sorted by path.
	Files   []File
	exclude ExcludeFunc
}

// Scan lists the regular files under root. A symbolic link appears as the file or
// directory that it resolves to. exclude may be nil.
func Scan(ctx context.Context, root string, exclude ExcludeFunc) (*Tree, error) {
	root, err := ResolveDirectory(root)
	if err != nil {
		return nil, err
	}
	if exclude == nil {
		exclude = func(string, bool) bool { return false }
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	s := &scanner{Tree: Tree{Root: root, exclude: exclude}, group: group}
	group.Go(func() error { return s.scanDirectory(ctx, ".", []string{"."}) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(s.Files, func(left, right File) int { return strings.Compare(left.Path, right.Path) })
	return &s.Tree, nil
}

// ResolveDirectory returns the absolute path of directory, without symbolic links.
func ResolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// Find returns the index in Files of the file at filePath.
func (t *Tree) Find(filePath string) (int, bool) {
	return slices.BinarySearchFunc(t.Files, filePath, func(file File, target string) int { return strings.Compare(file.Path, target) })
}

// CheckUnchanged scans again and returns an error wrapping [ErrChanged] if any file differs.
func (t *Tree) CheckUnchanged(ctx context.Context) error {
	current, err := Scan(ctx, t.Root, t.exclude)
	if err != nil || slices.Equal(t.Files, current.Files) {
		return err
	}
	for _, file := range current.Files {
		if fileIndex, found := t.Find(file.Path); !found || t.Files[fileIndex] != file {
			return fmt.Errorf("%s: %w: it was created or modified", file.Path, ErrChanged)
		}
	}
	removedIndex := slices.IndexFunc(t.Files, func(file File) bool {
		_, found := current.Find(file.Path)
		return !found
	})
	return fmt.Errorf("%s: %w: it was removed", t.Files[removedIndex].Path, ErrChanged)
}

type scanner struct {
	group     *errgroup.Group
	pathCount atomic.Int64
	// mutex guards Files.
	mutex sync.Mutex
	Tree
}

// scanDirectory adds the files under directoryPath. ancestors holds the resolved
// paths of the directories from the root to this one.
func (s *scanner) scanDirectory(ctx context.Context, directoryPath string, ancestors []string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	resolvedDirectory := ancestors[len(ancestors)-1]
	directory, err := os.OpenFile(filepath.Join(s.Root, resolvedDirectory), os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	if s.pathCount.Add(int64(len(names))) > maxPathCount {
		return fmt.Errorf("%s: %w: the tree has more than %d paths", directoryPath, ErrUnsupported, maxPathCount)
	}
	for _, name := range names {
		file := File{Path: path.Join(directoryPath, name)}
		if file.resolvedPath = file.Path; resolvedDirectory != directoryPath {
			file.resolvedPath = path.Join(resolvedDirectory, name)
		}
		var status unix.Stat_t
		if err := unix.Fstatat(int(directory.Fd()), name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return wrapAccessError(file.Path, err)
		}
		if err := s.addPath(ctx, file, &status, ancestors); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) addPath(ctx context.Context, file File, status *unix.Stat_t, ancestors []string) (err error) {
	isSymlink := status.Mode&unix.S_IFMT == unix.S_IFLNK
	if s.exclude(file.Path, isSymlink) {
		return nil
	}
	if err := index.ValidatePath(file.Path); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	if isSymlink {
		if file.resolvedPath, err = s.resolveSymlink(file.resolvedPath, status); err != nil {
			return fmt.Errorf("%s: %w: %w", file.Path, ErrUnsupported, err)
		}
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		file.fingerprint = newFingerprint(status)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.Files = append(s.Files, file)
		return nil
	case unix.S_IFDIR:
		if slices.Contains(ancestors, file.resolvedPath) {
			return fmt.Errorf("%s: %w: the symlink forms a cycle through directory %q", file.Path, ErrUnsupported, file.resolvedPath)
		}
		directoryPath, chain := file.Path, append(slices.Clip(ancestors), file.resolvedPath)
		if scan := func() error { return s.scanDirectory(ctx, directoryPath, chain) }; !s.group.TryGo(scan) {
			return scan()
		}
		return nil
	}
	return fmt.Errorf("%s: %w: it is not a regular file or a directory", file.Path, ErrUnsupported)
}

// resolveSymlink returns the target of linkPath, relative to the root, and stores the target's status.
func (s *scanner) resolveSymlink(linkPath string, status *unix.Stat_t) (string, error) {
	target, err := filepath.EvalSymlinks(filepath.Join(s.Root, linkPath))
	if err != nil {
		return "", fmt.Errorf("the symlink does not resolve: %w", err)
	}
	resolvedPath, err := filepath.Rel(s.Root, target)
	if err != nil || !filepath.IsLocal(resolvedPath) {
		return "", fmt.Errorf("the symlink leaves the tree: its target %s is outside %s", target, s.Root)
	}
	for parent := resolvedPath; parent != "."; parent = path.Dir(parent) {
		if s.exclude(parent, false) {
			return "", fmt.Errorf("the symlink's target is in %s, which is not published", parent)
		}
	}
	return resolvedPath, unix.Lstat(target, status)
}
