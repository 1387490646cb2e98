package upstream

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/transfer/mirror"
)

// maxDownloadCount limits the concurrent requests for one suite.
const maxDownloadCount = 4

// releaseDownload copies the selected files of one release.
type releaseDownload struct {
	*Follower
	suite   *suite
	release *signedRelease

	// filesMutex guards the next two fields.
	filesMutex sync.Mutex
	files      fileSet
	// poolFiles maps the paths that the package indexes list to their description.
	poolFiles map[string]debian.File
}

// downloadRelease stores every selected file of release that is not yet stored, and returns the paths of all.
func (f *Follower) downloadRelease(ctx context.Context, s *suite, release *signedRelease) (fileSet, error) {
	indexes, err := f.config.Selection.selectIndexes(release)
	if err != nil {
		return nil, err
	}
	d := &releaseDownload{
		Follower: f, suite: s, release: release, files: fileSet{}, poolFiles: map[string]debian.File{},
	}
	for filePath, content := range release.contents {
		name := computeObjectName(content)
		d.files[filePath] = name
		f.protectFiles(s, fileSet{filePath: name})
		if !f.objects.hasObject(name) {
			if err := f.objects.writeObject(name, bytes.NewReader(content), int64(len(content))); err != nil {
				return nil, err
			}
		}
	}
	if err := parallel.ForEachLimited(ctx, maxDownloadCount, indexes, d.downloadIndex); err != nil {
		return nil, err
	}
	f.retentionMutex.Lock()
	s.pendingFiles = maps.Clone(d.files)
	f.retentionMutex.Unlock()
	return d.files, d.downloadPool(ctx)
}

func computeObjectName(content []byte) objectName {
	return objectName(index.Hash(sha256.Sum256(content)).String())
}

// downloadIndex stores each compressed form that the upstream has, or else the uncompressed one.
func (d *releaseDownload) downloadIndex(ctx context.Context, _ int, selected *aptIndex) error {
	var source debian.File
	var absenceErr error
	for _, form := range selected.forms {
		if form.Path == selected.path && source.Path != "" {
			break
		}
		name, err := formatObjectName(form)
		if err != nil {
			return err
		}
		d.protectFiles(d.suite, fileSet{form.Path: name})
		// A by-hash path stays right while the upstream synchronizes.
		paths := []string{form.Path}
		if d.release.HasByHashPaths {
			paths = append(d.release.ListByHashPaths(form), form.Path)
		}
		if err := d.downloadObject(ctx, name, form.Size, paths...); errors.Is(err, mirror.ErrNotFound) {
			absenceErr = err
			continue
		} else if err != nil {
			return err
		}
		source = form
		d.filesMutex.Lock()
		d.files[form.Path] = name
		d.filesMutex.Unlock()
	}
	switch {
	case source.Path == "" && selected.isRequired:
		return absenceErr
	case source.Path == "" || !archive.IsPoolIndex(selected.path):
		return nil
	}
	if err := d.readPoolIndex(source, selected.forms[len(selected.forms)-1]); err != nil {
		name, _ := formatObjectName(source)
		d.objects.removeIfCorrupt(name)
		return fmt.Errorf("%s: %w", source.Path, err)
	}
	return nil
}

// readPoolIndex adds the files that source lists. It decompresses at most the size of uncompressed.
func (d *releaseDownload) readPoolIndex(source, uncompressed debian.File) error {
	if uncompressed.Path != debian.TrimCompression(source.Path) {
		return errors.New("apt ignores the index, because the release lists only its compressed forms")
	}
	sourceName, _ := formatObjectName(source)
	compressed, err := os.Open(d.objects.formatPath(sourceName))
	if err != nil {
		return err
	}
	defer compressed.Close()
	content, err := debian.DecompressAsApt(source.Path, compressed)
	if err != nil {
		return err
	}
	defer content.Close()
	return archive.ReadPoolFiles(io.LimitReader(content, uncompressed.Size), source.Path,
		func(listed debian.File, _ string) error {
			name, err := formatObjectName(listed)
			if err != nil {
				return err
			}
			if strings.HasPrefix(listed.Path+"/", index.MetadataDirectory+"/") {
				return fmt.Errorf("%s: %w: the path is reserved", listed.Path, debian.ErrMalformed)
			}
			d.filesMutex.Lock()
			defer d.filesMutex.Unlock()
			d.files[listed.Path], d.poolFiles[listed.Path] = name, listed
			return nil
		})
}

// downloadPool continues after a file that the upstream lacks, so that the next attempt needs only those.
func (d *releaseDownload) downloadPool(ctx context.Context) error {
	var missingFiles []debian.File
	var missingBytes int64
	for _, filePath := range slices.Sorted(maps.Keys(d.poolFiles)) {
		if file := d.poolFiles[filePath]; !d.objects.hasObject(d.files[filePath]) {
			missingFiles, missingBytes = append(missingFiles, file), missingBytes+file.Size
		}
	}
	if len(missingFiles) == 0 {
		return nil
	}
	if err := d.checkFreeSpace(missingBytes); err != nil {
		return err
	}
	d.config.Logger.Info("downloading from the upstream", "suite", d.suite.name, "file_count", len(missingFiles),
		"size", humanize.Bytes(uint64(missingBytes)))
	d.suite.remainingBytes.Store(missingBytes)
	defer d.suite.remainingBytes.Store(0)
	failures := make([]error, len(missingFiles))
	err := parallel.ForEachLimited(ctx, maxDownloadCount, missingFiles,
		func(ctx context.Context, fileIndex int, file debian.File) error {
			defer d.suite.remainingBytes.Add(-file.Size)
			err := d.downloadObject(ctx, d.files[file.Path], file.Size, file.Path)
			if errors.Is(err, mirror.ErrNotFound) || errors.Is(err, errWrongContent) {
				failures[fileIndex] = err
				return nil
			}
			return err
		})
	failures = slices.DeleteFunc(failures, func(failure error) bool { return failure == nil })
	if err == nil && len(failures) > 0 {
		return fmt.Errorf("the upstream lacks %d of the release's files, and may be synchronizing: %w",
			len(failures), failures[0])
	}
	return err
}

// checkFreeSpace requires room for the download and for the origin's copy of it.
func (d *releaseDownload) checkFreeSpace(downloadBytes int64) error {
	space, err := durable.ReadSpace(string(d.objects))
	if err != nil {
		return err
	}
	freeBytes, requiredBytes := uint64(space.FreeBytes), 2*uint64(downloadBytes)
	if freeBytes < requiredBytes {
		return fmt.Errorf("the release needs %s in %s, but %s are free; select fewer architectures or components",
			humanize.Bytes(requiredBytes), path.Dir(d.config.Directory), humanize.Bytes(freeBytes))
	}
	return nil
}

// downloadObject stores the object from the first of paths that has it, unless it is stored. The caller protects it.
func (f *Follower) downloadObject(ctx context.Context, name objectName, size int64, paths ...string) error {
	downloadPath := func(filePath string) error {
		body, err := f.downloader.OpenFile(ctx, filePath, !debian.IsImmutablePath(filePath))
		if err != nil {
			return err
		}
		defer body.Close()
		err = f.objects.writeObject(name, body, size)
		if errors.Is(err, errWrongContent) {
			return errWrongContent // The local path is irrelevant.
		}
		return err
	}
	// Suites may share a file.
	_, err, _ := f.downloads.Do(string(name), func() (_ any, err error) {
		if f.objects.hasObject(name) {
			return nil, nil
		}
		for _, filePath := range paths {
			if err = downloadPath(filePath); err == nil {
				f.downloadedBytes.Add(size)
				return nil, nil
			} else if !errors.Is(err, mirror.ErrNotFound) && !errors.Is(err, errWrongContent) {
				break
			}
		}
		return nil, fmt.Errorf("%s: %w", paths[len(paths)-1], err)
	})
	return err
}
