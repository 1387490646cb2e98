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

// storeFunc stores the object name, which the caller protects. The last of paths is its archive path. An error
// that satisfies [isOmissible] omits the file.
type storeFunc func(ctx context.Context, name objectName, size int64, paths ...string) error

// releaseCopy copies the selected files of one release.
type releaseCopy struct {
	*Follower
	suite       *suite
	release     *signedRelease
	storeObject storeFunc

	// filesMutex guards the following fields.
	filesMutex sync.Mutex
	files      fileSet
	// poolFiles maps the paths that the package indexes list to their description.
	poolFiles map[string]debian.File
	// failures maps the path of each omitted file that the source may deliver later to the cause.
	failures map[string]error
	// defects describes the entries that are unusable, whatever the source delivers.
	defects []string
	// unusableForms stay stored, so that a further attempt does not download them again.
	unusableForms fileSet
	// hasAbsentForms is set if the source lacks an optional index, or a form of an index of which it has another.
	hasAbsentForms bool
}

func isOmissible(err error) bool {
	_, isFailure := errors.AsType[transferError](err)
	return isFailure || isDenial(err)
}

// downloadRelease stores every selected file of release that the upstream delivers.
func (f *Follower) downloadRelease(ctx context.Context, s *suite, release *signedRelease) (*candidate, error) {
	c := f.newReleaseCopy(s, release, func(ctx context.Context, name objectName, size int64, paths ...string) error {
		err := f.downloadObject(ctx, s, name, size, paths...)
		if failure, isFailure := errors.AsType[transferError](err); isFailure {
			if f.checkUpstreamAnswers(ctx, s, release) != nil {
				return fmt.Errorf("%s: %w", paths[len(paths)-1], failure.error) // An outage ends the attempt.
			}
		}
		return err
	})
	if err := c.copyIndexes(ctx); err != nil {
		return nil, err
	}
	if err := c.omitOversizedFiles(); err != nil {
		return nil, err
	}
	f.setPendingFiles(s, c.files, len(c.failures) == 0)
	f.setPendingFiles(s, c.unusableForms, false)
	missingFiles, missingBytes := c.listMissingFiles()
	if len(missingFiles) > 0 {
		defer s.remainingBytes.Store(0)
		if err := c.reserveSpace(missingBytes); err != nil {
			return nil, err
		}
		f.config.Logger.Info("downloading from the upstream", "suite", s.name, "file_count", len(missingFiles),
			"size", humanize.Bytes(uint64(missingBytes)))
	}
	if err := c.copyPoolFiles(ctx, missingFiles, func(size int64) { s.remainingBytes.Add(-size) }); err != nil {
		return nil, err
	}
	return c.buildCandidate(), nil
}

func (f *Follower) newReleaseCopy(s *suite, release *signedRelease, storeObject storeFunc) *releaseCopy {
	return &releaseCopy{
		Follower: f, suite: s, release: release, storeObject: storeObject, files: fileSet{},
		poolFiles: map[string]debian.File{}, failures: map[string]error{}, unusableForms: fileSet{},
	}
}

func computeObjectName(content []byte) objectName {
	return objectName(index.Hash(sha256.Sum256(content)).String())
}

// copyIndexes stores the release file and the selected indexes, and lists their packages.
func (c *releaseCopy) copyIndexes(ctx context.Context) error {
	indexes, err := c.config.Selection.selectIndexes(c.release)
	if err != nil {
		return err
	}
	for filePath, content := range c.release.contents {
		name := computeObjectName(content)
		c.files[filePath] = name
		c.protectObject(c.suite, name)
		if !c.objects.hasObject(name) {
			if err := c.objects.writeObject(name, bytes.NewReader(content), int64(len(content))); err != nil {
				return err
			}
		}
	}
	return parallel.ForEachLimited(ctx, maxDownloadCount, indexes, c.copyIndex)
}

// copyIndex stores each compressed form that the source has, or else the uncompressed one. As for apt, one usable
// form suffices.
func (c *releaseCopy) copyIndex(ctx context.Context, _ int, selected *aptIndex) error {
	var failure, defect error
	var hasForm bool
	for _, form := range selected.forms {
		if form.Path == selected.path && hasForm {
			break
		}
		name, err := formatObjectName(form)
		if err != nil {
			return err
		}
		c.protectObject(c.suite, name)
		// A by-hash path stays right while the upstream synchronizes.
		paths := []string{form.Path}
		if c.release.HasByHashPaths {
			paths = append(c.release.ListByHashPaths(form), form.Path)
		}
		if err := c.storeObject(ctx, name, form.Size, paths...); isOmissible(err) {
			if failure == nil || errors.Is(failure, mirror.ErrNotFound) {
				failure = err
			}
			continue
		} else if err != nil {
			return err
		}
		// The publish reads the first form, and no other.
		if err = c.objects.checkSize(name, form.Size); err == nil && !hasForm {
			err = c.readIndex(selected, form.Path, name)
		}
		if err != nil {
			if defect = fmt.Errorf("%s: %w", form.Path, err); c.objects.removeIfCorrupt(name) {
				return defect
			}
			c.filesMutex.Lock()
			c.unusableForms[form.Path] = name
			c.filesMutex.Unlock()
			continue
		}
		hasForm = true
		c.filesMutex.Lock()
		c.files[form.Path] = name
		c.filesMutex.Unlock()
	}
	c.filesMutex.Lock()
	defer c.filesMutex.Unlock()
	switch isAbsent := errors.Is(failure, mirror.ErrNotFound); {
	case hasForm:
		c.hasAbsentForms = c.hasAbsentForms || failure != nil
	case defect != nil && (failure == nil || isAbsent):
		c.defects = append(c.defects, defect.Error())
	case selected.isRequired || !isAbsent:
		c.failures[selected.path] = failure
	default:
		c.hasAbsentForms = true
	}
	return nil
}

// readIndex checks that the object name, the form of selected at formPath, expands to the listed index. It then adds
// the files that a package index lists.
func (c *releaseCopy) readIndex(selected *aptIndex, formPath string, name objectName) error {
	uncompressed, isPoolIndex := selected.forms[len(selected.forms)-1], archive.IsPoolIndex(selected.path)
	if uncompressed.Path != selected.path && isPoolIndex {
		return errors.New("apt ignores the index, because the release lists only its compressed forms")
	} else if uncompressed.Path != selected.path || !archive.IsUsedUncompressed(selected.path) {
		return nil
	}
	expectedName, err := formatObjectName(uncompressed)
	if err != nil {
		return err
	}
	compressed, err := os.Open(c.objects.formatPath(name))
	if err != nil {
		return err
	}
	defer compressed.Close()
	content, err := debian.DecompressAsApt(formPath, compressed)
	if err != nil {
		return err
	}
	defer content.Close()
	var listedFiles []debian.File
	var defects []string
	err = expectedName.readVerified(io.LimitReader(content, uncompressed.Size+1), func(content io.Reader) error {
		if !isPoolIndex {
			return nil
		}
		addDefect := func(defect error) { defects = append(defects, defect.Error()) }
		return archive.ReadPoolFiles(content, formPath, addDefect, func(listed debian.File, _ string) error {
			listedFiles = append(listedFiles, listed)
			return nil
		})
	})
	if err != nil {
		return err
	}
	c.filesMutex.Lock()
	defer c.filesMutex.Unlock()
	c.defects = append(c.defects, defects...)
	for _, listed := range listedFiles {
		if err := c.addPoolFile(listed); err != nil {
			c.defects = append(c.defects, err.Error())
		}
	}
	return nil
}

// addPoolFile returns the reason for which it omits listed. The caller holds filesMutex.
func (c *releaseCopy) addPoolFile(listed debian.File) error {
	name, err := formatObjectName(listed)
	if err := errors.Join(err, index.ValidatePath(listed.Path)); err != nil {
		return err
	}
	if strings.HasPrefix(listed.Path+"/", index.MetadataDirectory+"/") {
		return fmt.Errorf("%s: the path is reserved", listed.Path)
	}
	previous, isListed := c.poolFiles[listed.Path]
	if !isListed {
		c.files[listed.Path], c.poolFiles[listed.Path] = name, listed
	} else if previousName, _ := formatObjectName(previous); previous.Size != listed.Size ||
		previousName != name && len(previousName) == len(name) {
		delete(c.files, listed.Path)
		return fmt.Errorf("%s: the indexes list different contents for the path", listed.Path)
	}
	return nil
}

func (c *releaseCopy) listMissingFiles() (missingFiles []debian.File, missingBytes int64) {
	for _, filePath := range slices.Sorted(maps.Keys(c.poolFiles)) {
		if name, isUsable := c.files[filePath]; isUsable && !c.objects.hasObject(name) {
			file := c.poolFiles[filePath]
			missingFiles, missingBytes = append(missingFiles, file), missingBytes+file.Size
		}
	}
	return missingFiles, missingBytes
}

// copyPoolFiles continues after a file that the source lacks, so that the next attempt needs only those.
func (c *releaseCopy) copyPoolFiles(ctx context.Context, missingFiles []debian.File, onFileEnd func(size int64)) error {
	err := parallel.ForEachLimited(ctx, maxDownloadCount, missingFiles,
		func(ctx context.Context, _ int, file debian.File) error {
			defer onFileEnd(file.Size)
			name, _ := formatObjectName(file)
			err := c.storeObject(ctx, name, file.Size, file.Path)
			if !isOmissible(err) {
				return err
			}
			c.filesMutex.Lock()
			defer c.filesMutex.Unlock()
			delete(c.files, file.Path)
			c.failures[file.Path] = err
			return nil
		})
	if err != nil {
		return err
	}
	return c.omitWrongSizes()
}

// omitWrongSizes omits each entry whose object has the listed hash and another size.
func (c *releaseCopy) omitWrongSizes() error {
	for filePath, file := range c.poolFiles {
		name, isUsable := c.files[filePath]
		if !isUsable {
			continue
		}
		if err := c.objects.checkSize(name, file.Size); err != nil {
			err = fmt.Errorf("%s: %w", filePath, err)
			if c.objects.removeIfCorrupt(name) || !c.objects.hasObject(name) {
				return err
			}
			delete(c.files, filePath)
			c.defects = append(c.defects, err.Error())
		}
	}
	return nil
}

// omitOversizedFiles omits each entry that is larger than the file system, so that it does not block the others.
func (c *releaseCopy) omitOversizedFiles() error {
	space, err := durable.ReadSpace(string(c.objects))
	if err != nil {
		return err
	}
	for filePath, file := range c.poolFiles {
		if space.TotalBytes > 0 && file.Size > space.TotalBytes {
			delete(c.files, filePath)
			delete(c.poolFiles, filePath)
			c.defects = append(c.defects, fmt.Sprintf("%s: the listed size %d exceeds the file system's %d bytes",
				filePath, file.Size, space.TotalBytes))
		}
	}
	return nil
}

// reserveSpace requires room for missingBytes and for the origin's copy of the new files, beside the room that the
// other suites still need. It sets the suite's remainingBytes and unpublishedBytes.
func (c *releaseCopy) reserveSpace(missingBytes int64) error {
	var unpublishedBytes, otherBytes int64
	for filePath, file := range c.poolFiles {
		if _, isPublished := c.config.Origin.LookupFile(filePath); !isPublished {
			unpublishedBytes += file.Size
		}
	}
	unpublishedBytes = max(unpublishedBytes, missingBytes)
	c.spaceMutex.Lock()
	defer c.spaceMutex.Unlock()
	c.suite.unpublishedBytes.Store(0)
	for _, other := range c.suites {
		otherBytes += other.remainingBytes.Load() + other.unpublishedBytes.Load()
	}
	space, err := durable.ReadSpace(string(c.objects))
	if err != nil {
		return err
	}
	freeBytes, requiredBytes := max(0, space.FreeBytes-otherBytes), missingBytes+unpublishedBytes
	if freeBytes < requiredBytes {
		return fmt.Errorf("the release needs %s in %s, but %s are free; select fewer architectures or components",
			humanize.Bytes(uint64(requiredBytes)), path.Dir(c.config.Directory), humanize.Bytes(uint64(freeBytes)))
	}
	c.suite.remainingBytes.Store(missingBytes)
	c.suite.unpublishedBytes.Store(unpublishedBytes)
	return nil
}
