package aptmethod

import (
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/debian"
)

const (
	// minSpaceFactor is the least disk space that an installation is assumed to need for each downloaded byte.
	// It leaves room for what Installed-Size omits, such as the output of maintainer scripts.
	minSpaceFactor = 8
	// maxCompressionRatio is the free space for each downloaded byte above which the method reads no list.
	maxCompressionRatio = 1000
	aptHelperPath       = "/usr/lib/apt/apt-helper"
)

// EstimateInstallationSpace returns the bytes needed for the peer's copy, apt's copy and the unpacked files.
func EstimateInstallationSpace(downloadSize, installedSize int64) int64 {
	return max(minSpaceFactor*downloadSize, 2*downloadSize+installedSize)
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

// installation records the packages that apt has requested, from any repository. It is safe for concurrent use.
type installation struct {
	stateDirectory     string
	readInstalledSizes func() InstalledSizes

	mutex        sync.Mutex
	uris         []string
	downloadSize int64
}

func newInstallation(stateDirectory, listsDirectory string) *installation {
	return &installation{
		stateDirectory:     stateDirectory,
		readInstalledSizes: sync.OnceValue(func() InstalledSizes { return ReadInstalledSizes(listsDirectory) }),
	}
}

func (i *installation) addPackage(uri string, size int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.uris, i.downloadSize = append(i.uris, uri), i.downloadSize+size
}

func (i *installation) listPackages() (uris []string, downloadSize int64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.uris, i.downloadSize
}

func (i *installation) countPackages() int {
	uris, _ := i.listPackages()
	return len(uris)
}

// estimateSpace returns the value of [Request.RequiredSpace].
func (i *installation) estimateSpace() int64 {
	uris, downloadSize := i.listPackages()
	var installedSize int64
	var fileSystem unix.Statfs_t
	if unix.Statfs(i.stateDirectory, &fileSystem) != nil ||
		int64(fileSystem.Bavail*uint64(fileSystem.Bsize)) < maxCompressionRatio*downloadSize {
		installedSize = i.readInstalledSizes().SumSizes(uris)
	}
	return EstimateInstallationSpace(downloadSize, installedSize)
}
