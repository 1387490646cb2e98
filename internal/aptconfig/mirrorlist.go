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

// Mirror is a line of a mirror list.
type Mirror struct {
	URI      string
	priority uint64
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
		mirror := Mirror{URI: words[0], priority: math.MaxUint64}
		for _, tag := range words[1:] {
			name, value, _ := strings.Cut(tag, ":")
			if priority, err := strconv.ParseUint(value, 10, 64); name == "priority" && err == nil {
				mirror.priority = priority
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
