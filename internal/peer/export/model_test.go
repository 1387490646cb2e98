package export

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/testing/testcheck"
)

// treeReader has entered a directory of the export, as rsync does.
type treeReader struct {
	root      *os.Root
	directory string
	// contents is the generation in which it has entered.
	contents map[string]string
}

func (r treeReader) requireOneGeneration(t *testing.T, mutablePaths []string, isIntact bool) {
	t.Helper()
	for _, mutablePath := range mutablePaths {
		relativePath, isBelow := strings.CutPrefix("./"+mutablePath, r.directory+"/")
		expected, isListed := r.contents[mutablePath]
		if actual, err := r.root.ReadFile(relativePath); isBelow &&
			(err == nil && string(actual) != expected || err != nil && isListed && isIntact) {
			t.Fatalf("%s for a reader in %s: expected %q, actual %q, error %v",
				mutablePath, r.directory, expected, actual, err)
		}
	}
}

func conflictsWithAny(relativePath string, contents map[string]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(contents)), func(other string) bool {
		return strings.HasPrefix(other, relativePath+"/") || strings.HasPrefix(relativePath, other+"/")
	})
}

func TestRandomHistoryExportsEachGenerationAndLosesNoForeignFile(t *testing.T) {
	mutablePaths := []string{
		"trace", "dists/a/Release", "dists/a/main/Packages", "dists/b/Release", "shape", "shape/file",
	}
	paths := append([]string{"pool/a/1.deb", "pool/a/2.deb", "pool/b/1.deb", "dists/a/3.deb", "4.deb"}, mutablePaths...)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			contents := map[string]string{}
			var readers []treeReader
			var foreignContents []string
			for step := range 30 {
				contents = maps.Clone(contents)
				for range 3 {
					changedPath := paths[random.IntN(len(paths))]
					if delete(contents, changedPath); random.IntN(3) > 0 && !conflictsWithAny(changedPath, contents) {
						contents[changedPath] = fmt.Sprint(changedPath, " of step ", step)
					}
				}
				contents["dists/version"] = fmt.Sprint(step)
				f.exportContents(contents)
				for readerIndex, reader := range readers {
					reader.requireOneGeneration(t, mutablePaths, readerIndex >= len(readers)-2)
				}
				for _, directory := range []string{".", "./dists"} {
					root, err := os.OpenRoot(filepath.Join(f.directory, directory))
					testcheck.RequireNoError(t, err)
					defer root.Close()
					readers = append(readers, treeReader{root, directory, contents})
				}
				f.requireCatalogExported(foreignContents)

				switch randomPath := paths[random.IntN(len(paths))]; random.IntN(6) {
				case 0:
					testcheck.RequireNoError(t, f.reopenExporter())
				case 1:
					testcheck.RequireNoError(t, f.archive.Catalog.PruneRetired(t.Context(), 2, f.removeBlob))
					f.exportCatalog()
					f.requireCatalogExported(foreignContents)
				case 2:
					foreignContents = append(foreignContents, fmt.Sprint("foreign ", step))
					f.replaceFile(path.Join(path.Dir(paths[random.IntN(5)]), fmt.Sprint("foreign", step)),
						foreignContents[len(foreignContents)-1])
				case 3:
					if debian.IsImmutablePath(randomPath) {
						_ = os.Remove(filepath.Join(f.directory, randomPath))
					}
				}
			}
			remaining := slices.Concat(slices.Collect(maps.Values(f.readFiles(f.formatPreservedPath()))),
				slices.Collect(maps.Values(f.readFiles(f.directory))),
				slices.Collect(maps.Values(f.readFiles(f.stagingDirectory))))
			for _, content := range foreignContents {
				if !slices.Contains(remaining, content) {
					t.Errorf("the file with %q is lost", content)
				}
			}
		})
	}
}

// requireCatalogExported requires the live files and the retired packages, and no other file but foreignContents.
func (f *fixture) requireCatalogExported(foreignContents []string) {
	f.t.Helper()
	expected, actual := map[string]string{}, f.readFiles(f.directory)
	maps.DeleteFunc(actual, func(_, content string) bool { return slices.Contains(foreignContents, content) })
	for record, err := range f.archive.Catalog.NewestRecords() {
		testcheck.RequireNoError(f.t, err)
		if !record.Retired || debian.IsImmutablePath(record.Path) {
			content, err := os.ReadFile(f.blobs.FormatPath(record.SHA256))
			testcheck.RequireNoError(f.t, err)
			expected[record.Path] = string(content)
		}
	}
	if !maps.Equal(expected, actual) {
		f.t.Fatalf("export of generation %d: expected %v, actual %v", f.archive.Catalog.Generation(), expected, actual)
	}
}
