package rebuild

import (
	"bufio"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
)

// installedPackages caches the content of dpkg's status file.
type installedPackages struct {
	statusPath string

	// mutex guards the fields below. packages was read from the file that info describes.
	mutex    sync.Mutex
	info     os.FileInfo
	packages map[deltapath.ShortHash]debian.InstalledPackage
}

// findRootDirectory returns the directory into which the dpkg of statusPath installs.
func (p *installedPackages) findRootDirectory() string {
	absolutePath, _ := filepath.Abs(p.statusPath)
	if directory, isStandard := strings.CutSuffix(absolutePath, "/var/lib/dpkg/status"); isStandard {
		return directory + "/"
	}
	return "/"
}

// lookupPackage returns the installed package with identity. It ignores what it cannot read.
func (p *installedPackages) lookupPackage(identity deltapath.ShortHash) (_ debian.InstalledPackage, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	info, err := os.Stat(p.statusPath)
	if err != nil {
		return debian.InstalledPackage{}, false
	}
	if !os.SameFile(info, p.info) || !info.ModTime().Equal(p.info.ModTime()) || info.Size() != p.info.Size() {
		status, err := os.Open(p.statusPath)
		if err != nil {
			return debian.InstalledPackage{}, false
		}
		defer status.Close()
		p.info, p.packages = info, map[deltapath.ShortHash]debian.InstalledPackage{}
		_ = debian.ReadInstalled(status, func(installed debian.InstalledPackage) error {
			p.packages[deltapath.HashIdentity(installed.Name, installed.Version, installed.Architecture)] = installed
			return nil
		})
	}
	installed, isFound := p.packages[identity]
	return installed, isFound
}

// installedFiles describes the regular files of an installed package, except for its configuration files.
type installedFiles struct {
	// isListed is false if dpkg has no list of the files. The other fields are then zero.
	isListed bool
	// lacksRequired and lacksOptional tell whether a file of either kind of [delta.IsOptionalBaseFile] is missing.
	lacksRequired, lacksOptional bool
	presentBytes                 int64
}

// checkFiles compares the files of installed with dpkg's list. It reads none of them.
func (p *installedPackages) checkFiles(installed debian.InstalledPackage) (files installedFiles) {
	prefix := filepath.Join(filepath.Dir(p.statusPath), "info", installed.Name)
	list, err := os.Open(prefix + ":" + installed.Architecture + ".md5sums")
	if err != nil {
		if list, err = os.Open(prefix + ".md5sums"); err != nil {
			return files
		}
	}
	defer list.Close()
	files.isListed = true
	rootDirectory := p.findRootDirectory()
	for lines := bufio.NewScanner(list); lines.Scan(); {
		_, path, _ := strings.Cut(lines.Text(), "  ")
		switch info, err := os.Stat(rootDirectory + path); {
		case err == nil:
			files.presentBytes += info.Size()
		case !errors.Is(err, os.ErrNotExist):
		case delta.IsOptionalBaseFile(path):
			files.lacksOptional = true
		default:
			files.lacksRequired = true
		}
	}
	return files
}
