package aptconfig

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Paths relative to a system's root.
const (
	settingsPath        = "etc/apt/apt.conf.d/50pkgswarm"
	mirrorListDirectory = "etc/apt/pkgswarm"
	mainSourcesPath     = "etc/apt/sources.list"
	sourcesDirectory    = "etc/apt/sources.list.d"
	listsDirectory      = "var/lib/apt/lists"
)

const (
	mirrorScheme = "mirror+file:"
	// mirrorListHeader is followed by the options that were added to the source.
	mirrorListHeader = `# "pkgswarm apt disable" restores the second URI and removes these options:`
)

// System is the apt configuration under one root directory.
//
// A switched source refers to a mirror list, which records how to restore it.
// The order of the writes keeps apt working after a crash at any point.
type System struct {
	// Root is the absolute value of apt's Dir setting, usually "/".
	Root string
}

// sourcesChange is the pending result of editing the sources.
type sourcesChange struct {
	// contents maps the path of each changed sources file to its new content.
	contents map[string]string
	// newURIs maps each new URI to the URI that it replaces.
	newURIs map[string]string
}

// Enable makes each binary source whose URI is one of archiveURLs use the
// gateway at gatewayAddress, and its previous URI as the fallback. It is
// idempotent, and returns the paths of the sources files that use the gateway.
func (s System) Enable(gatewayAddress string, archiveURLs []string) ([]string, error) {
	if parsed, err := url.Parse("//" + gatewayAddress); err != nil || parsed.Host != gatewayAddress || parsed.Hostname() == "" || parsed.Port() == "" {
		return nil, fmt.Errorf("gateway address %q: expected HOST:PORT", gatewayAddress)
	}
	mirrorLists := map[string]string{}
	change, err := s.editSources(func(entry source) error {
		if !entry.isActive() {
			return nil
		}
		// Restoring first lets a repeated call change the gateway's address.
		restoredURIs, err := s.restoreSource(entry)
		if err == nil {
			s.switchSource(entry, gatewayAddress, slices.Concat(archiveURLs, restoredURIs), mirrorLists)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(mirrorLists) == 0 {
		return nil, fmt.Errorf("no source under %s uses %s: name this machine's mirror with --archive-url",
			s.resolvePath("etc/apt"), strings.Join(archiveURLs, " or "))
	}
	mirrorLists[s.resolvePath(settingsPath)] = Settings
	if err := writeFiles(mirrorLists); err != nil {
		return nil, err
	}
	if err := s.applyChange(change); err != nil {
		return nil, err
	}
	state, err := s.ReadState()
	return state.SourcesPaths, err
}

// Disable restores every switched source and removes the files that
// [System.Enable] created. It is idempotent, and returns the paths of the changed sources files.
func (s System) Disable() ([]string, error) {
	change, err := s.editSources(func(entry source) error {
		_, err := s.restoreSource(entry)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := s.applyChange(change); err != nil {
		return nil, err
	}
	err = errors.Join(os.RemoveAll(s.resolvePath(mirrorListDirectory)), os.RemoveAll(s.resolvePath(settingsPath)))
	return slices.Sorted(maps.Keys(change.contents)), err
}

// State describes how a system uses the gateway.
type State struct {
	// SourcesPaths lists the files with an active switched source.
	SourcesPaths []string
	// GatewayAddress is the HOST:PORT that the switched sources use.
	GatewayAddress string
	// HasCurrentSettings reports whether apt.conf.d has this version's [Settings].
	HasCurrentSettings bool
}

// ReadState returns the system's state. It changes nothing.
func (s System) ReadState() (State, error) {
	var state State
	change, err := s.editSources(func(entry source) error {
		for _, uri := range entry.listURIs() {
			if entry.isActive() && s.isSwitchedURI(uri) {
				list, err := readMirrorList(uri)
				if err != nil {
					return err
				}
				state.GatewayAddress = list.gatewayAddress
				entry.replaceURI(uri, list.originalURI)
			}
		}
		return nil
	})
	state.SourcesPaths = slices.Sorted(maps.Keys(change.contents))
	settings, settingsError := os.ReadFile(s.resolvePath(settingsPath))
	state.HasCurrentSettings = settingsError == nil && string(settings) == Settings
	return state, err
}

func (s System) resolvePath(relativePath string) string { return filepath.Join(s.Root, relativePath) }

func (s System) isSwitchedURI(uri string) bool {
	return strings.HasPrefix(uri, mirrorScheme+s.resolvePath(mirrorListDirectory)+"/")
}

// switchSource edits entry, and adds the content of its mirror lists, keyed by path, to mirrorLists.
func (s System) switchSource(entry source, gatewayAddress string, archiveURLs []string, mirrorLists map[string]string) {
	archiveURIs := slices.DeleteFunc(entry.listURIs(), func(uri string) bool {
		return !slices.ContainsFunc(archiveURLs, func(archiveURL string) bool { return isSameArchive(uri, archiveURL) })
	})
	if len(archiveURIs) == 0 {
		return
	}
	header := mirrorListHeader
	for _, option := range gatewayOptions {
		// An option applies to every URI of a stanza, and an explicit value is the administrator's choice.
		if len(archiveURIs) == len(entry.listURIs()) && !entry.hasOption(option) {
			entry.addOption(option)
			header += " " + option.String()
		}
	}
	for _, uri := range archiveURIs {
		path := s.resolvePath(fmt.Sprintf("%s/%.4x.list", mirrorListDirectory, sha256.Sum256([]byte(header+uri))))
		mirrorLists[path] = header + "\n" + FormatMirrorList(gatewayAddress, []string{uri})
		entry.replaceURI(uri, mirrorScheme+path)
	}
}

// restoreSource reverts switchSource, and returns the restored URIs.
func (s System) restoreSource(entry source) ([]string, error) {
	var restoredURIs []string
	for _, uri := range entry.listURIs() {
		if !s.isSwitchedURI(uri) {
			continue
		}
		list, err := readMirrorList(uri)
		if err != nil {
			return nil, err
		}
		entry.replaceURI(uri, list.originalURI)
		restoredURIs = append(restoredURIs, list.originalURI)
		for _, option := range gatewayOptions {
			if slices.Contains(list.addedOptions, option.String()) {
				entry.removeOption(option)
			}
		}
	}
	return restoredURIs, nil
}

// mirrorList is the content of a mirror list that switchSource wrote.
type mirrorList struct {
	gatewayAddress, originalURI string
	addedOptions                []string
}

var mirrorListPattern = regexp.MustCompile(`^#.*:(.*)\nswarm\+http://(\S+)/\t.*\n(\S+)`)

func readMirrorList(switchedURI string) (mirrorList, error) {
	content, err := os.ReadFile(strings.TrimPrefix(switchedURI, mirrorScheme))
	match := mirrorListPattern.FindStringSubmatch(string(content))
	if err == nil && match == nil {
		err = errors.New("unexpected content")
	}
	if err != nil {
		return mirrorList{}, fmt.Errorf("read the mirror list of %s: %w: replace this URI with a mirror's URL", switchedURI, err)
	}
	return mirrorList{addedOptions: strings.Fields(match[1]), gatewayAddress: match[2], originalURI: match[3]}, nil
}

// isSameArchive reports whether sourceURI is an HTTP(S) URL with the host and path of archiveURL.
func isSameArchive(sourceURI, archiveURL string) bool {
	source, sourceError := url.Parse(strings.TrimRight(sourceURI, "/"))
	archive, archiveError := url.Parse(strings.TrimRight(archiveURL, "/"))
	// A mirror list is world-readable, so it must not receive a password.
	return sourceError == nil && archiveError == nil && source.User == nil &&
		(source.Scheme == "http" || source.Scheme == "https") &&
		strings.EqualFold(source.Host, archive.Host) && source.Path == archive.Path
}
