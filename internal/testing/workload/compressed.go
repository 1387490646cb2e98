package workload

import (
	"slices"
	"sync"

	"pkgswarm/internal/delta/deltatest"
)

// typicalCompressionRatio converts a package's size to that of its files.
const typicalCompressionRatio = 3

// compressedPackage is one version of a package with [CompressedContent].
type compressedPackage struct {
	deltatest.Package
	content []byte
}

// buildCompressed returns the version that generation published. It is built once, and stays in memory.
func (a *Archive) buildCompressed(packageIndex, generation int) compressedPackage {
	file, pkg := File{PackageIndex: packageIndex, Generation: generation}, &a.Packages[packageIndex]
	build, _ := a.compressedPackages.LoadOrStore(file, sync.OnceValue(func() compressedPackage {
		seed := NewRandom(a.Config.Seed, "compressed", packageIndex, generation).Uint64()
		var files deltatest.Package
		if versionIndex := slices.Index(pkg.generations, int32(generation)); versionIndex > 0 {
			files = a.buildCompressed(packageIndex, int(pkg.generations[versionIndex-1])).Package
		} else {
			files = deltatest.NewPackage(pkg.Name, seed, int(typicalCompressionRatio*pkg.Size))
		}
		files = files.Upgrade(a.FormatVersion(file), seed)
		files.Control = a.FormatControl(file)
		return compressedPackage{files, files.Build()}
	}))
	return build.(func() compressedPackage)()
}

// InstallFiles unpacks files, which have [CompressedContent], below rootDirectory. It does not change dpkg's status.
func (a *Archive) InstallFiles(rootDirectory string, files []File) error {
	for _, file := range files {
		if err := a.buildCompressed(file.PackageIndex, file.Generation).Install(rootDirectory); err != nil {
			return err
		}
	}
	return nil
}

// WriteIndexes writes the signed indexes of generation to directory. stanzas describe packages from another source
// than archive, which supplies only the signing key. plainHashes is the content of Plain-Hashes, or nil.
func WriteIndexes(archive *Archive, directory string, generation int, stanzas []string, plainHashes []byte) error {
	writer := &Writer{archive: archive, directory: directory, stanzas: stanzas, plainHashes: plainHashes}
	return writer.writeIndexes(generation)
}
