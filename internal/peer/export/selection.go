package export

import (
	"fmt"
	"slices"
	"strings"

	"pkgswarm/internal/format/index"
)

// Selection lists the architectures, and "source", of a partial export. An empty one selects every file.
type Selection []string

// IncludesSection reports whether the export has the files of the index section name.
func (s Selection) IncludesSection(name string) bool {
	return len(s) == 0 || name == "" || slices.Contains(s, name)
}

// CheckArchitectures returns an error if head lacks one of s, because a misspelled name would empty the export.
func (s Selection) CheckArchitectures(head index.Head) error {
	names := []string{"all"}
	for _, section := range head.Sections {
		if section.Name != "" {
			names = append(names, section.Name)
		}
	}
	for _, architecture := range s {
		if !slices.Contains(names, architecture) {
			return fmt.Errorf("the archive has no architecture %q to export; expected one of %s",
				architecture, strings.Join(names, ", "))
		}
	}
	return nil
}
