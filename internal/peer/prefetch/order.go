package prefetch

import (
	"context"
	"fmt"
	"io"
	"path"
	"strings"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// Urgency orders the packages of a prefetch. The highest is fetched first.
type Urgency int

// The values of Urgency.
const (
	UrgencyNormal Urgency = iota
	// UrgencyPopular is for a package whose Priority puts it on nearly every machine.
	UrgencyPopular
	// UrgencySecurity is for a package of a suite whose name ends with "-security", which is apt's own test.
	UrgencySecurity
)

// ReadUrgencies returns the urgency that suites give each of entries, by path.
func ReadUrgencies(
	ctx context.Context, entries []index.Entry, suites []Suite, readEntry ReadFunc,
) (map[string]Urgency, error) {
	urgencies := map[string]Urgency{}
	for _, entry := range entries {
		urgencies[entry.Path] = UrgencyNormal
	}
	for _, suite := range suites {
		isSecurity := strings.HasSuffix(path.Dir(suite.Release.Path), "-security")
		err := suite.visitPackages(ctx, readEntry, func(available debian.Package) {
			switch urgency, isNeeded := urgencies[available.Path]; {
			case isNeeded && isSecurity:
				urgencies[available.Path] = UrgencySecurity
			case isNeeded && available.IsStandard:
				urgencies[available.Path] = max(urgency, UrgencyPopular)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return urgencies, nil
}

// visitPackages calls visit for each paragraph of the suite's Packages indexes.
func (s Suite) visitPackages(ctx context.Context, readEntry ReadFunc, visit func(debian.Package)) error {
	for _, entry := range s.Packages {
		err := readEntry(ctx, entry, func(content io.Reader) error {
			packages, err := debian.Decompress(entry.Path, content)
			if err != nil {
				return err
			}
			defer packages.Close()
			// The archive of serve can have unusable entries.
			reader := debian.IndexReader{OnDefect: func(error) {}}
			return reader.ReadPackages(packages, func(available debian.Package) error {
				visit(available)
				return nil
			})
		})
		if err != nil {
			return fmt.Errorf("read %s: %w", entry.Path, err)
		}
	}
	return nil
}
