package aptconfig

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

// Paths relative to a system's root.
const (
	// settingsPath sorts early, so that an administrator's own Dir::Bin::Methods settings override it.
	settingsPath      = "etc/apt/apt.conf.d/00-pkgswarm"
	launcherDirectory = "etc/apt/pkgswarm-methods"
	cacheDirectory    = "var/cache/apt"
	listsDirectory    = "var/lib/apt/lists"
	dpkgStatusPath    = "var/lib/dpkg/status"
)

// hookFirstWord is a shell assignment without effect. apt finds a hook's options by the first word of its command.
const hookFirstWord = "pkgswarm_hook=1"

// MaxPipelineDepth is the number of requests that apt passes to the method before it needs a response.
// It exceeds any installation, because the estimate of its disk space counts only those requests.
const MaxPipelineDepth = 20_000

// schemes lists the methods that can use the peer.
var schemes = []string{"http", "https"}

// System is the apt configuration under one root directory.
// The order of the writes keeps apt working after a crash at any point.
type System struct {
	// Root is the absolute value of apt's Dir setting, usually "/".
	Root string
	// ArchiveName selects one of the archives. It is empty for the default one.
	ArchiveName string
}

// FindSystem returns the system whose dpkg status file is at statusPath.
func FindSystem(statusPath string) (system System, isFound bool) {
	absolutePath, _ := filepath.Abs(statusPath)
	root, hasSuffix := strings.CutSuffix(absolutePath, "/"+dpkgStatusPath)
	system = System{Root: cmp.Or(root, "/")}
	_, err := os.Stat(system.resolvePath("etc/apt"))
	return system, hasSuffix && err == nil
}

// ReadChangeTime returns the time of the last change of apt's sources, preferences, settings or package lists.
func (s System) ReadChangeTime() (changeTime time.Time) {
	paths := []string{s.resolvePath("etc/apt"), s.resolvePath(listsDirectory)}
	for _, name := range []string{"sources.list", "preferences", "apt.conf"} {
		path := s.resolvePath("etc/apt", name)
		paths = append(append(paths, path, path+".d"), listDirectory(path+".d")...)
	}
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.ModTime().After(changeTime) {
			changeTime = info.ModTime()
		}
	}
	return changeTime
}

// HasUnreadableSources reports whether this process lacks the permission to read one of apt's sources files.
func (s System) HasUnreadableSources() bool {
	return slices.ContainsFunc(s.listSourcesPaths(), func(path string) bool {
		return errors.Is(unix.Access(path, unix.R_OK), os.ErrPermission)
	})
}

// HasPrivateSources reports whether one of apt's sources files is not readable by every user.
func (s System) HasPrivateSources() bool {
	return slices.ContainsFunc(s.listSourcesPaths(), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.Mode()&0o004 == 0
	})
}

// HasChangedSourcesSinceUpdate reports whether a sources file is newer than apt's last attempt to update its lists.
func (s System) HasChangedSourcesSinceUpdate() bool {
	updateInfo, err := os.Stat(s.resolvePath(listsDirectory, "partial"))
	return err == nil && slices.ContainsFunc(s.listSourcesPaths(), func(path string) bool {
		info, err := os.Stat(path)
		return err == nil && info.ModTime().After(updateInfo.ModTime())
	})
}

// listSourcesPaths returns the paths of apt's sources files and of their directory.
func (s System) listSourcesPaths() []string {
	mainPath := s.resolvePath("etc/apt/sources.list")
	paths := slices.DeleteFunc(listDirectory(mainPath+".d"), func(path string) bool {
		return filepath.Ext(path) != ".list" && filepath.Ext(path) != ".sources"
	})
	return append(paths, mainPath, mainPath+".d")
}

func (s System) resolvePath(elements ...string) string {
	return filepath.Join(s.Root, filepath.Join(elements...))
}

// Enable makes apt start the pkgswarm binary at programPath as its methods and hooks, and use settings for the
// selected archive. Where the binary cannot start, the scripts fetch the withdrawn hashes from withdrawnListURLs.
// It is idempotent, and returns the paths of the sources files that it restored.
func (s System) Enable(
	programPath string, settings Settings, withdrawnListURLs ...string,
) (restoredPaths []string, err error) {
	defer s.lockSettings()()
	archives, err := s.readOtherArchives()
	if err != nil {
		return nil, err
	}
	settings.Name = s.ArchiveName
	archives = append(archives, settings)
	slices.SortFunc(archives, func(a, b Settings) int { return cmp.Compare(a.Name, b.Name) })
	content, err := s.formatSettings(programPath, archives)
	if err != nil {
		return nil, err
	}
	var lines string
	for _, listURL := range withdrawnListURLs {
		lines += strings.ReplaceAll(RemoveCredentials(listURL), "\n", "%0A") + "\n"
	}
	if err := writePublicFile(filepath.Join(s.LocateCopy(), listURLsName), lines, 0o644); err != nil {
		return nil, err
	}
	if err := s.writeScripts(programPath, archives); err != nil {
		return nil, err
	}
	if err := writePublicFile(s.resolvePath(settingsPath), content, 0o644); err != nil {
		return nil, err
	}
	return s.repairEarlierChanges()
}

// LocateCopy returns the directory in which apt keeps its copy of the selected archive's hold and withdrawals.
// [System.Enable] creates it.
func (s System) LocateCopy() string {
	if s.ArchiveName == "" {
		return s.resolvePath(launcherDirectory)
	}
	return s.resolvePath(launcherDirectory, "archives", s.ArchiveName)
}

// LocateCopy is like [System.LocateCopy], for the system of the running apt.
func (c Configuration) LocateCopy() string {
	return System{Root: c.Lookup("Dir"), ArchiveName: c.Lookup(SelectionKey)}.LocateCopy()
}

// Disable removes what [System.Enable] wrote for the selected archive. The other archives then use the binary at
// programPath. It is idempotent, and returns the paths of the sources files that it restored.
func (s System) Disable(programPath string) (restoredPaths []string, err error) {
	defer s.lockSettings()()
	archives, err := s.readOtherArchives()
	if err != nil {
		return nil, err
	}
	if len(archives) == 0 {
		return s.removeFiles()
	}
	content, err := s.formatSettings(programPath, archives)
	if err != nil {
		return nil, err
	}
	if err := writePublicFile(s.resolvePath(settingsPath), content, 0o644); err != nil {
		return nil, err
	}
	if err := s.writeScripts(programPath, archives); err != nil {
		return nil, err
	}
	// The next update restores the pins of the other archives.
	if err := removeInOrder(s.resolvePath(pinsPath)); err != nil {
		return nil, err
	}
	if s.ArchiveName != "" {
		return nil, removeInOrder(s.LocateCopy())
	}
	for _, name := range []string{HoldMarkerName, OverridesName, WithdrawnListName, listURLsName} {
		err = cmp.Or(err, removeInOrder(filepath.Join(s.LocateCopy(), name)))
	}
	return nil, err
}

// DisableAll is like [System.Disable] for every archive.
func (s System) DisableAll() (restoredPaths []string, err error) {
	defer s.lockSettings()()
	return s.removeFiles()
}

func (s System) removeFiles() (restoredPaths []string, err error) {
	s.removePlainPackages()
	if err := removeInOrder(s.resolvePath(settingsPath), s.resolvePath(pinsPath)); err != nil {
		return nil, err
	}
	if err := s.removeScripts(); err != nil {
		return nil, err
	}
	return s.repairEarlierChanges()
}

// repairEarlierChanges undoes what earlier releases did to apt's lists and sources.
func (s System) repairEarlierChanges() (restoredPaths []string, err error) {
	restoredPaths, err = s.restoreLegacySources()
	return restoredPaths, errors.Join(err, repairLists(s.resolvePath(listsDirectory), s.resolvePath(cacheDirectory)))
}

func formatMethodKey(scheme string) string { return "Dir::Bin::Methods::" + scheme }

// State describes how a system uses the peer.
type State struct {
	// Settings has only the Name unless the selected archive is enabled.
	Settings
	OtherArchives []Settings
	// HasLegacySources reports whether Settings comes from the rewritten sources of release 0.1.0.
	HasLegacySources bool
	// BypassedSchemes lists the schemes for which apt does not start pkgswarm.
	BypassedSchemes []string
	// LacksInstallHook reports whether the archive is enabled, but apt does not run pkgswarm's hook before dpkg.
	LacksInstallHook bool
	// SourceURIs lists the URI of every source, without credentials.
	SourceURIs []string
}

// ReadState asks apt for the system's state. It changes nothing.
func (s System) ReadState(ctx context.Context) (State, error) {
	configuration, err := s.ReadConfiguration(ctx)
	if err != nil {
		return State{}, err
	}
	targets, err := s.ListIndexTargets(ctx)
	if err != nil {
		return State{}, err
	}
	state := State{Settings: configuration.Settings(), OtherArchives: configuration.listOtherArchives()}
	for _, list := range s.readLegacyLists() {
		state.HasLegacySources = true
		if s.ArchiveName == "" {
			state.GatewayAddress = cmp.Or(state.GatewayAddress, list.gatewayAddress)
			state.ArchiveURLs = append(state.ArchiveURLs, list.originalURI)
		}
	}
	state.LacksInstallHook = configuration.Settings().GatewayAddress != "" && !configuration.hasInstallHook()
	for _, scheme := range schemes {
		if configuration.Lookup(formatMethodKey(scheme)) != s.resolvePath(launcherDirectory, scheme) {
			state.BypassedSchemes = append(state.BypassedSchemes, scheme)
		}
	}
	for _, target := range targets {
		if uri := RemoveCredentials(target.RepositoryURI); !slices.Contains(state.SourceURIs, uri) {
			state.SourceURIs = append(state.SourceURIs, uri)
		}
	}
	return state, nil
}

var launcherProgramPattern = regexp.MustCompile(`\[ -x '([^']+)' \]`)

// FindMissingProgram returns the path of the pkgswarm binary that the launchers name, or "" if they can run it.
func (s System) FindMissingProgram() (programPath string) {
	launcher, _ := os.ReadFile(s.resolvePath(launcherDirectory, schemes[0])) // It is absent unless apt is enabled.
	if match := launcherProgramPattern.FindSubmatch(launcher); match != nil {
		if _, err := exec.LookPath(string(match[1])); err != nil {
			return string(match[1])
		}
	}
	return ""
}

// SelectSources returns those of s.SourceURIs that are one of archiveURLs.
func (s State) SelectSources(archiveURLs ArchiveURLs) []string {
	isOther := func(uri string) bool { return !archiveURLs.ContainsSource(uri) }
	return slices.DeleteFunc(slices.Clone(s.SourceURIs), isOther)
}

// writePublicFile writes a file that every user can reach, whatever the umask.
func writePublicFile(path, content string, mode os.FileMode) error {
	directory := filepath.Dir(path)
	if _, err := os.Stat(directory); err != nil {
		if err := durable.MkdirAllPublic(directory); err != nil {
			return err
		}
	}
	return durable.WriteFile(path, []byte(content), mode)
}

// removeInOrder makes the removal of each of paths durable before the next.
func removeInOrder(paths ...string) error {
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
		if err := durable.SyncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
