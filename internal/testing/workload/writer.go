package workload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"
)

// retainedByHashCount is the number of by-hash files kept: those of three generations.
const retainedByHashCount = 6

// Writer maintains a directory as one generation of an archive. Like reprepro,
// it deletes replaced packages at once. It never modifies a file in place, so
// hard links are valid copies. It is not safe for concurrent use.
type Writer struct {
	archive   *Archive
	directory string
	// files and stanzas describe the directory's packages, by package index.
	files       []File
	stanzas     []string
	byHashPaths []string
	// plainHashes is the content of Plain-Hashes, or nil.
	plainHashes []byte
}

// NewWriter returns a writer of archive to directory, which it creates when needed.
func NewWriter(archive *Archive, directory string) *Writer {
	packageCount := len(archive.Packages)
	return &Writer{
		archive: archive, directory: directory, files: make([]File, packageCount),
		stanzas: make([]string, packageCount),
	}
}

// WriteGeneration writes the packages that differ between the directory and
// generation, then the indexes, and InRelease last.
func (w *Writer) WriteGeneration(generation int) error {
	if generation < 1 || generation > w.archive.GenerationCount() {
		return fmt.Errorf("generation %d is outside the range 1 to %d", generation, w.archive.GenerationCount())
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for packageIndex := range w.files {
		if file := w.archive.FileAt(packageIndex, generation); file != w.files[packageIndex] {
			group.Go(func() error { return w.replacePackage(file) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return w.writeIndexes(generation)
}

func (w *Writer) replacePackage(file File) error {
	md5Hasher, sha256Hasher := md5.New(), sha256.New()
	content := io.TeeReader(w.archive.OpenContent(file), io.MultiWriter(md5Hasher, sha256Hasher))
	storedSize := file.Size
	if w.archive.Config.Content == SparseContent {
		storedSize = sparsePrefixSize
	}
	if err := w.replaceFile(w.archive.FormatPath(file), io.LimitReader(content, storedSize), file.Size); err != nil {
		return err
	}
	must(io.Copy(io.Discard, content)) // Hash the hole of a sparse file.
	previousFile := w.files[file.PackageIndex]
	w.files[file.PackageIndex] = file
	w.stanzas[file.PackageIndex] = w.archive.formatStanza(file, md5Hasher.Sum(nil), sha256Hasher.Sum(nil))
	if previousFile == (File{}) {
		return nil
	}
	return os.RemoveAll(filepath.Join(w.directory, w.archive.FormatPath(previousFile)))
}

func (w *Writer) writeIndexes(generation int) error {
	packages := []byte(strings.Join(w.stanzas, ""))
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	must(compressor.Write(packages))
	must(0, compressor.Close())
	release := Release{
		Generation: generation, Packages: describeIndex(packages),
		CompressedPackages: describeIndex(compressed.Bytes()),
	}
	var otherChecksums string
	if w.plainHashes != nil {
		const listPath = indexDirectory + "/Plain-Hashes"
		list := describeIndex(w.plainHashes)
		otherChecksums = fmt.Sprintf(" %x %d %s\n", list.SHA256, list.Size, listPath)
		for _, path := range []string{list.FormatByHashPath(), suiteDirectory + "/" + listPath} {
			if err := w.replaceFile(path, bytes.NewReader(w.plainHashes), list.Size); err != nil {
				return err
			}
		}
	}
	plainRelease, inRelease := w.archive.signRelease(release, otherChecksums)
	for _, file := range []struct {
		path    string
		content []byte
	}{
		{release.Packages.FormatByHashPath(), packages},
		{release.CompressedPackages.FormatByHashPath(), compressed.Bytes()},
		{PackagesPath, packages},
		{PackagesPath + ".gz", compressed.Bytes()},
		{suiteDirectory + "/Release", plainRelease},
		{InReleasePath, inRelease},
	} {
		if err := w.replaceFile(file.path, bytes.NewReader(file.content), int64(len(file.content))); err != nil {
			return err
		}
	}
	// A mirror answers apt's conditional request by this time, and two generations can share a second of real time.
	modTime := archiveEpoch.Add(time.Duration(generation) * time.Minute)
	if err := os.Chtimes(filepath.Join(w.directory, InReleasePath), modTime, modTime); err != nil {
		return err
	}
	w.byHashPaths = append(w.byHashPaths, release.Packages.FormatByHashPath(),
		release.CompressedPackages.FormatByHashPath())
	for ; len(w.byHashPaths) > retainedByHashCount; w.byHashPaths = w.byHashPaths[1:] {
		if slices.Contains(w.byHashPaths[1:], w.byHashPaths[0]) {
			continue
		}
		if err := os.RemoveAll(filepath.Join(w.directory, w.byHashPaths[0])); err != nil {
			return err
		}
	}
	return nil
}

// replaceFile atomically, but not durably, sets relativePath to content extended with zeros to size.
func (w *Writer) replaceFile(relativePath string, content io.Reader, size int64) error {
	path := filepath.Join(w.directory, relativePath)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	if err := errors.Join(err, file.Truncate(size), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
