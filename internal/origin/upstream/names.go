package upstream

import (
	"fmt"
	"path"
	"time"
)

// releaseNames has the fields of a release that name its suite.
type releaseNames struct {
	Suite    string `json:"suite,omitempty"`
	Codename string `json:"codename,omitempty"`
}

// nameMatch tells which field of a release names its directory. A higher value is stronger evidence, because
// several suites can share a Codename.
type nameMatch int

const (
	noMatch nameMatch = iota
	// parentMatch is the name "a" for the directory "a/updates". apt accepts it, but the suite "a" has it too.
	parentMatch
	codenameMatch
	suiteMatch
)

func (n releaseNames) String() string {
	return fmt.Sprintf("Suite %q and Codename %q", n.Suite, n.Codename)
}

func (n releaseNames) matchDirectory(suiteName string) nameMatch {
	switch parentName := path.Dir(suiteName); {
	case n.Suite == suiteName:
		return suiteMatch
	case n.Codename == suiteName:
		return codenameMatch
	case n.Suite == parentName || n.Codename == parentName:
		return parentMatch
	default:
		return noMatch
	}
}

// describeMismatch returns "" unless n has names, and none is suiteName.
func (n releaseNames) describeMismatch(suiteName string) string {
	if n == (releaseNames{}) || n.matchDirectory(suiteName) != noMatch {
		return ""
	}
	return fmt.Sprintf("the release has %s, which do not name its directory", n)
}

// checkSuccessor returns an error unless next may replace r in the directory suiteName. isCorrection is set if next
// names the directory itself, and better than r, which was then another suite's release, so that the dates do not
// compare.
func (r suiteRecord) checkSuccessor(next suiteRecord, suiteName string) (isCorrection bool, err error) {
	if r.releaseNames != (releaseNames{}) {
		match, nextMatch := r.matchDirectory(suiteName), next.matchDirectory(suiteName)
		hasEqualField := r.Suite != "" && r.Suite == next.Suite || r.Codename != "" && r.Codename == next.Codename
		if nextMatch > max(match, parentMatch) {
			return true, nil
		}
		if nextMatch < match || !hasEqualField {
			return false, fmt.Errorf("the release is of another suite: it has %s, and the published one has %s",
				next.releaseNames, r.releaseNames)
		}
	}
	if next.Date.Before(r.Date) {
		return false, fmt.Errorf("the release has the Date %s, and is older than the published one of %s",
			next.Date.Format(time.RFC1123), r.Date.Format(time.RFC1123))
	}
	return false, nil
}
