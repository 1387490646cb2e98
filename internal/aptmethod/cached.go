package aptmethod

import (
	"os"
	"path/filepath"
	"strings"

	"pault.ag/go/debian/version"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/debian"
)

// listCachedPackages returns the packages in apt's cache that are later than the installed version, or not installed.
// apt may unpack them without a request to any method.
func listCachedPackages(configuration aptconfig.Configuration) (packages []requestedPackage) {
	entries, _ := os.ReadDir(configuration.ArchivesDirectory())
	var installedVersions map[string]string
	for _, entry := range entries {
		name, versionText, architecture, isValid := debian.ParseCachedName(entry.Name())
		if !isValid {
			continue
		}
		if installedVersions == nil {
			installedVersions = readInstalledVersions(configuration.Lookup("Dir::State::status"))
		}
		cached, _ := version.Parse(versionText)
		installed, err := version.Parse(installedVersions[name+":"+architecture])
		if err == nil && version.Compare(cached, installed) <= 0 {
			continue
		}
		if info, err := entry.Info(); err == nil {
			packages = append(packages, requestedPackage{
				URI:        strings.Join([]string{name, cached.StringWithoutEpoch(), architecture}, "_") + ".deb",
				OutputPath: filepath.Join(configuration.ArchivesDirectory(), "partial", entry.Name()),
				Size:       info.Size(),
			})
		}
	}
	return packages
}

// readInstalledVersions maps NAME:ARCHITECTURE to the version in dpkg's status file. It skips what is unreadable.
func readInstalledVersions(statusPath string) map[string]string {
	versions := map[string]string{}
	if file, err := os.Open(statusPath); err == nil {
		defer file.Close()
		_ = debian.ReadInstalled(file, func(installed debian.InstalledPackage) error {
			versions[installed.Name+":"+installed.Architecture] = installed.Version
			return nil
		})
	}
	return versions
}
