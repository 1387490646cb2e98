package aptmethod

import (
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/aptprotocol"
)

const (
	// maxCompressionRatio is the free space for each downloaded byte above which the method reads no list.
	maxCompressionRatio = 1000
	// indexSpaceMargin is the free space in bytes that an uncompressed index must leave for apt's other lists.
	indexSpaceMargin = 256 << 20
)

// reserveIndexSpace reports whether there is room for the uncompressed form of d, which has size bytes, and for
// apt's copy. After a failure of the mirror it requires no margin for other lists.
func (m *method) reserveIndexSpace(d *download, size int64) bool {
	requiredSpace := 2 * size
	if d.state != statePeerAfterMirror {
		// apt may not have copied the earlier indexes yet.
		requiredSpace += m.uncompressedSize.Load() + indexSpaceMargin
	}
	if !hasFreeSpace(filepath.Dir(d.outputPath()), requiredSpace) {
		return false
	}
	m.uncompressedSize.Add(size)
	return true
}

// hasFreeSpace reports whether the file system of directory has byteCount bytes free, or reports no size.
func hasFreeSpace(directory string, byteCount int64) bool {
	space, _ := durable.ReadSpace(directory)
	return space.TotalBytes == 0 || space.FreeBytes >= byteCount
}

// requestedPackage is one of apt's requests. After a redirect or a failure, another one has the same OutputPath.
type requestedPackage struct {
	URI, OutputPath string
	// PlainSize is zero unless the method accepts the plain form.
	Size, PlainSize int64
}

// sumPackageSizes returns the sum of getSize over packages, counting each output path once.
func sumPackageSizes(packages []requestedPackage, getSize func(requestedPackage) int64) (totalSize int64) {
	sizes := map[string]int64{}
	for _, requested := range packages {
		sizes[requested.OutputPath] = max(sizes[requested.OutputPath], getSize(requested))
	}
	for _, size := range sizes {
		totalSize += size
	}
	return totalSize
}

// installation records the packages that apt has requested, from any repository. It is safe for concurrent use.
type installation struct {
	readInstalledSizes func() aptprotocol.InstalledSizes
	listCached         func() []requestedPackage
	siblingServer      sync.Once
	input              *aptInput
	// hasSilentSibling is set once the packages of a sibling are unknown after siblingTimeout.
	hasSilentSibling atomic.Bool

	mutex    sync.Mutex
	packages []requestedPackage
}

func newInstallation(configuration aptconfig.Configuration) *installation {
	return &installation{
		readInstalledSizes: sync.OnceValue(func() aptprotocol.InstalledSizes {
			return aptprotocol.ReadInstalledSizes(configuration.ListsDirectory())
		}),
		listCached: sync.OnceValue(func() []requestedPackage { return listCachedPackages(configuration) }),
	}
}

// recordRequest must see each of apt's requests, because the siblings also wait for a method without packages.
// It reports whether d is the first package and comes from a mirror list, so that apt withholds the other requests.
func (i *installation) recordRequest(d *download) (needsRequeue bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if size := d.packageSize(); size > 0 {
		i.packages = append(i.packages, requestedPackage{d.uri(), d.outputPath(), size, d.Plain.Size})
		if len(i.packages) == 1 && d.usesMirrorList() && d.marker == "" {
			return true
		}
	}
	i.siblingServer.Do(func() { go i.serveSiblings() })
	return false
}

func (i *installation) listPackages() []requestedPackage {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.packages
}

// waitForBatch returns the number of packages once that is knownCount, or is constant for requestBatchInterval.
func (i *installation) waitForBatch(knownCount int) int {
	for knownCount != len(i.listPackages()) {
		knownCount = len(i.listPackages())
		time.Sleep(requestBatchInterval)
	}
	return knownCount
}

// hasPlainSpace reports whether apt's cache has room for the plain form of every package that may get one, besides
// requiredSpace for the installation. apt's own check counts only the published sizes.
func (i *installation) hasPlainSpace(d *download, requiredSpace int64) bool {
	// The peer's copy is usually on the same file system. It also leaves room for the packages of other hosts.
	const copyCount = 2
	getPlainSize := func(requested requestedPackage) int64 { return requested.PlainSize }
	plainSize := sumPackageSizes(i.listPackages(), getPlainSize)
	return hasFreeSpace(filepath.Dir(d.outputPath()), requiredSpace+copyCount*plainSize)
}

// estimateSpace returns the value of [Request.RequiredSpace]. It includes the packages of apt's other methods,
// and the unpacked size of those in its cache. If a method does not report its packages, only ample space suffices.
func (i *installation) estimateSpace(stateDirectory string) int64 {
	getDownloadSize := func(requested requestedPackage) int64 { return requested.Size }
	downloadSize := sumPackageSizes(i.listPackages(), getDownloadSize)
	space, err := durable.ReadSpace(stateDirectory)
	cachedSize := sumPackageSizes(i.listCached(), getDownloadSize)
	if err == nil && space.FreeBytes >= maxCompressionRatio*(downloadSize+cachedSize) {
		return aptprotocol.EstimateInstallationSpace(downloadSize, 0)
	}
	installedSizes := i.readInstalledSizes()
	i.input.waitUntilIdle()
	var siblingPackages []requestedPackage
	isComplete := false
	if !i.hasSilentSibling.Load() {
		siblingPackages, isComplete = waitForSiblings()
	}
	if !isComplete {
		i.hasSilentSibling.Store(true)
		return maxCompressionRatio * (downloadSize + cachedSize)
	}
	packages := slices.Concat(i.listPackages(), siblingPackages)
	installedSize := sumPackageSizes(slices.Concat(packages, i.listCached()), func(requested requestedPackage) int64 {
		return installedSizes.SumSizes([]string{requested.URI})
	})
	return aptprotocol.EstimateInstallationSpace(sumPackageSizes(packages, getDownloadSize), installedSize)
}
