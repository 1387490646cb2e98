// Package policy decides which consistent archives a publish refuses, because apt would ignore or reject them.
// It does no I/O and reads no clock.
package policy

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/storage/catalog"
)

// aptMaxFutureTime is how far a Date may be ahead of the clock before apt rejects it.
const aptMaxFutureTime = 10 * time.Second

// LookupFunc returns the published entry at filePath that a publish must respect.
type LookupFunc func(filePath string) (catalog.Record, bool, error)

// ClockRange holds the times that may be the current one. A suite must be valid at both.
type ClockRange struct {
	Earliest, Latest time.Time
	// Majority is the one of them on which most servers agree. It decides on a warning.
	Majority time.Time
	// Note is a suffix for messages. It is empty if the times are equal.
	Note string
}

// DateRules checks the dates of suites. A suite's name is the path of its directory below dists/.
type DateRules struct {
	// AllowOlderDate names the suites whose Date may be older than the published one.
	AllowOlderDate []string
	// AllowExpired names the suites whose Valid-Until may have passed.
	AllowExpired []string
	// RefusesFutureDate is set to refuse a Date in the future, which otherwise gives a warning.
	RefusesFutureDate bool
}

// CheckValidityPeriods compares the Date and Valid-Until of releases, which is keyed by path, with clock.
func (r DateRules) CheckValidityPeriods(
	releases map[string]*debian.Release, clock ClockRange,
) (warnings []string, _ error) {
	var result findings
	if !r.RefusesFutureDate {
		clock.Earliest = clock.Majority
	}
	for _, releasePath := range slices.Sorted(maps.Keys(releases)) {
		release, suite := releases[releasePath], parseSuiteName(releasePath)
		if release.DateError != nil {
			result.warnings = append(result.warnings,
				fmt.Sprintf("%s: apt ignores its Date with a warning: %v", releasePath, release.DateError))
		}
		if release.Date.Sub(clock.Earliest) > aptMaxFutureTime {
			result.addDefect(!r.RefusesFutureDate,
				fmt.Sprintf("%s: Date %s is in the future; apt rejects it until then%s",
					releasePath, release.Date.Format(time.RFC1123), clock.Note),
				"correct the signer's clock and sign the suite again")
		}
		if !release.ValidUntil.IsZero() && release.ValidUntil.Before(clock.Latest) {
			result.addDefect(slices.Contains(r.AllowExpired, suite),
				fmt.Sprintf("%s: Valid-Until %s has passed; apt rejects it%s",
					releasePath, release.ValidUntil.Format(time.RFC1123), clock.Note),
				fmt.Sprintf("sign the suite again, or pass --allow-expired %q", suite))
		}
	}
	return result.warnings, errors.Join(result.refusals...)
}

// CheckOrder refuses a Release file that is older than the published one, because apt would silently ignore it.
func (r DateRules) CheckOrder(releases map[string]*debian.Release, lookup LookupFunc) (warnings []string, _ error) {
	var result findings
	for _, releasePath := range slices.Sorted(maps.Keys(releases)) {
		date, publishedDate := releases[releasePath].Date, readPublishedDate(lookup, releasePath)
		if !ConvertDateToModTime(date).Before(publishedDate) {
			continue
		}
		dateText, suite := "Date "+date.Format(time.RFC1123), parseSuiteName(releasePath)
		if date.IsZero() {
			dateText = "a missing or malformed Date"
		}
		result.addDefect(slices.Contains(r.AllowOlderDate, suite),
			fmt.Sprintf("%s: %s is older than the published %s, so apt would ignore it",
				releasePath, dateText, publishedDate.UTC().Format(time.RFC1123)),
			fmt.Sprintf("sign the suite again with a new date, or pass --allow-older-date %q", suite))
	}
	return result.warnings, errors.Join(result.refusals...)
}

type findings struct {
	warnings []string
	refusals []error
}

// addDefect adds a warning if isAllowed, and otherwise a refusal that ends with remedy.
func (f *findings) addDefect(isAllowed bool, description, remedy string) {
	if isAllowed {
		f.warnings = append(f.warnings, description)
	} else {
		f.refusals = append(f.refusals, fmt.Errorf("%s; %s", description, remedy))
	}
}

func parseSuiteName(releasePath string) string {
	return strings.TrimPrefix(path.Dir(releasePath), debian.DistsDirectory+"/")
}

// ConvertDateToModTime returns the earliest ModTime for the zero time. apt also takes a suite without a valid Date
// for older than any other.
func ConvertDateToModTime(date time.Time) time.Time { return time.Unix(max(1, date.Unix()), 0) }

// FormatReleasePath returns the path of the Release file in the directory of filePath.
func FormatReleasePath(filePath string) string { return path.Join(path.Dir(filePath), "Release") }

// readPublishedDate returns the zero time if the file was not published. It uses only
// the index, because a restored or second origin lacks the published content.
func readPublishedDate(lookup LookupFunc, releasePath string) time.Time {
	record, isFound, _ := lookup(releasePath)
	sibling, hasSibling, _ := lookup(FormatReleasePath(releasePath))
	if hasSibling && sibling.Retired == record.Retired {
		return sibling.ModTime
	}
	// The published suite may have had only the other one of its two Release files.
	signed, hasSigned, _ := lookup(path.Join(path.Dir(releasePath), "InRelease"))
	switch {
	case isFound && !record.Retired:
	case hasSibling && !sibling.Retired:
		return sibling.ModTime
	case hasSigned && !signed.Retired:
		return signed.ModTime
	}
	return record.ModTime
}
