// Package packagestorm measures a publish storm of real Debian packages, which real apt downloads on every machine.
// It runs in network namespaces or on separate machines, with any version's binary. docs/internals/deltas.md
// describes the method.
package packagestorm

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/cli/plainhashes"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/testing/deltabench"
	"pkgswarm/internal/testing/testbed"
)

const manifestName = "manifest.json"

// epochPattern matches the epoch that apt, unlike an archive, puts in a file name.
var epochPattern = regexp.MustCompile(`_[0-9]+%3a`)

// linkMutex serializes the links to the pool, because the two pairs of a chain share a file.
var linkMutex sync.Mutex

// packageFile is one version of a package in the pool.
type packageFile struct {
	debian.BinaryPackage
	// Path is relative to the pool directory, and is also the path in the archive.
	Path   string
	Size   int64
	SHA256 index.Hash
	// Plain is zero if the package has no plain form.
	Plain plainlist.Form
}

// packagePair is a package before and after an upgrade.
type packagePair struct {
	Source   string
	Profiles []string
	Old, New packageFile
	// Earlier is the upgrade that leads to Old, or nil.
	Earlier *packagePair `json:"-"`
}

// selectPairs returns the pairs of class that a desktop or a server has.
func selectPairs(pairsDirectory, class string) ([]deltabench.Pair, error) {
	pairs, err := deltabench.ReadPairs(pairsDirectory)
	return slices.DeleteFunc(pairs, func(pair deltabench.Pair) bool {
		isInstalled := slices.Contains(pair.Profiles, "desktop") || slices.Contains(pair.Profiles, "server")
		return pair.Class != class || !isInstalled
	}), err
}

// PreparePool links the pairs of class from pairsDirectory into poolDirectory, and builds their deltas. The calling
// program must serve the delta worker's command.
func PreparePool(ctx context.Context, pairsDirectory, class, poolDirectory string, threadCount int) error {
	downloaded, err := selectPairs(pairsDirectory, class)
	if err != nil {
		return err
	}
	var basePaths sync.Map
	builder, err := deltabuild.NewBuilder(deltabuild.Config{
		Directory: filepath.Join(poolDirectory, "deltas"), ThreadCount: threadCount,
		FormatPath: func(baseHash index.Hash) string {
			path, _ := basePaths.Load(baseHash)
			return filepath.Join(poolDirectory, path.(string))
		},
	})
	if err != nil {
		return err
	}
	pairs := make([]packagePair, len(downloaded))
	var group errgroup.Group
	group.SetLimit(threadCount)
	for pairIndex, source := range downloaded {
		group.Go(func() error {
			oldFile, oldErr := linkPackage(pairsDirectory, source.Old, poolDirectory)
			newFile, newErr := linkPackage(pairsDirectory, source.New, poolDirectory)
			target, openErr := os.Open(filepath.Join(poolDirectory, newFile.Path))
			if err := errors.Join(oldErr, newErr, openErr); err != nil {
				return err
			}
			defer target.Close()
			pairs[pairIndex] = packagePair{
				Source: source.New.Source, Profiles: source.Profiles, Old: oldFile, New: newFile,
			}
			basePaths.Store(oldFile.SHA256, oldFile.Path)
			var pair deltabuild.Pair
			pair.Base.SHA256, pair.Target.SHA256, pair.Target.Size = oldFile.SHA256, newFile.SHA256, newFile.Size
			_, err := builder.Build(ctx, pair, target)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	encoded, err := json.Marshal(pairs)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(poolDirectory, manifestName), encoded, 0o644)
}

func linkPackage(pairsDirectory string, source deltabench.Package, poolDirectory string) (packageFile, error) {
	file, err := os.Open(filepath.Join(pairsDirectory, source.Path))
	if err != nil {
		return packageFile{}, err
	}
	defer file.Close()
	path := filepath.Join("pool", source.Source, filepath.Base(source.Path))
	control, controlErr := debian.ReadBinaryPackage(file)
	blob, _, hashErr := index.HashBlob(file, source.Size)
	path = epochPattern.ReplaceAllString(path, "_")
	linkMutex.Lock()
	linkErr := testbed.LinkFile(file.Name(), filepath.Join(poolDirectory, path))
	linkMutex.Unlock()
	plain, plainErr := plainhashes.HashPlainForm(io.NewSectionReader(file, 0, source.Size))
	return packageFile{control, path, source.Size, blob.SHA256, plain},
		errors.Join(controlErr, hashErr, linkErr, plainErr)
}

func readPool(poolDirectory string) (pairs []packagePair, err error) {
	encoded, err := os.ReadFile(filepath.Join(poolDirectory, manifestName))
	if err == nil {
		err = json.Unmarshal(encoded, &pairs)
	}
	return linkChains(pairs), err
}
