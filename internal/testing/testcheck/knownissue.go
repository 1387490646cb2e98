package testcheck

import "testing"

// ExpectKnownIssue makes the calling test an expected failure, which the README must name.
// The test fails once isFixed is true. format describes the correct and the actual behavior.
func ExpectKnownIssue(t testing.TB, isFixed bool, format string, arguments ...any) {
	t.Helper()
	if isFixed {
		t.Errorf("the known issue no longer occurs; require that, and update the README: "+format, arguments...)
		return
	}
	TolerateKnownIssue(t, format, arguments...)
}

// TolerateKnownIssue records an occurrence of an intermittent issue. The README must name the calling test.
func TolerateKnownIssue(t testing.TB, format string, arguments ...any) {
	t.Helper()
	t.Logf("expected failure: "+format, arguments...)
}
