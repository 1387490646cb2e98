// Package dirscan lists the files of a directory tree and reads them, detecting
// any change since the listing and any symbolic link that leaves the tree.
package dirscan

import (
	"cmp"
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
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
)

const (
	// maxPathCount limits the files and directories of a tree, counting those reached through symbolic links.
	maxPathCount = 20_000_000
	// maxAliasCount limits the paths that lead to one directory through symbolic links.
	maxAliasCount = 256
	// maxAliasedSize limits the memory for all paths below such links. Each takes its length and pathOverhead.
	maxAliasedSize = 256 << 20
	pathOverhead   = 64
)

// ErrUnsupported reports a path that cannot be published.
var ErrUnsupported = errors.New("unsupported path")

// ExcludeFunc reports whether a scan omits the file or directory at filePath.
type ExcludeFunc func(filePath string, isSymlink bool) bool

// Tree is the listing of a directory.
type Tree struct {
	// Root is absolute and contains no symbolic link.
	Root string
	// Files is sorted by path.
	Files    []File
	exclude  ExcludeFunc
	listings *ListingCache
}

// Scan lists the regular files under root. A symbolic link appears as the file or
// directory that it resolves to. exclude may be nil.
func Scan(ctx context.Context, root string, exclude ExcludeFunc) (*Tree, error) {
	return ScanWithCache(ctx, root, exclude, nil)
}

// ScanWithCache is [Scan]. It and [Tree.CheckUnchanged] use and update listings, which may be nil.
func ScanWithCache(ctx context.Context, root string, exclude ExcludeFunc, listings *ListingCache) (*Tree, error) {
	root, err := ResolveDirectory(root)
	if err != nil {
		return nil, err
	}
	if exclude == nil {
		exclude = func(string, bool) bool { return false }
	}
	tree := &Tree{Root: root, exclude: exclude, listings: listings}
	var mutex sync.Mutex
	// Chunks avoid the copies of a growing slice.
	var chunks [][]File
	err = tree.visitFiles(ctx, func(files []File) error {
		mutex.Lock()
		defer mutex.Unlock()
		chunks = append(chunks, files)
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(chunks, func(left, right []File) int { return comparePaths(left[0], right[0]) })
	tree.Files = slices.Concat(chunks...)
	slices.SortFunc(tree.Files, comparePaths)
	return tree, nil
}

func comparePaths(left, right File) int { return strings.Compare(left.Path, right.Path) }

// visitFiles calls visit concurrently with nonempty, nearly sorted groups of files.
func (t *Tree) visitFiles(ctx context.Context, visit func([]File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	s := &scanner{Tree: t, group: group, visit: visit, table: t.listings.beginScan(), aliasCounts: map[string]int{}}
	group.Go(func() error { return s.scanDirectory(ctx, ".", []string{"."}, nil) })
	err := group.Wait()
	t.listings.endScan(s.table, err == nil)
	return err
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
	return slices.BinarySearchFunc(
		t.Files,
		filePath,
		func(file File, target string) int { return strings.Compare(file.Path, target) },
	)
}

// CheckUnchanged scans again and returns an error wrapping [ErrChanged] if any file differs.
func (t *Tree) CheckUnchanged(ctx context.Context) error {
	isPresent := make([]bool, len(t.Files))
	err := t.visitFiles(ctx, func(files []File) error {
		fileIndex := -1
		for _, file := range files {
			fileIndex++
			found := fileIndex < len(t.Files) && t.Files[fileIndex].Path == file.Path
			if !found {
				fileIndex, found = t.Find(file.Path)
			}
			if !found || t.Files[fileIndex] != file {
				return fmt.Errorf("%s: %w: it was created or modified", file.Path, ErrChanged)
			}
			isPresent[fileIndex] = true
		}
		return nil
	})
	if removedIndex := slices.Index(isPresent, false); err == nil && removedIndex >= 0 {
		return fmt.Errorf("%s: %w: it was removed", t.Files[removedIndex].Path, ErrChanged)
	}
	return err
}

type scanner struct {
	*Tree
	group     *errgroup.Group
	visit     func([]File) error
	table     *listingTable
	pathCount atomic.Int64
	// mutex guards aliasCounts, whose keys are resolved directories, and aliasedSize.
	mutex       sync.Mutex
	aliasCounts map[string]int
	aliasedSize int
}

// countPaths applies the limits on paths and symbolic links to a directory with the entries names.
func (s *scanner) countPaths(directoryPath, resolvedDirectory string, names []string) error {
	if s.pathCount.Add(int64(len(names))) > maxPathCount {
		return fmt.Errorf("%s: %w: the tree has more than %d paths", directoryPath, ErrUnsupported, maxPathCount)
	}
	if directoryPath == resolvedDirectory {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.aliasCounts[resolvedDirectory]++
	for _, name := range names {
		s.aliasedSize += len(directoryPath) + len(name) + pathOverhead
	}
	if s.aliasCounts[resolvedDirectory] > maxAliasCount {
		return fmt.Errorf("%s: %w: symlinks give the directory more than %d paths",
			resolvedDirectory, ErrUnsupported, maxAliasCount)
	}
	if s.aliasedSize > maxAliasedSize {
		return fmt.Errorf("%s: %w: the paths below symlinks need more than %d bytes",
			directoryPath, ErrUnsupported, maxAliasedSize)
	}
	return nil
}

// listedDirectory is a directory whose names are known.
type listedDirectory struct {
	path string
	// ancestors holds the resolved paths of the directories from the root to this one.
	ancestors []string
	names     []string
	// descriptor is that of the directory, or of an ancestor from which prefix leads to it.
	descriptor    int
	prefix        string
	isUncacheable bool
	// overlayDevice is zero unless the directory lies in an overlay.
	overlayDevice uint64
}

// scanDirectory visits the files under directoryPath. key is nil for the root.
func (s *scanner) scanDirectory(
	ctx context.Context, directoryPath string, ancestors []string, key *directoryKey,
) error {
	listingTime := time.Now()
	directory, err := os.OpenFile(filepath.Join(s.Root, ancestors[len(ancestors)-1]),
		os.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return err
	}
	slices.Sort(names)
	files, fileSystem := make([]File, 0, len(names)), readFileSystem(directory)
	fileSystemType := uint32(fileSystem.Type)
	isUncacheable := isMemoryFileSystem(fileSystemType) || isImage(directory, fileSystem)
	listed := listedDirectory{
		path: directoryPath, ancestors: ancestors, names: names, descriptor: int(directory.Fd()),
		isUncacheable: isUncacheable,
	}
	if fileSystemType == unix.OVERLAYFS_SUPER_MAGIC {
		listed.overlayDevice = readDevice(directory)
	}
	hasOnlyFiles, err := s.addPaths(ctx, &files, listed)
	if err != nil || len(files) == 0 {
		return err
	}
	var status unix.Stat_t
	// The path may have led to another directory when key was read.
	if hasOnlyFiles && !isUncacheable && key != nil && s.listings != nil &&
		unix.Fstat(int(directory.Fd()), &status) == nil && newDirectoryKey(&status) == *key {
		s.table.addNames(*key, slices.Clone(names), listingTime, fileSystemType)
	}
	return s.visit(files)
}

// addPaths calls addPath for each name of directory, and reports whether all are regular files.
func (s *scanner) addPaths(ctx context.Context, files *[]File, directory listedDirectory) (hasOnlyFiles bool, _ error) {
	resolvedDirectory := directory.ancestors[len(directory.ancestors)-1]
	if err := cmp.Or(ctx.Err(), s.countPaths(directory.path, resolvedDirectory, directory.names)); err != nil {
		return false, err
	}
	hasOnlyFiles = true
	for _, name := range directory.names {
		file := File{Path: joinName(directory.path, name), IsUncacheable: directory.isUncacheable}
		file.resolvedPath = file.Path
		if resolvedDirectory != directory.path {
			file.resolvedPath = joinName(resolvedDirectory, name)
		}
		var status unix.Stat_t
		relativePath := directory.prefix + name
		if err := unix.Fstatat(directory.descriptor, relativePath, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
			return false, wrapAccessError(file.Path, err)
		}
		archiveaccess.RecordProgress(ctx)
		hasOnlyFiles = hasOnlyFiles && status.Mode&unix.S_IFMT == unix.S_IFREG
		if err := s.addPath(ctx, files, file, &status, directory, relativePath); err != nil {
			return false, err
		}
	}
	return hasOnlyFiles, nil
}

func joinName(directoryPath, name string) string {
	if directoryPath == "." {
		return name
	}
	return directoryPath + "/" + name
}

// addPath appends a regular file to files, and scans a directory. relativePath leads to file from the descriptor of
// parent.
func (s *scanner) addPath(
	ctx context.Context, files *[]File, file File, status *unix.Stat_t, parent listedDirectory, relativePath string,
) error {
	isSymlink := status.Mode&unix.S_IFMT == unix.S_IFLNK
	if s.exclude(file.Path, isSymlink) {
		return nil
	}
	if err := index.ValidatePath(file.Path); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	if isSymlink {
		resolvedPath, err := s.resolveSymlink(file.resolvedPath, status)
		if err != nil {
			return fmt.Errorf("%s: %w: %w", file.Path, ErrUnsupported, err)
		}
		file.resolvedPath = resolvedPath
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		file.fingerprint = newFingerprint(status)
		if parent.overlayDevice != 0 && mayBeInImageLayer(status, parent.overlayDevice) {
			file.IsUncacheable = true
		}
		*files = append(*files, file)
		return nil
	case unix.S_IFDIR:
		if slices.Contains(parent.ancestors, file.resolvedPath) {
			return fmt.Errorf("%s: %w: the symlink forms a cycle through directory %q",
				file.Path, ErrUnsupported, file.resolvedPath)
		}
		ancestors := append(slices.Clip(parent.ancestors), file.resolvedPath)
		if names, isCached := s.table.lookupNames(newDirectoryKey(status)); isCached && !isSymlink {
			_, err := s.addPaths(ctx, files, listedDirectory{
				path: file.Path, ancestors: ancestors, names: names, descriptor: parent.descriptor,
				prefix: relativePath + "/",
			})
			return err
		}
		return s.startScan(ctx, file.Path, ancestors, newDirectoryKey(status))
	}
	return fmt.Errorf("%s: %w: it is not a regular file or a directory", file.Path, ErrUnsupported)
}

// startScan calls scanDirectory, on another goroutine if one is available.
func (s *scanner) startScan(ctx context.Context, directoryPath string, ancestors []string, key directoryKey) error {
	if scan := func() error { return s.scanDirectory(ctx, directoryPath, ancestors, &key) }; !s.group.TryGo(scan) {
		return scan()
	}
	return nil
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
