package aptconfig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"pkgswarm/internal/durable"
)

// Release 0.1.0 replaced the URI of each source with that of a mirror list, which
// records the original URI and the added options. This file reverts that.
const (
	legacySettingsPath  = "etc/apt/apt.conf.d/50pkgswarm"
	legacyListDirectory = "etc/apt/pkgswarm"
)

var (
	legacyListPattern = regexp.MustCompile(`^#.*:(.*)\nswarm\+http://(\S+)/\t.*\n(\S+)`)
	// entryPatterns matches one source, by the suffix of its file's name.
	// "apt modernize-sources" keeps the file that it converts as a .list.bak file.
	entryPatterns = map[string]*regexp.Regexp{
		".list":     regexp.MustCompile(`.+`),
		".list.bak": regexp.MustCompile(`.+`),
		".sources":  regexp.MustCompile(`(?m)^.*\S.*(?:\n.*\S.*)*`),
	}
	// deb822Options maps each added option to its deb822 form.
	deb822Options = map[string]string{"by-hash=force": "By-Hash: force", "pdiffs=no": "PDiffs: no"}

	schemePattern = regexp.MustCompile(`^[^:]*:(//)?`)
	// escapedCharacterPattern matches what apt's URItoFileName escapes.
	escapedCharacterPattern = regexp.MustCompile(`[\\|{}\[\]<>"^~_=!@#$%&*]`)
)

// legacyList is a mirror list of release 0.1.0.
type legacyList struct {
	uri, originalURI, gatewayAddress string
	addedOptions                     []string
}

// readLegacyLists skips damaged lists. restoreLegacyFile reports a source that needs one.
func (s System) readLegacyLists() []legacyList {
	var lists []legacyList
	for _, path := range listDirectory(s.resolvePath(legacyListDirectory)) {
		content, _ := os.ReadFile(path)
		if match := legacyListPattern.FindStringSubmatch(string(content)); match != nil {
			lists = append(lists, legacyList{mirrorListScheme + path, match[3], match[2], strings.Fields(match[1])})
		}
	}
	return lists
}

// restoreLegacySources returns the paths of the files that it changed.
func (s System) restoreLegacySources() (restoredPaths []string, err error) {
	lists := s.readLegacyLists()
	for _, list := range lists {
		if err := s.linkPackageLists(list); err != nil {
			return nil, fmt.Errorf("keep apt's package lists: %w", err)
		}
	}
	mainPath := s.resolvePath("etc/apt/sources.list")
	for _, path := range append(listDirectory(mainPath+".d"), mainPath, mainPath+".bak") {
		isChanged, fileError := s.restoreLegacyFile(path, lists)
		if isChanged {
			restoredPaths = append(restoredPaths, path)
		}
		err = errors.Join(err, fileError)
	}
	if err != nil {
		return restoredPaths, err
	}
	return restoredPaths, removeInOrder(s.resolvePath(legacySettingsPath), s.resolvePath(legacyListDirectory))
}

// restoreLegacyFile keeps all other text, the file's mode and a symbolic link to it.
func (s System) restoreLegacyFile(path string, lists []legacyList) (isChanged bool, err error) {
	var entryPattern *regexp.Regexp
	for suffix, pattern := range entryPatterns {
		if strings.HasSuffix(path, suffix) {
			entryPattern = pattern
		}
	}
	info, err := os.Stat(path)
	if entryPattern == nil || err != nil {
		return false, nil
	}
	original, err := os.ReadFile(path)
	if err != nil {
		return false, err
	}
	content := string(original)
	for _, list := range lists {
		content = entryPattern.ReplaceAllStringFunc(content, list.restoreEntry)
	}
	listPrefix := regexp.QuoteMeta(mirrorListScheme + s.resolvePath(legacyListDirectory) + "/")
	match := regexp.MustCompile(`(?m)^[^#\n]*(` + listPrefix + `\S+)`).FindStringSubmatch(content)
	if match != nil && filepath.Ext(path) != ".bak" {
		return false, fmt.Errorf("%s: %s is missing or damaged: replace that URI with a mirror's URL", path, match[1])
	}
	if content == string(original) {
		return false, nil
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return false, err
	}
	return true, durable.WriteFile(path, []byte(content), info.Mode().Perm())
}

// restoreEntry reverts the changes to a one-line source or a deb822 stanza that uses l.
func (l legacyList) restoreEntry(entry string) string {
	if !strings.Contains(entry, l.uri) {
		return entry
	}
	for _, option := range l.addedOptions {
		if field, isKnown := deb822Options[option]; isKnown {
			entry = strings.NewReplacer("["+option+"] ", "", "["+option+" ", "[", " "+option, "", "\n"+field, "").
				Replace(entry)
		}
	}
	// "apt modernize-sources" adds a final slash.
	return strings.NewReplacer(l.uri+"/", strings.TrimRight(l.originalURI, "/")+"/", l.uri, l.originalURI).Replace(
		entry)
}

// linkPackageLists gives apt's package lists the names of the original URI, so that
// apt can install without an update. The next update removes the other names.
func (s System) linkPackageLists(list legacyList) error {
	for _, oldPath := range listDirectory(s.resolvePath(listsDirectory)) {
		suffix, isOfList := strings.CutPrefix(filepath.Base(oldPath), formatListPrefix(list.uri))
		if !isOfList {
			continue
		}
		newPath := s.resolvePath(listsDirectory, formatListPrefix(list.originalURI)+suffix)
		if err := os.RemoveAll(newPath); err != nil {
			return err
		}
		if err := os.Link(oldPath, newPath); err != nil {
			return err
		}
	}
	return nil
}

// formatListPrefix returns the start of the names that apt gives to the package lists of uri.
func formatListPrefix(uri string) string {
	return FormatListName(strings.TrimRight(schemePattern.ReplaceAllString(uri, ""), "/") + "/dists/")
}

// FormatListName returns the form that a part of a URI has in the name of a package list.
func FormatListName(uriPart string) string {
	escaped := escapedCharacterPattern.ReplaceAllStringFunc(uriPart, func(character string) string {
		return fmt.Sprintf("%%%x", character)
	})
	return strings.ReplaceAll(escaped, "/", "_")
}

// listDirectory returns the paths in directory, or none if it is unreadable.
func listDirectory(directory string) []string {
	entries, _ := os.ReadDir(directory)
	var paths []string
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name()))
	}
	return paths
}
