package archive

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/origin/dirscan"
)

// aptIndex is one index of a suite with all its listed compressions.
type aptIndex struct {
	suite suite
	// path is the archive path of the uncompressed form.
	path string
	// forms have paths relative to the suite's directory.
	forms []debian.File
}

// checkSuites checks every file that a Release file lists.
func (r *reader) checkSuites(ctx context.Context, suites []suite) error {
	var indexes []*aptIndex
	for _, s := range suites {
		indexesByPath := map[string]*aptIndex{}
		for _, listed := range s.Files {
			indexPath := path.Join(s.directory, debian.TrimCompression(listed.Path))
			if indexesByPath[indexPath] == nil {
				indexesByPath[indexPath] = &aptIndex{suite: s, path: indexPath}
				indexes = append(indexes, indexesByPath[indexPath])
			}
			indexesByPath[indexPath].forms = append(indexesByPath[indexPath].forms, listed)
		}
	}
	return parallel.ForEach(ctx, indexes, r.checkIndex)
}

func (r *reader) checkIndex(ctx context.Context, current *aptIndex) error {
	source, hasSource := r.selectSource(current)
	// A damaged compressed form is reported as such before it is decompressed.
	slices.SortFunc(current.forms, func(left, right debian.File) int { return strings.Compare(right.Path, left.Path) })
	var uncompressed *File
	for _, form := range current.forms {
		listed := form
		listed.Path = path.Join(current.suite.directory, form.Path)
		var file *File
		var err error
		switch {
		case listed.Path != current.path || !hasSource || source.Path == current.path:
			file, err = r.checkListedFile(listed, current.suite.releasePath)
		case isUsedUncompressed(current.path):
			file, err = r.decompressIndex(ctx, source, listed, current.suite.releasePath)
		default:
			continue
		}
		if err == nil {
			err = r.addListedPaths(*file, current.suite, form)
		}
		if err != nil {
			return err
		}
		if listed.Path == current.path {
			uncompressed = file
		}
	}
	if uncompressed != nil && isUsedUncompressed(current.path) {
		r.OnIndex(current.path, uncompressed.Blob)
	}
	if !isPoolIndex(current.path) {
		return nil
	}
	if !hasSource {
		return fmt.Errorf("%s: %w: no form is uncompressed or has one of the extensions %v", current.path, ErrInconsistent, debian.CompressionExtensions)
	}
	return r.readPoolIndex(ctx, source, uncompressed)
}

// isUsedUncompressed is false for the indexes that apt only requests in compressed form.
func isUsedUncompressed(indexPath string) bool {
	name := path.Base(indexPath)
	return !strings.HasPrefix(name, "Contents-") && path.Ext(name) != ".tar" && !strings.Contains(indexPath, ".diff/")
}

// selectSource returns the listed form on disk that is fastest to read.
func (r *reader) selectSource(current *aptIndex) (dirscan.File, bool) {
	for _, extension := range append([]string{""}, debian.CompressionExtensions...) {
		isListed := slices.ContainsFunc(current.forms, func(form debian.File) bool {
			return path.Join(current.suite.directory, form.Path) == current.path+extension
		})
		if fileIndex, found := r.tree.Find(current.path + extension); found && isListed {
			return r.tree.Files[fileIndex], true
		}
	}
	return dirscan.File{}, false
}

func (r *reader) checkListedFile(listed debian.File, releasePath string) (*File, error) {
	fileIndex, err := r.findListed(listed, releasePath)
	if err != nil {
		return nil, err
	}
	file := &File{Path: listed.Path, Blob: r.files[fileIndex].Blob, ModTime: r.files[fileIndex].ModTime}
	return file, checkHash(file, listed.SHA256, releasePath)
}

// decompressIndex imports the uncompressed index listed, which is on disk only as source.
func (r *reader) decompressIndex(ctx context.Context, source dirscan.File, listed debian.File, releasePath string) (*File, error) {
	file := &File{Path: listed.Path, ModTime: source.ModTime()}
	var found bool
	if file.Blob, found = r.Contents.Lookup(listed.SHA256); found && file.Size == listed.Size {
		return file, nil
	}
	err := r.readDecompressed(ctx, source, func(content io.Reader) (err error) {
		if file.Blob, err = r.Contents.Import(content, listed.Size); err != nil {
			return fmt.Errorf("decompress to the %d bytes that %s lists: %w", listed.Size, releasePath, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return file, checkHash(file, listed.SHA256, releasePath)
}

func (r *reader) readDecompressed(ctx context.Context, source dirscan.File, use func(io.Reader) error) error {
	return r.tree.ReadFile(ctx, source, func(compressed io.Reader) error {
		content, err := debian.Decompress(source.Path, compressed)
		if err != nil {
			return err
		}
		defer content.Close()
		return use(content)
	})
}

// addListedPaths publishes file under its own path and its by-hash paths.
func (r *reader) addListedPaths(file File, s suite, form debian.File) error {
	section := debian.FindIndexSection(file.Path)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, relativePath := range append(s.ListByHashPaths(form), form.Path) {
		aliasPath := path.Join(s.directory, relativePath)
		alias := r.impliedFiles[aliasPath]
		if fileIndex, found := r.tree.Find(aliasPath); found {
			alias = &r.files[fileIndex]
		} else if alias == nil {
			alias = &File{Path: aliasPath, Blob: file.Blob, ModTime: file.ModTime}
			r.impliedFiles[aliasPath] = alias
		}
		if err := checkHash(alias, file.SHA256, s.releasePath); err != nil {
			return err
		}
		alias.markListed(section)
	}
	return nil
}
