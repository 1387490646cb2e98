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

// A compressed index may expand to maxCompressionRatio times its size, or to minExpansionLimit bytes.
// The ratio of Debian's Packages.xz is 6.
const (
	maxCompressionRatio = 200
	minExpansionLimit   = 32 << 20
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
	source := r.selectSource(current)
	if source.Path == "" && r.IsPartial {
		return nil
	}
	// A damaged compressed form is reported as such before it is decompressed.
	slices.SortFunc(current.forms, func(left, right debian.File) int { return strings.Compare(right.Path, left.Path) })
	var uncompressed *File
	for _, form := range current.forms {
		listed := form
		listed.Path = path.Join(current.suite.directory, form.Path)
		file, err := r.checkForm(ctx, current, listed, source)
		if err != nil {
			return err
		}
		if file == nil {
			continue
		}
		form.SHA256 = file.SHA256
		if err := r.addListedPaths(*file, current.suite, form); err != nil {
			return err
		}
		if listed.Path == current.path {
			uncompressed = file
		}
	}
	if r.Keyring != "" {
		if err := r.checkCompressedForms(ctx, current); err != nil {
			return err
		}
	}
	if uncompressed != nil && IsUsedUncompressed(current.path) {
		r.OnIndex(current.path, uncompressed.Blob)
	}
	if !IsPoolIndex(current.path) {
		return nil
	}
	if uncompressed == nil {
		return fmt.Errorf("%s: %w: apt ignores the index, because %s lists only its compressed forms",
			current.path, ErrInconsistent, current.suite.releasePath)
	}
	if r.Keyring != "" && path.Base(current.path) == "Packages" {
		err := r.readDecompressed(ctx, source, func(content io.Reader) error {
			return debian.CheckPackagesSyntax(io.LimitReader(content, uncompressed.Size))
		})
		if err != nil {
			return err
		}
	}
	return r.readPoolIndex(ctx, source, uncompressed)
}

// checkForm checks listed, a form of current whose path is relative to the
// archive. source is the result of selectSource. A nil result omits the form.
func (r *reader) checkForm(
	ctx context.Context, current *aptIndex, listed debian.File, source dirscan.File,
) (file *File, err error) {
	fileIndex, isOnDisk := r.tree.Find(listed.Path)
	switch {
	case isOnDisk || source.Path == "":
		file, err = r.checkListedFile(listed, current.suite.releasePath)
	case listed.Path != current.path:
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.missingForms = append(r.missingForms, listed.Path)
	case IsUsedUncompressed(current.path):
		file, err = r.decompressIndex(ctx, source, listed, current.suite.releasePath)
	}
	if file == nil || err != nil {
		return nil, err
	}
	if isOnDisk {
		source = r.tree.Files[fileIndex]
	}
	return file, r.checkOtherHashes(ctx, source, listed)
}

// IsUsedUncompressed is false for the indexes that apt only requests in compressed form.
func IsUsedUncompressed(indexPath string) bool {
	name := path.Base(indexPath)
	return !strings.HasPrefix(name, "Contents-") && path.Ext(name) != ".tar" && !strings.Contains(indexPath, ".diff/")
}

// selectSource returns the listed form on disk that is fastest to read, or the zero value if there is none.
func (r *reader) selectSource(current *aptIndex) dirscan.File {
	for _, extension := range append([]string{""}, debian.CompressionExtensions...) {
		isListed := slices.ContainsFunc(current.forms, func(form debian.File) bool {
			return path.Join(current.suite.directory, form.Path) == current.path+extension
		})
		if fileIndex, found := r.tree.Find(current.path + extension); found && isListed {
			return r.tree.Files[fileIndex]
		}
	}
	return dirscan.File{}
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
func (r *reader) decompressIndex(
	ctx context.Context, source dirscan.File, listed debian.File, releasePath string,
) (*File, error) {
	if sizeLimit := max(minExpansionLimit, maxCompressionRatio*source.Size()); listed.Size > sizeLimit {
		return nil, fmt.Errorf("%s: %s lists an uncompressed size of %d bytes, above the limit of %d",
			source.Path, releasePath, listed.Size, sizeLimit)
	}
	file := &File{Path: listed.Path, ModTime: source.ModTime()}
	if blob, found := r.Contents.Lookup(listed.SHA256); found && blob.Size == listed.Size {
		file.Blob = blob
		return file, nil
	}
	err := r.readDecompressed(ctx, source, func(content io.Reader) (err error) {
		file.Blob, err = r.Contents.Import(content, listed.Size)
		if err != nil {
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
	decompress := debian.Decompress
	if r.Keyring != "" {
		decompress = debian.DecompressAsApt
	}
	return r.tree.ReadFile(ctx, source, func(compressed io.Reader) error {
		content, err := decompress(source.Path, compressed)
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
