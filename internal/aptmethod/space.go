package aptmethod

import (
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/debian"
)

const (
	// minSpaceFactor is the least disk space that an installation is assumed to need for each downloaded byte.
	// It leaves room for what Installed-Size omits, such as the output of maintainer scripts.
	minSpaceFactor = 8
	// maxCompressionRatio is the free space for each downloaded byte above which the method reads no list.
	maxCompressionRatio = 1000
	// indexSpaceMargin is the free space in bytes that an uncompressed index must leave for apt's other lists.
	indexSpaceMargin = 256 << 20
	aptHelperPath    = "/usr/lib/apt/apt-helper"
)

// EstimateInstallationSpace returns the bytes needed for the peer's copy, apt's copy and the unpacked files.
func EstimateInstallationSpace(downloadSize, installedSize int64) int64 {
	return max(minSpaceFactor*downloadSize, 2*downloadSize+installedSize)
}

// reserveIndexSpace reports whether there is room for the uncompressed form of d, which has size bytes, and for
// apt's copy. After a failure of the mirror it requires no margin for other lists.
func (m *method) reserveIndexSpace(d *download, size int64) bool {
	requiredSpace := 2 * size
	if d.stockFailure == "" {
		// apt may not have copied the earlier indexes yet.
		requiredSpace += m.uncompressedSize.Load() + indexSpaceMargin
	}
	var fileSystem unix.Statfs_t
	if unix.Statfs(filepath.Dir(d.acquire.lookupValue("Filename")), &fileSystem) == nil && fileSystem.Blocks > 0 &&
		int64(fileSystem.Bavail*uint64(fileSystem.Bsize)) < requiredSpace {
		return false
	}
	m.uncompressedSize.Add(size)
	return true
}

// InstalledSizes maps the base name of a package's file to its declared size after unpacking.
type InstalledSizes map[string]int64

// ReadInstalledSizes reads apt's lists, which may be compressed. It skips what is unreadable.
func ReadInstalledSizes(listsDirectory string) InstalledSizes {
	sizes := InstalledSizes{}
	entries, _ := os.ReadDir(listsDirectory)
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), "_Packages") {
			continue
		}
		command := exec.Command(aptHelperPath, "cat-file", filepath.Join(listsDirectory, entry.Name()))
		if content, err := command.StdoutPipe(); err == nil && command.Start() == nil {
			_ = debian.ReadInstalledSizes(content, func(name string, size int64) {
				sizes[name] = max(sizes[name], size)
			})
			content.Close()
			_ = command.Wait()
		}
	}
	return sizes
}

// SumSizes returns the total for the packages at uris.
func (s InstalledSizes) SumSizes(uris []string) (totalSize int64) {
	for _, uri := range uris {
		name, _ := url.PathUnescape(path.Base(uri))
		totalSize += s[name]
	}
	return totalSize
}

// requestedPackage is one of apt's requests. After a redirect or a failure, another one has the same OutputPath.
type requestedPackage struct {
	URI, OutputPath string
	Size            int64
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
	stateDirectory     string
	readInstalledSizes func() InstalledSizes
	siblingServer      sync.Once
	siblingWait        sync.Once

	mutex    sync.Mutex
	packages []requestedPackage
}

func newInstallation(stateDirectory, listsDirectory string) *installation {
	return &installation{
		stateDirectory:     stateDirectory,
		readInstalledSizes: sync.OnceValue(func() InstalledSizes { return ReadInstalledSizes(listsDirectory) }),
	}
}

// recordRequest must see each of apt's requests, because the siblings also wait for a method without packages.
// It reports whether d is the first package and comes from a mirror list, so that apt withholds the other requests.
func (i *installation) recordRequest(d *download) (needsRequeue bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if size := d.packageSize(); size > 0 {
		i.packages = append(i.packages, requestedPackage{d.uri(), d.acquire.lookupValue("Filename"), size})
		if len(i.packages) == 1 && d.usesMirrorList() {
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

// estimateSpace returns the value of [Request.RequiredSpace]. It includes the packages of apt's other methods.
func (i *installation) estimateSpace() int64 {
	getDownloadSize := func(requested requestedPackage) int64 { return requested.Size }
	downloadSize := sumPackageSizes(i.listPackages(), getDownloadSize)
	var fileSystem unix.Statfs_t
	if unix.Statfs(i.stateDirectory, &fileSystem) == nil &&
		int64(fileSystem.Bavail*uint64(fileSystem.Bsize)) >= maxCompressionRatio*downloadSize {
		return EstimateInstallationSpace(downloadSize, 0)
	}
	installedSizes := i.readInstalledSizes()
	i.siblingWait.Do(waitForSiblings)
	siblingPackages, _ := querySiblings()
	packages := slices.Concat(i.listPackages(), siblingPackages)
	installedSize := sumPackageSizes(packages, func(requested requestedPackage) int64 {
		return installedSizes.SumSizes([]string{requested.URI})
	})
	return EstimateInstallationSpace(sumPackageSizes(packages, getDownloadSize), installedSize)
}
