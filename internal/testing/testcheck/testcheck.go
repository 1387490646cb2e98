// Package testcheck holds the assertions that the tests of several packages share.
package testcheck

import (
	"errors"
	"time"
)

const (
	conditionTimeout = time.Minute
	pollInterval     = 2 * time.Millisecond
)

// Reporter is the part of [testing.TB] that a property test also has.
type Reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t Reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("expected no error, actual %v", err)
	}
}

// RequireError ends the test unless actual wraps expected.
func RequireError(t Reporter, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

// WaitUntil polls isSatisfied, and ends the test if it stays false for a minute.
func WaitUntil(t Reporter, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(conditionTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: expected %s", conditionTimeout, description)
		}
	}
}
