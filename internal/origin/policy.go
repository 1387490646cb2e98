package origin

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/storage/catalog"
)

const (
	// aptMaxFutureTime is how far a Date may be ahead of the clock before apt rejects it.
	aptMaxFutureTime = 10 * time.Second
	// maxPlausibleClockError separates a Date that some machine may have accepted from one that none has.
	maxPlausibleClockError = 24 * time.Hour
)

// lookupFunc returns the published entry at filePath that a publish must respect.
type lookupFunc func(filePath string) (catalog.Record, bool, error)

func (p *publication) addWarning(format string, arguments ...any) {
	p.result.Warnings = appendMissing(p.result.Warnings, []string{fmt.Sprintf(format, arguments...)})
}

// omitWithdrawnFiles keeps withdrawn content, and so its numbers, out of the generation.
func (p *publication) omitWithdrawnFiles() {
	p.omittedPaths = map[index.Hash]string{}
	p.source.Files = slices.DeleteFunc(p.source.Files, func(file archive.File) bool {
		isWithdrawn := p.importer.withdrawn[file.SHA256]
		if isWithdrawn {
			p.omittedPaths[file.SHA256] = file.Path
			p.addWarning("%s is withdrawn and was omitted; remove it from the archive, or mirrors keep serving it",
				file.Path)
		}
		return isWithdrawn
	})
}

// hasOmittedRestoredFile reports whether the withdrawal of an omitted file was undone during the publish.
func (p *publication) hasOmittedRestoredFile() bool {
	if len(p.omittedPaths) == 0 {
		return false
	}
	// An undo that began before the commit ends first. A later one finds the omission and warns.
	p.rosterMutex.Lock()
	defer p.rosterMutex.Unlock()
	return len(slices.DeleteFunc(slices.Collect(maps.Keys(p.omittedPaths)), p.states.Roster().IsWithdrawn)) > 0
}

// startsEpoch reports whether a stolen key may have signed the catalog's generation.
func (o *origin) startsEpoch() bool {
	return index.ComputeEpoch(o.catalog.Generation()) < o.states.State().Certificate.Epoch
}

// readCorrectedTime returns the local time, unless a majority of the origin and the voters agrees on another one.
// clockNote is then a suffix for messages that names both times.
func (o *origin) readCorrectedTime() (now time.Time, clockNote string) {
	if median, err := o.proposer.ReadMedianTime(); err == nil && time.Until(median).Abs() > quorum.MaxClockError {
		return median, fmt.Sprintf(" (the voters' clocks show %s and the origin's %s; correct the wrong ones)",
			median.UTC().Format(time.RFC1123), time.Now().UTC().Format(time.RFC1123))
	}
	return time.Now(), ""
}

// readClockRange returns the earlier and the later one of the local and the corrected time. Either may be the
// right one, so a publish with a keyring accepts only what apt accepts at both.
func (o *origin) readClockRange() (earliest, latest time.Time, clockNote string) {
	corrected, clockNote := o.readCorrectedTime()
	now := time.Now()
	if corrected.Before(now) {
		return corrected, now, clockNote
	}
	return now, corrected, clockNote
}

// checkDates warns about the dates that apt ignores or rejects. With a keyring, it refuses the latter.
func (p *publication) checkDates() error {
	earliest, latest, clockNote := p.readClockRange()
	if p.request.Keyring == "" {
		earliest, _ = p.readCorrectedTime()
		latest = earliest
	}
	var rejections []error
	for _, releasePath := range slices.Sorted(maps.Keys(p.source.Releases)) {
		release := p.source.Releases[releasePath]
		if release.DateError != nil {
			p.addWarning("%s: apt ignores its Date with a warning: %v", releasePath, release.DateError)
		}
		if release.Date.Sub(earliest) > aptMaxFutureTime {
			rejections = append(rejections, fmt.Errorf("%s: Date %s is in the future; apt rejects it until then%s",
				releasePath, release.Date.Format(time.RFC1123), clockNote))
		}
		if !release.ValidUntil.IsZero() && release.ValidUntil.Before(latest) {
			rejections = append(rejections, fmt.Errorf("%s: Valid-Until %s has passed; apt rejects it%s",
				releasePath, release.ValidUntil.Format(time.RFC1123), clockNote))
		}
	}
	if p.request.Keyring != "" {
		return errors.Join(rejections...)
	}
	for _, rejection := range rejections {
		p.addWarning("%v", rejection)
	}
	return nil
}

// checkDateOrder refuses a Release file that is older than the published one, because apt would silently ignore it.
func (p *publication) checkDateOrder(lookup lookupFunc) error {
	// The median only restricts the exception below, so it also counts if the clocks disagree.
	medianTime, _ := p.proposer.ReadMedianTime()
	for _, releasePath := range slices.Sorted(maps.Keys(p.source.Releases)) {
		date, publishedDate := p.source.Releases[releasePath].Date, readPublishedDate(lookup, releasePath)
		// If both dates are far ahead, this machine's clock may be the wrong one.
		correctsFutureDate := time.Until(publishedDate) >= maxPlausibleClockError &&
			publishedDate.Sub(medianTime) >= maxPlausibleClockError && time.Until(date) < maxPlausibleClockError
		if !convertDateToModTime(date).Before(publishedDate) {
			continue
		}
		dateText := "Date " + date.Format(time.RFC1123)
		if date.IsZero() {
			dateText = "a missing or malformed Date"
		}
		description := fmt.Sprintf("%s: %s is older than the published %s",
			releasePath, dateText, publishedDate.Format(time.RFC1123))
		if !correctsFutureDate {
			return fmt.Errorf("%s, so apt would ignore it; sign the suite again with a new date", description)
		}
		p.addWarning("%s, a future time by the servers' clocks; if they are behind, apt ignores the suite", description)
	}
	return nil
}

// readPublishedDate returns the zero time if the file was not published. It uses only
// the index, because a restored or second origin lacks the published content.
func readPublishedDate(lookup lookupFunc, releasePath string) time.Time {
	record, isFound, _ := lookup(releasePath)
	sibling, hasSibling, _ := lookup(formatReleasePath(releasePath))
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
