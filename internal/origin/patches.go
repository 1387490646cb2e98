package origin

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/index"
	"pkgswarm/internal/patch"
)

// maxPatchChainLength is one week at four publishes a day. Every index delta
// that changes an entry repeats the description of its whole chain.
const maxPatchChainLength = 28

// patchWorkerCount is the number of cores that compress one index.
const patchWorkerCount = 8

// buildPatches returns the patches of the uncompressed index at indexPath, whose
// content is now target: the most recent changes, oldest first, and then a
// compressed full copy. The changes are no larger in total than that copy.
func (i *importer) buildPatches(indexPath string, target index.Blob) ([]index.Patch, error) {
	previous, _, err := i.origin.catalog.Lookup(indexPath)
	if err != nil {
		return nil, err
	}
	if previous.SHA256 == target.SHA256 {
		return previous.Patches, i.restoreFullCopy(previous.Patches, target)
	}
	if i.isDryRun || target.Size == 0 || i.withdrawn[target.SHA256] {
		return nil, nil
	}
	var fullCopy index.Patch
	var chain []index.Patch
	var group errgroup.Group
	group.Go(func() (err error) {
		fullCopy, err = i.encodePatch(index.Hash{}, newEmptyBase(), target)
		return err
	})
	if base, found := i.origin.store.AcquireHash(previous.SHA256); found {
		// A damaged base costs peers the full copy. It does not block the publish.
		if latest, err := i.encodePatch(previous.SHA256, base.NewReader(), target); err == nil {
			chain = append(slices.DeleteFunc(previous.Patches, isFullCopy), latest)
		} else {
			i.origin.Logger.Warn("patch omitted", "path", indexPath, "error", err)
		}
		base.Release()
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("compress %s: %w", indexPath, err)
	}
	return append(trimPatchChain(chain, fullCopy), fullCopy), nil
}

// restoreFullCopy encodes a lost full copy again, because mirrors may have target in no other form.
func (i *importer) restoreFullCopy(patches []index.Patch, target index.Blob) error {
	copyIndex := slices.IndexFunc(patches, isFullCopy)
	if i.isDryRun || copyIndex < 0 || i.withdrawn[target.SHA256] || i.origin.store.IsComplete(patches[copyIndex].SHA256) {
		return nil
	}
	_, err := i.encodePatch(index.Hash{}, newEmptyBase(), target)
	return err
}

func newEmptyBase() *io.SectionReader { return io.NewSectionReader(strings.NewReader(""), 0, 0) }

func isFullCopy(candidate index.Patch) bool { return candidate.Base == index.Hash{} }

// trimPatchChain returns the longest suffix of chain that is within the limits and
// visits no content twice, as it would after a rollback.
func trimPatchChain(chain []index.Patch, fullCopy index.Patch) []index.Patch {
	visited := map[index.Hash]bool{fullCopy.Target: true}
	var totalSize int64
	for patchIndex, candidate := range slices.Backward(chain) {
		totalSize += candidate.Size
		if totalSize > fullCopy.Size || len(chain)-patchIndex > maxPatchChainLength || visited[candidate.Base] {
			return chain[patchIndex+1:]
		}
		visited[candidate.Base] = true
	}
	return chain
}

// encodePatch imports the patch that turns base into target.
func (i *importer) encodePatch(baseHash index.Hash, base *io.SectionReader, target index.Blob) (index.Patch, error) {
	result := index.Patch{Base: baseHash, Target: target.SHA256, TargetSize: target.Size}
	startTime := time.Now()
	targetFile, err := i.origin.store.Acquire(target)
	if err != nil {
		return result, err
	}
	defer targetFile.Release()
	err = i.origin.bufferOnDisk(
		func(buffer io.Writer) error {
			return patch.Encode(buffer, base, targetFile.NewReader(), patchWorkerCount)
		},
		func(content *io.SectionReader) (err error) {
			result.Blob, err = i.Import(content, content.Size())
			return err
		})
	i.origin.Logger.Debug("patch encoded", "base_size", base.Size(), "target_size", target.Size, "patch_size", result.Size, "duration", time.Since(startTime))
	result.Key = index.DeriveUnnumberedKey(result.SHA256)
	return result, err
}
