package debian

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

// utcZonePattern matches the only zones that apt accepts.
var utcZonePattern = regexp.MustCompile(` (?:GMT|UTC|Z|[+-]?0+)$`)

// dateLayouts holds the three formats of RFC 9110, section 5.6.7, with "Z" in place of the zone.
// apt also accepts the full name of a month, and "Sept".
var dateLayouts = []string{
	"Mon, 2 Jan 2006 15:4:5 Z", "Monday, 2-Jan-06 15:4:5 Z", "Mon Jan 2 15:4:5 2006",
	"Mon, 2 January 2006 15:4:5 Z", "Monday, 2-January-06 15:4:5 Z", "Mon January 2 15:4:5 2006",
}

// parseDate accepts the dates that apt accepts. It returns the zero time for an empty text.
func parseDate(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	normalized := utcZonePattern.ReplaceAllString(strings.Join(strings.Fields(text), " "), " Z")
	normalized = strings.Replace(normalized, " Sept ", " Sep ", 1)
	for _, layout := range dateLayouts {
		if date, err := time.Parse(layout, normalized); err == nil {
			return date, nil
		}
	}
	return time.Time{}, fmt.Errorf("%w: date %.80q is not in the form that 'date -Ru' prints", ErrMalformed, text)
}
