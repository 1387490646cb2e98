package origin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
)

const (
	// aptMaxFutureTime is how far a Date may be ahead of the clock before apt rejects it.
	aptMaxFutureTime = 10 * time.Second
	// maxPlausibleClockError separates a Date that some machine may have accepted from one that none has.
	maxPlausibleClockError = 24 * time.Hour
)

func (p *publication) addWarning(format string, arguments ...any) {
	p.result.Warnings = append(p.result.Warnings, fmt.Sprintf(format, arguments...))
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

// checkDates warns about the dates that apt ignores or rejects at the time now. With a keyring, it refuses the latter.
func (p *publication) checkDates(now time.Time) error {
	var rejections []error
	for _, releasePath := range slices.Sorted(maps.Keys(p.source.Releases)) {
		release := p.source.Releases[releasePath]
		if release.DateError != nil {
			p.addWarning("%s: apt ignores its Date with a warning: %v", releasePath, release.DateError)
		}
		if release.Date.Sub(now) > aptMaxFutureTime {
			rejections = append(rejections, fmt.Errorf("%s: Date %s is in the future; apt rejects it until then",
				releasePath, release.Date.Format(time.RFC1123)))
		}
		if !release.ValidUntil.IsZero() && release.ValidUntil.Before(now) {
			rejections = append(rejections, fmt.Errorf("%s: Valid-Until %s has passed; apt rejects it",
				releasePath, release.ValidUntil.Format(time.RFC1123)))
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
func (p *publication) checkDateOrder() error {
	for _, releasePath := range slices.Sorted(maps.Keys(p.source.Releases)) {
		date, publishedDate := p.source.Releases[releasePath].Date, p.readPublishedDate(releasePath)
		// If both dates are far ahead, this machine's clock may be the wrong one.
		correctsFutureDate := time.Until(publishedDate) >= maxPlausibleClockError &&
			time.Until(date) < maxPlausibleClockError
		if !date.IsZero() && date.Before(publishedDate) && !correctsFutureDate {
			return fmt.Errorf("%s: Date %s is older than the published %s, so apt would ignore it; "+
				"sign the suite again with a new date",
				releasePath, date.Format(time.RFC1123), publishedDate.Format(time.RFC1123))
		}
	}
	return nil
}

// readPublishedDate returns the zero time if the file was not published. It uses only
// the index, because a restored or second origin lacks the published content.
func (o *origin) readPublishedDate(releasePath string) time.Time {
	record, _, _ := o.catalog.Lookup(releasePath)
	sibling, hasSibling, _ := o.catalog.Lookup(formatReleasePath(releasePath))
	if hasSibling && sibling.Retired == record.Retired {
		return sibling.ModTime
	}
	return record.ModTime
}
