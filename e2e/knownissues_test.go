package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestKnownIssuesAndExpectedFailuresNameTheSameScripts(t *testing.T) {
	scriptPaths, err := filepath.Glob("scenarios/*/*.py")
	testcheck.RequireNoError(t, err)
	markerPattern := regexp.MustCompile(`(?m)^# (expected|intermittent)-failure`)
	page, err := os.ReadFile("../docs/reference/known-issues.md")
	testcheck.RequireNoError(t, err)
	var linkedPaths []string
	for _, match := range regexp.MustCompile(`e2e/(scenarios/[\w/.-]+\.py)`).FindAllSubmatch(page, -1) {
		linkedPaths = append(linkedPaths, string(match[1]))
		if !slices.Contains(scriptPaths, string(match[1])) {
			t.Errorf("known-issues.md links %s, which does not exist", match[1])
		}
	}
	for _, path := range scriptPaths {
		source, err := os.ReadFile(path)
		testcheck.RequireNoError(t, err)
		if isMarked, isLinked := markerPattern.Match(source), slices.Contains(linkedPaths, path); isMarked != isLinked {
			t.Errorf("%s: has an expected failure: %t; is linked in known-issues.md: %t", path, isMarked, isLinked)
		}
	}
}
