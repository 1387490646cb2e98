package hold

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/testing/testcheck"
)

func formatRelease(fields string, day int) string {
	return fmt.Sprintf("%s\nDate: %s\n", fields, time.Date(2024, 1, day, 0, 0, 0, 0, time.UTC).Format(time.RFC1123))
}

func parseRelease(t *testing.T, text string, signerIDs ...string) debian.ReleaseIdentity {
	t.Helper()
	release, err := debian.ReadReleaseIdentity(strings.NewReader(text))
	testcheck.RequireNoError(t, err)
	release.SignerIDs = signerIDs
	return release
}

func TestOnlyALaterVersionOfAHeldSuiteViolatesTheHold(t *testing.T) {
	const fields = "Origin: A\nSuite: stable\nCodename: one"
	held := []debian.ReleaseIdentity{parseRelease(t, formatRelease(fields, 5), "1", "2")}
	for name, test := range map[string]struct {
		release  debian.ReleaseIdentity
		expected bool
	}{
		"held version":      {parseRelease(t, formatRelease(fields, 5), "1"), false},
		"earlier":           {parseRelease(t, formatRelease(fields, 4), "1"), false},
		"later":             {parseRelease(t, formatRelease(fields, 6), "2", "3"), true},
		"same date":         {parseRelease(t, formatRelease(fields+"\nVersion: 2", 5), "1"), true},
		"no date":           {parseRelease(t, fields+"\n", "1"), true},
		"detached":          {parseRelease(t, formatRelease(fields, 6)), true},
		"new codename":      {parseRelease(t, formatRelease("Origin: A\nSuite: stable\nCodename: two", 6), "1"), true},
		"new suite name":    {parseRelease(t, formatRelease("Origin: A\nSuite: old\nCodename: one", 6), "1"), true},
		"other suite":       {parseRelease(t, formatRelease("Origin: A\nSuite: security", 6), "1"), false},
		"other origin":      {parseRelease(t, formatRelease("Origin: B\nSuite: stable", 6), "1"), false},
		"other signing key": {parseRelease(t, formatRelease(fields, 6), "3"), false},
	} {
		if actual := isLaterThanHeld(test.release, held); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}

func TestSuitesWithOneCodenameAreComparedSeparately(t *testing.T) {
	parse := func(suite string, day int) debian.ReleaseIdentity {
		return parseRelease(t, formatRelease("Codename: one\nSuite: "+suite, day), "1")
	}
	held := []debian.ReleaseIdentity{parse("one", 3), parse("one-updates", 7)}
	for _, test := range []struct {
		suite    string
		day      int
		expected bool
	}{
		{"one", 5, true}, {"one", 2, false}, {"one-updates", 5, false}, {"one-updates", 8, true},
		{"one-security", 8, false}, {"oldstable", 5, true}, {"oldstable", 2, false},
	} {
		if actual := isLaterThanHeld(parse(test.suite, test.day), held); actual != test.expected {
			t.Errorf("%s of day %d: expected %t, actual %t", test.suite, test.day, test.expected, actual)
		}
	}
}

func TestReleaseThatCannotBeIdentifiedIsLater(t *testing.T) {
	hold := Hold{overrides: aptprotocol.Overrides{
		HeldReleases: []debian.ReleaseIdentity{parseRelease(t, formatRelease("Suite: s\nVersion: 1", 5), "1")},
	}}
	releasePath := filepath.Join(t.TempDir(), "Release")
	for _, text := range []string{
		formatRelease("Suite: s", 6), formatRelease("Suite: s\x00", 6), formatRelease("Suite: s\rVersion: 2", 6),
		formatRelease("Suite: s\r\r", 6), formatRelease("\r\r\nSuite: s", 6),
		formatRelease("Suite: other", 6) + "no colon\n", formatRelease("Suite: s\nno colon", 4),
	} {
		testcheck.RequireNoError(t, os.WriteFile(releasePath, []byte(text), 0o644))
		if !hold.isLaterRelease(releasePath, releasePath) {
			t.Errorf("unsigned release %q: expected a later one", text)
		}
	}
}

func TestRemoveLaterListsKeepsTheListsOfOtherSuites(t *testing.T) {
	const fields = "Origin: A\nSuite: s"
	hold := Hold{overrides: aptprotocol.Overrides{
		IsOnHold: true, HeldReleases: []debian.ReleaseIdentity{parseRelease(t, formatRelease(fields, 5))},
	}}
	directory := t.TempDir()
	for name, content := range map[string]string{
		"a_dists_s_Release": formatRelease(fields, 6), "a_dists_s_Release.gpg": "", "a_dists_s_main_Packages": "",
		"a_dists_s_updates_InRelease": formatRelease("Origin: A\nSuite: s/updates", 6),
		"a_dists_s_updates_Packages":  "",
		"b_dists_s_InRelease":         formatRelease(fields, 5),
		"b_dists_s_main_Packages":     "",
	} {
		testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	testcheck.RequireError(t, hold.CheckLists(directory), ErrLaterLists)
	_, err := hold.RemoveLaterLists(directory)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, hold.CheckLists(directory))
	expected := []string{
		"a_dists_s_updates_InRelease", "a_dists_s_updates_Packages", "b_dists_s_InRelease", "b_dists_s_main_Packages",
	}
	if actual := listNames(directory); !slices.Equal(expected, actual) {
		t.Errorf("remaining lists: expected %v, actual %v", expected, actual)
	}
}

func TestUnreadableRecordIsAHoldUnlessTheMarkerDisprovesIt(t *testing.T) {
	const record, list, marker = aptconfig.OverridesName, aptconfig.WithdrawnListName, aptconfig.HoldMarkerName
	for name, test := range map[string]struct {
		names    []string
		expected bool
	}{
		"no record":            {nil, false},
		"record of f16bded":    {[]string{record}, true},
		"list without marker":  {[]string{record, list}, false},
		"list and marker":      {[]string{record, list, marker}, true},
		"marker of a lost one": {[]string{marker}, true},
	} {
		directory := t.TempDir()
		for _, fileName := range test.names {
			testcheck.RequireNoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte("{"), 0o644))
		}
		configuration := aptconfig.ParseConfiguration([]string{
			"Dir=" + t.TempDir(), "Acquire::pkgswarm::State-Directory=" + directory,
		})
		if actual := Read(configuration).IsActive(); actual != test.expected {
			t.Errorf("%s: expected hold %t, actual %t", name, test.expected, actual)
		}
	}
}
