package rebuild

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// maxChainLength limits the scratch files of a worker, which has one for each intermediate version.
const maxChainLength = 8

// chain leads from a version that the machine has to a requested package.
type chain struct {
	// deltas are in the order of their application.
	deltas []index.Entry
	// base is the hash of the first delta's base. Its package is stored or installed, or both.
	base        index.Hash
	isInstalled bool
}

func (c chain) sumSizes() (size int64) {
	for _, entry := range c.deltas {
		size += entry.Size
	}
	return size
}

// findChain returns a chain with the fewest deltas among those that are smaller than the package at location.
func (r *Rebuilder) findChain(location index.Location) (chain, bool) {
	if !slices.ContainsFunc(location.Paths, func(path string) bool { return strings.HasSuffix(path, ".deb") }) {
		return chain{}, false
	}
	isVisited := map[index.Hash]bool{location.SHA256: true}
	for queue := []chain{{base: location.SHA256}}; len(queue) > 0; queue = queue[1:] {
		for entry, err := range r.config.ListEntries(deltapath.FormatTargetPrefix(queue[0].base)) {
			name, isValid := deltapath.Parse(entry.Path)
			longer := chain{deltas: append([]index.Entry{entry}, queue[0].deltas...), base: name.Base}
			if err != nil || !isValid || isVisited[name.Base] || entry.Size == 0 || longer.sumSizes() >= location.Size {
				continue
			}
			isVisited[name.Base] = true
			longer.isInstalled = r.installed.contains(name.Installed)
			if longer.isInstalled || r.config.Store.IsComplete(name.Base) {
				return longer, true
			}
			if len(longer.deltas) < maxChainLength {
				queue = append(queue, longer)
			}
		}
	}
	return chain{}, false
}

// installedPackages caches the content of dpkg's status file.
type installedPackages struct {
	statusPath string

	// mutex guards the fields below. identities was read from the file that info describes.
	mutex      sync.Mutex
	info       os.FileInfo
	identities map[deltapath.ShortHash]bool
}

// findRootDirectory returns the directory into which the dpkg of statusPath installs.
func (p *installedPackages) findRootDirectory() string {
	absolutePath, _ := filepath.Abs(p.statusPath)
	if directory, isStandard := strings.CutSuffix(absolutePath, "/var/lib/dpkg/status"); isStandard {
		return directory + "/"
	}
	return "/"
}

// contains reports whether the package with identity is installed. It ignores what it cannot read.
func (p *installedPackages) contains(identity deltapath.ShortHash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	info, err := os.Stat(p.statusPath)
	if err != nil {
		return false
	}
	if os.SameFile(info, p.info) && info.ModTime().Equal(p.info.ModTime()) && info.Size() == p.info.Size() {
		return p.identities[identity]
	}
	status, err := os.Open(p.statusPath)
	if err != nil {
		return false
	}
	defer status.Close()
	p.info, p.identities = info, map[deltapath.ShortHash]bool{}
	_ = debian.ReadInstalled(status, func(installed debian.InstalledPackage) error {
		p.identities[deltapath.HashIdentity(installed.Name, installed.Version, installed.Architecture)] = true
		return nil
	})
	return p.identities[identity]
}
