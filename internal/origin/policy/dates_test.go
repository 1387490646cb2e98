package policy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

const releasePath = "dists/stable/updates/InRelease"

var (
	now        = time.Date(2026, 1, 5, 10, 0, 0, 0, time.UTC)
	namedSuite = []string{"stable/updates"}
	otherSuite = []string{"stable"}
)

// formatOutcome returns "refused", "warned" or "accepted", and then the messages.
func formatOutcome(warnings []string, err error) string {
	switch {
	case err != nil:
		return fmt.Sprint("refused ", err)
	case len(warnings) > 0:
		return fmt.Sprint("warned ", warnings)
	}
	return "accepted"
}

func TestSuiteMustBeValidAtBothEndsOfTheClockRange(t *testing.T) {
	clock := ClockRange{Earliest: now, Majority: now, Latest: now.Add(time.Hour)}
	expired, future := debian.Release{ValidUntil: now.Add(time.Minute)}, debian.Release{Date: now.Add(time.Minute)}
	for _, test := range []struct {
		release  debian.Release
		rules    DateRules
		expected string
	}{
		{debian.Release{Date: now.Add(aptMaxFutureTime), ValidUntil: clock.Latest}, DateRules{}, "accepted"},
		{expired, DateRules{}, "refused"},
		{expired, DateRules{AllowExpired: otherSuite, AllowOlderDate: namedSuite}, "refused"},
		{expired, DateRules{AllowExpired: namedSuite, RefusesFutureDate: true}, "warned"},
		{future, DateRules{}, "warned"},
		{future, DateRules{AllowExpired: namedSuite, RefusesFutureDate: true}, "refused"},
	} {
		releases := map[string]*debian.Release{releasePath: &test.release}
		actual := formatOutcome(test.rules.CheckValidityPeriods(releases, clock))
		if !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%+v with %+v: expected %s, actual %s", test.release, test.rules, test.expected, actual)
		}
	}
}

func TestOlderDateIsRefusedUnlessItsSuiteIsNamed(t *testing.T) {
	lookup := func(filePath string) (catalog.Record, bool, error) {
		if filePath != releasePath {
			return catalog.Record{}, false, nil
		}
		return catalog.Record{Entry: index.Entry{Path: filePath, ModTime: now}}, true, nil
	}
	for _, test := range []struct {
		date     time.Time
		rules    DateRules
		expected string
	}{
		{now, DateRules{}, "accepted"},
		{now.Add(-time.Second), DateRules{}, "refused"},
		{now.AddDate(-10, 0, 0), DateRules{AllowOlderDate: otherSuite, AllowExpired: namedSuite}, "refused"},
		{time.Time{}, DateRules{}, "refused"},
		{now.Add(-time.Second), DateRules{AllowOlderDate: namedSuite}, "warned"},
	} {
		releases := map[string]*debian.Release{releasePath: {Date: test.date}}
		if actual := formatOutcome(test.rules.CheckOrder(releases, lookup)); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("Date %s with %+v: expected %s, actual %s", test.date, test.rules, test.expected, actual)
		}
	}
}
