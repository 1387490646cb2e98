package packagestorm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/testing/testbed"
)

// deltasDirectory holds prepared deltas, in the pool and in an origin's state directory. Their names are the hashes of
// the target and of the base.
const deltasDirectory = "deltas"

// listDeltaNames returns the prepared deltas below directory that rebuild target.
func listDeltaNames(directory string, target packageFile) (names []string) {
	hashPattern := strings.Repeat("?", len(target.SHA256.String()))
	paths, _ := filepath.Glob(filepath.Join(directory, deltasDirectory, target.SHA256.String()+"-"+hashPattern))
	for _, path := range paths {
		names = append(names, filepath.Base(path))
	}
	return names
}

// linkDeltas links the deltas that rebuild targets from one directory to another that lacks them.
func linkDeltas(sourceDirectory, destinationDirectory string, targets []packageFile) (err error) {
	for _, target := range targets {
		for _, name := range listDeltaNames(sourceDirectory, target) {
			destinationPath := filepath.Join(destinationDirectory, deltasDirectory, name)
			if _, statErr := os.Stat(destinationPath); statErr != nil {
				sourcePath := filepath.Join(sourceDirectory, deltasDirectory, name)
				err = errors.Join(err, testbed.LinkFile(sourcePath, destinationPath))
			}
		}
	}
	return err
}

// prepareDeltas gives origin the deltas of generation. The pool keeps those that origin has to build for later runs,
// because the bases that it selects depend on the generations.
func (h *host) prepareDeltas(ctx context.Context, origin *testbed.Node, generation int) error {
	var targets []packageFile
	var paths []string
	for pairIndex := range h.pairs {
		for _, change := range h.listChanges(pairIndex, generation, generation) {
			targets, paths = append(targets, change.New), append(paths, h.joinPath("archive", change.New.Path))
		}
	}
	if err := linkDeltas(h.PoolDirectory, origin.StateDirectory, targets); err != nil || len(targets) == 0 {
		return err
	}
	if _, err := origin.RunCommand(ctx, append([]string{"prepare-deltas"}, paths...)...); err != nil {
		return err
	}
	return linkDeltas(origin.StateDirectory, h.PoolDirectory, targets)
}

// copyUsedDeltas writes to directory the segments of the deltas that a machine may have used for change: the one from
// its old version, and those from the new versions of other packages.
func (h *host) copyUsedDeltas(change packagePair, directory string) (err error) {
	for _, name := range listDeltaNames(h.PoolDirectory, change.New) {
		isBase := func(file packageFile) bool { return strings.HasSuffix(name, file.SHA256.String()) }
		if isBase(change.Old) || slices.ContainsFunc(h.pairs, func(pair packagePair) bool { return isBase(pair.New) }) {
			deltaPath := filepath.Join(h.PoolDirectory, deltasDirectory, name)
			err = errors.Join(err, copySegments(deltaPath, filepath.Join(directory, name)))
		}
	}
	return err
}

func copySegments(deltaPath, outputPrefix string) error {
	content, err := os.ReadFile(deltaPath)
	for segment, extent := range delta.ListSegments(bytes.NewReader(content), int64(len(content))) {
		if extent.Size > 0 {
			outputPath := fmt.Sprint(outputPrefix, "-", segment)
			err = errors.Join(err, os.WriteFile(outputPath, content[extent.Offset:extent.End()], 0o644))
		}
	}
	return err
}
