package aptconfig

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const (
	// PlainListName is the name of the index in which an archive signs the plain form of each package.
	PlainListName = "Plain-Hashes"
	// plainSuffix ends the name of a plain package, in the partial directory of apt's cache.
	plainSuffix = ".plain.deb"
	// LegacyPlainSuffix follows apt's name for a package whose plain form release 0.3.0 has left in that directory.
	// That release also left a record with LegacyRecordSuffix, and a link in the cache itself.
	LegacyPlainSuffix  = ".plain"
	LegacyRecordSuffix = ".published-sha256"

	plainListKey = "Acquire::IndexTargets::deb::" + PlainListName
)

// plainListSettings make apt download and verify the list of each component whose release file has one.
var plainListSettings = [][2]string{
	{"MetaKey", "$(COMPONENT)/binary-$(ARCHITECTURE)/" + PlainListName},
	{"ShortDescription", PlainListName},
	{"Description", "$(RELEASE)/$(COMPONENT) $(ARCHITECTURE) " + PlainListName},
	{"KeepCompressed", "false"},
	// The method can replace only an uncompressed list with an empty one, without an error line of apt.
	{"CompressionTypes", "uncompressed"},
}

// installationCommands lists the commands of apt and apt-get that pass what they download to dpkg.
var installationCommands = []string{
	"install", "reinstall", "upgrade", "dist-upgrade", "full-upgrade", "dselect-upgrade", "build-dep", "satisfy",
}

// FormatPlainPath returns the location of the plain form of the package that apt expects at outputPath. The name has
// the hash of the published file, so that a hook needs no other file to check it for a withdrawal.
func FormatPlainPath(outputPath, publishedHash string) string {
	return strings.TrimSuffix(outputPath, ".deb") + "." + publishedHash + plainSuffix
}

func (c Configuration) isFalse(name string) bool {
	return slices.Contains(falseValues, strings.ToLower(c.Lookup(name)))
}

// KeepsDownloads reports whether the running apt leaves what it downloads in its cache, as apt-get does by default.
func (c Configuration) KeepsDownloads() bool { return !c.isFalse("APT::Keep-Downloaded-Packages") }

// AllowsPlainPackages reports whether the running apt installs what it downloads at once, and runs the hook that
// deletes the plain packages.
func (c Configuration) AllowsPlainPackages() bool {
	isInstallation := slices.ContainsFunc(strings.Fields(c.Lookup("CommandLine::AsString")), func(word string) bool {
		return slices.Contains(installationCommands, word)
	})
	// A file of --with-source is a further source of its version, which cannot vouch for a plain form.
	if c.Lookup("APT::Sources::With::") != "" {
		return false
	}
	// The hook gets no configuration, so it knows only the default cache of the system that has the launchers.
	isDefaultCache := slices.ContainsFunc(schemes, func(scheme string) bool {
		root, isLauncher := strings.CutSuffix(c.Lookup(formatMethodKey(scheme)), launcherDirectory+"/"+scheme)
		return isLauncher && filepath.Clean(c.ArchivesDirectory()) == filepath.Join(root, cacheDirectory, "archives")
	})
	return (c.Lookup("Binary") == "apt" || c.Lookup("Binary") == "apt-get") && isInstallation &&
		!c.IsDownloadCommand() && isDefaultCache &&
		c.Lookup(plainListKey+"::MetaKey") != "" && !c.isFalse(plainListKey+"::DefaultEnabled")
}

// removePlainPackages deletes the plain packages, unless apt has locked its cache: that apt may still pass them to
// dpkg. A failure leaves them to "apt clean".
func (s System) removePlainPackages() {
	archivesPath := s.resolvePath(cacheDirectory, "archives")
	lockFile, err := os.OpenFile(filepath.Join(archivesPath, "lock"), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer lockFile.Close()
	if syscall.FcntlFlock(lockFile.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}) != nil {
		return
	}
	for _, path := range listDirectory(filepath.Join(archivesPath, "partial")) {
		if outputPath, isLegacy := strings.CutSuffix(path, LegacyPlainSuffix); isLegacy {
			cachedPath := filepath.Join(archivesPath, filepath.Base(outputPath))
			info, _ := os.Lstat(path)
			if cachedInfo, _ := os.Lstat(cachedPath); os.SameFile(info, cachedInfo) {
				os.Remove(cachedPath)
			}
			_ = removeInOrder(outputPath+LegacyRecordSuffix, path)
		} else if strings.HasSuffix(path, plainSuffix) {
			os.Remove(path)
		}
	}
}

// FormatListPrefix returns the start of the names that apt gives to the lists of a source's suite.
func FormatListPrefix(repositoryURI, suite string) string {
	suitePath := "dists/" + strings.NewReplacer("+", "%2b", "~", "%7e").Replace(suite) + "/"
	return formatSourcePrefix(repositoryURI) + FormatListName(suitePath)
}

// formatSourcePrefix returns the start of the names of all lists of a source. repositoryURI ends with a slash.
func formatSourcePrefix(repositoryURI string) string {
	_, location, _ := strings.Cut(RemoveCredentials(repositoryURI), ":")
	return FormatListName(strings.NewReplacer("[", "", "]", "").Replace(strings.TrimPrefix(location, "//")))
}
