// Package workload generates seeded test workloads: a Debian archive with its
// generations, the machines that upgrade from it, and the bandwidth bound of
// their upgrades. Everything is a pure function of the configuration, so
// separate processes derive identical traces and bytes. Only [Writer] does I/O.
package workload

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// CommonPackage is the index of a base package whose size is [ArchiveConfig.CommonPackageSize].
const CommonPackage = 0

const (
	minFileSize     = 1000
	maxBaseFileSize = 8_000_000
)

// ArchiveConfig describes an archive.
type ArchiveConfig struct {
	Seed         uint64
	PackageCount int
	// TotalSize is the approximate sum of the file sizes of one generation.
	TotalSize   int64
	MaxFileSize int64
	// BasePackageCount is the number of packages, from index 0, that every machine has.
	BasePackageCount  int
	CommonPackageSize int64
	// PopularityExponent is the power of the rank by which the share of machines with a package falls.
	PopularityExponent float64
	Content            ContentKind
}

// NewArchiveConfig returns the reference archive's proportions at the given
// scale. The reference archive itself has 5,000 packages and 2 GB.
func NewArchiveConfig(seed uint64, packageCount int, totalSize int64) ArchiveConfig {
	return ArchiveConfig{
		Seed:               seed,
		PackageCount:       packageCount,
		TotalSize:          totalSize,
		MaxFileSize:        max(totalSize*32/1000, 4*totalSize/int64(max(packageCount, 1))),
		BasePackageCount:   min(300, max(1, packageCount/5)),
		CommonPackageSize:  min(4_000_000, max(minFileSize, totalSize/50)),
		PopularityExponent: 1.5,
	}
}

// setMaxFileSize also changes TotalSize, so that the other packages keep about their sizes.
func (c *ArchiveConfig) setMaxFileSize(size int64) {
	c.TotalSize += 2 * (size - c.MaxFileSize)
	c.MaxFileSize = size
}

// Package is one binary package. Its size is the same in every generation, except with [CompressedContent].
type Package struct {
	Name            string
	Architecture    string
	UpstreamVersion string
	Size            int64
	// generations lists, in ascending order, the generations that published a version.
	generations []int32
}

// File identifies one version of a package.
type File struct {
	PackageIndex int
	// Generation is the generation that published this version.
	Generation int
	Size       int64
}

// Archive is a set of packages and their history. Generations start at 1. It is
// safe for concurrent use once the last generation has been added.
type Archive struct {
	Config   ArchiveConfig
	Packages []Package

	generationCount int
	// changeCounts[i] is the number of packages that generation i+2 replaced.
	changeCounts         []int
	installProbabilities []float64
	// compressedPackages maps a File without its Size to a func() compressedPackage.
	compressedPackages sync.Map
	signingKey         func() (*openpgp.Entity, *packet.Config)
}

// NewArchive returns an archive with one generation. config.PackageCount must be positive.
func NewArchive(config ArchiveConfig) *Archive {
	archive := &Archive{Config: config, generationCount: 1, installProbabilities: computeInstallProbabilities(config)}
	archive.signingKey = sync.OnceValues(archive.deriveSigningKey)
	random := NewRandom(config.Seed, "packages")
	for packageIndex, size := range generateSizes(config) {
		architecture := Architecture
		if random.IntN(2) == 0 {
			architecture = "all"
		}
		archive.Packages = append(archive.Packages, Package{
			Name:            generatePackageName(random, packageIndex),
			Architecture:    architecture,
			UpstreamVersion: generateUpstreamVersion(random),
			Size:            config.Content.roundSize(size),
			generations:     []int32{1},
		})
	}
	return archive
}

// GenerationCount returns the number of the latest generation.
func (a *Archive) GenerationCount() int { return a.generationCount }

// AddGeneration replaces a random changedFraction of the packages, rounded up,
// and those at extraPackageIndexes. It returns the new generation's number.
func (a *Archive) AddGeneration(changedFraction float64, extraPackageIndexes ...int) int {
	a.generationCount++
	changedCount := int(math.Ceil(min(changedFraction, 1) * float64(len(a.Packages))))
	changed := NewRandom(a.Config.Seed, "generation", a.generationCount).Perm(len(a.Packages))[:changedCount]
	changed = append(changed, extraPackageIndexes...)
	slices.Sort(changed)
	changed = slices.Compact(changed)
	a.changeCounts = append(a.changeCounts, len(changed))
	for _, packageIndex := range changed {
		history := &a.Packages[packageIndex].generations
		*history = append(*history, int32(a.generationCount))
	}
	return a.generationCount
}

// CountChanges returns the number of versions published after fromGeneration, which is positive, up to toGeneration.
func (a *Archive) CountChanges(fromGeneration, toGeneration int) (changeCount int) {
	for generation := fromGeneration + 1; generation <= toGeneration; generation++ {
		changeCount += a.changeCounts[generation-2]
	}
	return changeCount
}

// FileAt returns the version of the package at packageIndex that is live in generation.
func (a *Archive) FileAt(packageIndex, generation int) File {
	history := a.Packages[packageIndex].generations
	position, _ := slices.BinarySearch(history, int32(generation+1))
	file := File{PackageIndex: packageIndex, Generation: int(history[position-1]), Size: a.Packages[packageIndex].Size}
	if a.Config.Content == CompressedContent {
		file.Size = int64(len(a.buildCompressed(packageIndex, file.Generation).content))
	}
	return file
}

// ListPackageIndexes returns the index of every package.
func (a *Archive) ListPackageIndexes() []int {
	packageIndexes := make([]int, len(a.Packages))
	for packageIndex := range packageIndexes {
		packageIndexes[packageIndex] = packageIndex
	}
	return packageIndexes
}

// ListChangedFiles returns the files that an upgrade of packageIndexes from
// fromGeneration to toGeneration downloads, in apt's order: by package name.
// A fromGeneration of 0 is a fresh install.
func (a *Archive) ListChangedFiles(packageIndexes []int, fromGeneration, toGeneration int) []File {
	var files []File
	for _, packageIndex := range packageIndexes {
		if file := a.FileAt(packageIndex, toGeneration); file.Generation > fromGeneration {
			files = append(files, file)
		}
	}
	slices.SortFunc(files, func(first, second File) int {
		return cmp.Compare(a.Packages[first.PackageIndex].Name, a.Packages[second.PackageIndex].Name)
	})
	return files
}

// FormatVersion returns the Debian version of file.
func (a *Archive) FormatVersion(file File) string {
	return fmt.Sprintf("%s-%d", a.Packages[file.PackageIndex].UpstreamVersion, file.Generation)
}

// FormatPath returns the path of file relative to the archive's root.
func (a *Archive) FormatPath(file File) string {
	pkg := &a.Packages[file.PackageIndex]
	return fmt.Sprintf("pool/%s/%c/%s/%s_%s_%s.deb",
		Component, pkg.Name[0], pkg.Name, pkg.Name, a.FormatVersion(file), pkg.Architecture)
}

// SumSizes returns the total size of files.
func SumSizes(files []File) int64 {
	var totalSize int64
	for _, file := range files {
		totalSize += file.Size
	}
	return totalSize
}

// NewRandom returns a generator that depends only on seed, label and indexes.
func NewRandom(seed uint64, label string, indexes ...int) *rand.Rand {
	key := deriveKey(seed, label, indexes...)
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])))
}

func deriveKey(seed uint64, label string, indexes ...int) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendln(nil, seed, label, indexes))
}

// debianSizeQuantiles describes the file sizes of Debian 12 main, amd64. The
// 99.9th percentile is fitted so that the top 1% holds about 58% of the bytes.
var debianSizeQuantiles = []struct{ fraction, size float64 }{
	{0, 900}, {0.10, 7.8e3}, {0.50, 59e3}, {0.75, 296e3}, {0.90, 1.45e6}, {0.99, 22e6}, {0.999, 80e6}, {1, 1.54e9},
}

// interpolateSize returns the Debian file size at a fraction in (0, 1].
func interpolateSize(fraction float64) float64 {
	upperIndex := sort.Search(len(debianSizeQuantiles), func(i int) bool {
		return debianSizeQuantiles[i].fraction >= fraction
	})
	lower, upper := debianSizeQuantiles[upperIndex-1], debianSizeQuantiles[upperIndex]
	return lower.size * math.Pow(upper.size/lower.size, (fraction-lower.fraction)/(upper.fraction-lower.fraction))
}

// generateSizes returns Debian's size distribution, scaled so that the capped
// sizes add up to config.TotalSize, in random order with small base packages.
func generateSizes(config ArchiveConfig) []int64 {
	unscaledSizes := make([]float64, config.PackageCount-1)
	for i := range unscaledSizes {
		unscaledSizes[i] = interpolateSize((float64(i) + 0.5) / float64(len(unscaledSizes)))
	}
	sizes := make([]int64, len(unscaledSizes))
	applyScale := func(millionths int) (totalSize int64) {
		for i, size := range unscaledSizes {
			sizes[i] = max(minFileSize, min(config.MaxFileSize, int64(size*float64(millionths)/1e6)))
			totalSize += sizes[i]
		}
		return totalSize
	}
	applyScale(sort.Search(math.MaxInt32, func(millionths int) bool {
		return applyScale(millionths)+config.CommonPackageSize >= config.TotalSize
	}))

	random := NewRandom(config.Seed, "sizes")
	smallCount, _ := slices.BinarySearch(sizes, maxBaseFileSize+1)
	shuffleSlice(random, sizes[:smallCount])
	shuffleSlice(random, sizes[min(max(config.BasePackageCount-1, 0), len(sizes)):])
	return slices.Insert(sizes, CommonPackage, config.CommonPackageSize)
}

func shuffleSlice[T any](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}
