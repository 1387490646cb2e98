package aptprotocol

import (
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	"pkgswarm/internal/format/debian"
)

const (
	// minSpaceFactor is the least disk space that an installation is assumed to need for each downloaded byte.
	// It leaves room for what Installed-Size omits, such as the output of maintainer scripts.
	minSpaceFactor = 8
	aptHelperPath  = "/usr/lib/apt/apt-helper"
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
