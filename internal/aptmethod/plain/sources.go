package plain

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"pault.ag/go/debian/version"

	"pkgswarm/internal/format/debian"
)

// componentPattern matches the name of the Packages list of a component. Its group is the component's prefix.
var componentPattern = regexp.MustCompile(`^(.*_)binary-[a-z0-9-]+_Packages$`)

// source is one of apt's Packages lists.
type source struct {
	// component is zero for a flat repository, and for one without a release file.
	component component
	path      string
	// offers is keyed by package name. It is nil until the list has been read.
	offers  map[string][]offer
	readErr error
}

// offer is a version of a package.
type offer struct{ version, architecture string }

// listSources returns the Packages lists in listsDirectory, or nil if it cannot read all of that directory.
func listSources(listsDirectory string) (sources []*source) {
	entries, err := os.ReadDir(listsDirectory)
	if err != nil {
		return nil
	}
	var suitePrefixes []string
	for _, entry := range entries {
		if prefix, isRelease := strings.CutSuffix(entry.Name(), "Release"); isRelease {
			suitePrefixes = append(suitePrefixes, strings.TrimSuffix(prefix, "In"))
		}
	}
	for _, entry := range entries {
		name := debian.TrimCompression(entry.Name())
		if !strings.HasSuffix(name, "_Packages") {
			continue
		}
		current := &source{path: filepath.Join(listsDirectory, entry.Name())}
		if match := componentPattern.FindStringSubmatch(name); match != nil {
			for _, prefix := range suitePrefixes {
				if strings.HasPrefix(match[1], prefix) && len(prefix) > len(current.component.suitePrefix) {
					current.component = component{prefix, match[1]}
				}
			}
		}
		sources = append(sources, current)
	}
	return sources
}

// mayOffer reports whether the list is unreadable, or has an entry that apt may merge with the requested version.
func (s *source) mayOffer(name string, requested offer) bool {
	if s.offers == nil {
		s.offers = map[string][]offer{}
		s.readErr = s.readOffers()
	}
	return s.readErr != nil || slices.ContainsFunc(s.offers[name], requested.mayEqual)
}

func (s *source) readOffers() error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := debian.Decompress(s.path, file)
	if err != nil {
		return err
	}
	defer content.Close()
	return debian.ReadVersions(content, func(name, versionText, architecture []byte) {
		key := strings.ToLower(string(name))
		s.offers[key] = append(s.offers[key], offer{string(versionText), string(architecture)})
	})
}

// mayEqual compares versions as apt does, for which 2 and 0:02 are the same.
func (o offer) mayEqual(other offer) bool {
	if o.architecture != other.architecture && o.architecture != "all" && other.architecture != "all" {
		return false
	}
	left, leftErr := version.Parse(o.version)
	right, rightErr := version.Parse(other.version)
	return leftErr != nil || rightErr != nil || version.Compare(left, right) == 0
}
