package aptconfig

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// targetFields maps each tag of a mirror list to the Target- headers of a request that apt compares with it.
var targetFields = map[string][]string{
	"arch": {"Architecture"}, "architecture": {"Architecture"}, "lang": {"Language"}, "language": {"Language"},
	"codename": {"Codename", "Release"}, "suite": {"Suite", "Release"}, "release": {"Release"},
	"component": {"Component"}, "type": {"Type"},
}

// Mirror is a line of a mirror list.
type Mirror struct {
	URI      string
	priority uint64
	// allowedValues is keyed by the name of a request's header.
	allowedValues map[string][]string
}

// MatchesRequest reports whether apt uses the mirror for the request whose headers lookupHeader returns.
func (m Mirror) MatchesRequest(lookupHeader func(name string) string) bool {
	for name, values := range m.allowedValues {
		if value := lookupHeader(name); value != "" && !slices.Contains(values, value) {
			return false
		}
	}
	return true
}

// LocateMirrorList returns the path of the list of the source with repositoryURI. For a remote list that is apt's copy.
func LocateMirrorList(listsDirectory, repositoryURI string) string {
	if listPath, isLocal := strings.CutPrefix(normalizeURI(repositoryURI), mirrorListScheme); isLocal {
		return listPath
	}
	return filepath.Join(listsDirectory, "auxfiles", formatListFileName(repositoryURI))
}

// ParseMirrorList returns the mirrors in content, an uncompressed list, in the order of their priority.
func ParseMirrorList(content string) (mirrors []Mirror) {
	for line := range strings.Lines(content) {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		mirror := Mirror{URI: words[0], priority: math.MaxUint64, allowedValues: map[string][]string{}}
		for _, tag := range words[1:] {
			name, value, _ := strings.Cut(tag, ":")
			if priority, err := strconv.ParseUint(value, 10, 64); name == "priority" && err == nil {
				mirror.priority = priority
			}
			for _, field := range targetFields[name] {
				mirror.allowedValues["Target-"+field] = append(mirror.allowedValues["Target-"+field], value)
			}
		}
		mirrors = append(mirrors, mirror)
	}
	slices.SortStableFunc(mirrors, func(a, b Mirror) int { return cmp.Compare(a.priority, b.priority) })
	return mirrors
}

// formatListFileName returns the name under which apt stores the file at uri.
func formatListFileName(uri string) string {
	_, location, _ := strings.Cut(RemoveCredentials(strings.TrimSuffix(uri, "/")), ":")
	// apt omits the brackets of an IPv6 address.
	location = strings.NewReplacer("[", "", "]", "").Replace(strings.TrimPrefix(location, "//"))
	var name strings.Builder
	for _, character := range []byte(location) {
		if character <= ' ' || character > '~' || strings.IndexByte(`!"#$%&*<=>@\^_{|}~`, character) >= 0 {
			fmt.Fprintf(&name, "%%%02x", character)
		} else {
			name.WriteByte(character)
		}
	}
	return strings.ReplaceAll(name.String(), "/", "_")
}
