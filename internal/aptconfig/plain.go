package aptconfig

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

const (
	// PlainListName is the name of the index in which an archive signs the plain form of each package.
	PlainListName = "Plain-Hashes"
	// PlainRecordSuffix follows a package's name in the partial directory of apt's cache. That file exists while the
	// cache has the plain form, and holds the hash of the published file.
	PlainRecordSuffix = ".published-sha256"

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

// volatileSourcePattern matches the name of a file that apt takes for a source of packages.
var volatileSourcePattern = regexp.MustCompile(`\.(deb|ddeb|changes)\b`)

// AllowsPlainPackages reports whether the running apt installs what it downloads at once, and keeps none of it.
func (c Configuration) AllowsPlainPackages() bool {
	isFalse := func(name string) bool { return slices.Contains(falseValues, strings.ToLower(c.Lookup(name))) }
	const keepKey = "APT::Keep-Downloaded-Packages"
	isInstallation := slices.ContainsFunc(strings.Fields(c.Lookup("CommandLine::AsString")), func(word string) bool {
		return slices.Contains(installationCommands, word)
	})
	// A file on the command line is a further source of its version, which cannot vouch for a plain form.
	if volatileSourcePattern.MatchString(c.Lookup("CommandLine::AsString")) || c.Lookup("APT::Sources::With::") != "" {
		return false
	}
	// The hook after dpkg gets no configuration, so it knows only the default directory.
	defaultCache := filepath.Join(c.Lookup("Dir"), cacheDirectory, "archives")
	return (c.Lookup("Binary") == "apt" || c.Lookup("Binary") == "apt-get") && isInstallation &&
		!c.IsDownloadCommand() &&
		c.Lookup(plainListKey+"::MetaKey") != "" && !isFalse(plainListKey+"::DefaultEnabled") &&
		(c.Lookup(keepKey) == "" || isFalse(keepKey)) && filepath.Clean(c.ArchivesDirectory()) == defaultCache
}

// removePlainPackages runs the hook that deletes the plain packages, unless apt has locked its cache: that apt may
// still pass them to dpkg. A failure leaves them to "apt clean".
func (s System) removePlainPackages() {
	lockFile, err := os.OpenFile(s.resolvePath(cacheDirectory, "archives", "lock"), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer lockFile.Close()
	if syscall.FcntlFlock(lockFile.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}) == nil {
		_ = exec.Command(s.resolvePath(launcherDirectory, cleanupHookName)).Run()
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
