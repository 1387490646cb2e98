package aptconfig

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// apt can use several archives, each with its own peer. The default archive has the empty name. Code that concerns one
// archive gets a [Configuration] or a [System] in which that archive is selected.

const (
	settingsPrefix = "Acquire::pkgswarm::"
	// namedSettingsPrefix precedes an archive's name, "::" and the name of a setting.
	namedSettingsPrefix = settingsPrefix + "Archives::"
	// SelectionKey is the setting that names the selected archive. No file has it.
	SelectionKey = settingsPrefix + "Selected-Archive"
	// NoArchive is a name that no archive has. Its settings are zero.
	NoArchive = "-"
)

// archiveNamePattern permits what needs no escape in a path, a setting of apt or the name of a systemd unit.
var archiveNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// CheckArchiveName returns an error unless name is valid for an archive other than the default one.
func CheckArchiveName(name string) error {
	if !archiveNamePattern.MatchString(name) {
		return fmt.Errorf("archive name %q: expected 1 to 32 of a-z, 0-9 and '-', without a leading '-'", name)
	}
	return nil
}

func formatSettingKey(archiveName, settingName string) string {
	if archiveName == "" {
		return settingsPrefix + settingName
	}
	return namedSettingsPrefix + archiveName + "::" + settingName
}

// SelectArchive returns a copy of c in which the archive with name is selected.
func (c Configuration) SelectArchive(name string) Configuration {
	selected := Configuration{}
	maps.Copy(selected, c)
	selected[strings.ToLower(SelectionKey)] = name
	return selected
}

// ListArchives returns the settings of each archive that has any, ordered by name.
func (c Configuration) ListArchives() (archives []Settings) {
	names := []string{""}
	for key := range c {
		setting, isNamed := strings.CutPrefix(key, strings.ToLower(namedSettingsPrefix))
		if name, _, _ := strings.Cut(setting, "::"); isNamed && CheckArchiveName(name) == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		settings := c.lookupSettings(name)
		if settings.GatewayAddress != "" || settings.StateDirectory != "" || len(settings.ArchiveURLs) > 0 {
			archives = append(archives, settings)
		}
	}
	return archives
}

// listOtherArchives omits the selected archive from [Configuration.ListArchives].
func (c Configuration) listOtherArchives() []Settings {
	return omitArchive(c.ListArchives(), c.Lookup(SelectionKey))
}

func omitArchive(archives []Settings, name string) (others []Settings) {
	for _, archive := range archives {
		if archive.Name != name {
			others = append(others, archive)
		}
	}
	return others
}

// FindArchiveName returns the name of the archive that has uri, a file of the source with repositoryURI.
// It returns [NoArchive] for another repository, and for a mirror list that has entries of several archives.
func FindArchiveName(archives []Settings, repositoryURI, uri string) string {
	var names []string
	for _, archive := range archives {
		if archive.ArchiveURLs.ContainsSource(repositoryURI) {
			names = append(names, archive.Name)
		}
	}
	if len(names) == 1 {
		return names[0]
	}
	// One archive may be in a subdirectory of another, so the longest base URL decides.
	name, shortestPath := NoArchive, ""
	for _, archive := range archives {
		archivePath, isFound := archive.ArchiveURLs.FindPath(repositoryURI, uri)
		if isFound && len(names) == 0 && (name == NoArchive || len(archivePath) < len(shortestPath)) {
			name, shortestPath = archive.Name, archivePath
		}
	}
	return name
}

// MirrorListReader returns the entries of the mirror list at listPath, which may be compressed.
type MirrorListReader func(listPath string) ([]Mirror, error)

// findSourceArchive is like [FindArchiveName] for a whole source. It also knows a remote mirror list, by apt's copy.
func (c Configuration) findSourceArchive(repositoryURI string, readMirrorList MirrorListReader) string {
	archives := c.ListArchives()
	name := FindArchiveName(archives, repositoryURI, "")
	if name != NoArchive || !strings.HasPrefix(repositoryURI, "mirror") {
		return name
	}
	// An unreadable list belongs to no archive, so every hold applies to it.
	mirrors, _ := readMirrorList(LocateMirrorList(c.ListsDirectory(), repositoryURI))
	archives = slices.DeleteFunc(archives, func(archive Settings) bool {
		return !slices.ContainsFunc(mirrors, func(m Mirror) bool { return archive.ArchiveURLs.ContainsSource(m.URI) })
	})
	if len(archives) != 1 {
		return NoArchive
	}
	return archives[0].Name
}

// MatchOtherLists returns a function that reports whether a name in apt's lists directory belongs to another archive
// than the selected one. If there is such an archive, its first call asks apt for the sources.
func (c Configuration) MatchOtherLists(
	ctx context.Context, readMirrorList MirrorListReader,
) func(listName string) bool {
	mapPrefixes := sync.OnceValue(func() map[string]bool {
		if len(c.listOtherArchives()) == 0 {
			return nil
		}
		isOtherByPrefix := map[string]bool{}
		uris, _ := c.ListSourceURIs(ctx) // Without them, only the lists of mirror lists are not recognized.
		for _, archive := range c.ListArchives() {
			uris = append(uris, archive.ArchiveURLs...)
		}
		for _, uri := range uris {
			name := c.findSourceArchive(uri, readMirrorList)
			prefix := formatSourcePrefix(strings.TrimSuffix(uri, "/") + "/")
			isOtherByPrefix[prefix] = name != NoArchive && name != c.Lookup(SelectionKey)
		}
		return isOtherByPrefix
	})
	return func(listName string) bool {
		longestPrefix := ""
		for prefix := range mapPrefixes() {
			if strings.HasPrefix(listName, prefix) && len(prefix) > len(longestPrefix) {
				longestPrefix = prefix
			}
		}
		return mapPrefixes()[longestPrefix]
	}
}
