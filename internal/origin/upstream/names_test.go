package upstream

import (
	"testing"
	"time"
)

func TestReleaseReplacesOnlyOneOfItsSuiteOrOneThatNamesTheDirectoryWorse(t *testing.T) {
	newRecord := func(suite, codename string, day int) suiteRecord {
		return suiteRecord{releaseNames: releaseNames{suite, codename}, Date: time.Unix(int64(day)*86400, 0)}
	}
	for _, test := range []struct {
		directory       string
		published, next suiteRecord
		expected        string
	}{
		{"any", suiteRecord{}, newRecord("stable", "one", 1), "accepted"},
		{"any", newRecord("stable", "one", 1), newRecord("oldstable", "one", 2), "accepted"},
		{"any", newRecord("stable", "one", 1), newRecord("testing", "two", 2), "refused"},
		{"one", newRecord("stable", "one", 1), newRecord("oldstable", "one", 2), "accepted"},
		{"one", newRecord("stable", "one", 1), newRecord("stable", "two", 2), "refused"},
		{"one", newRecord("testing", "two", 2), newRecord("stable", "one", 1), "corrected"},
		{"one", newRecord("one", "one", 1), newRecord("one-proposed", "one", 2), "refused"},
		{"one", newRecord("one-proposed", "one", 2), newRecord("one", "one", 1), "corrected"},
		{"stable", newRecord("stable", "one", 1), newRecord("stable", "two", 2), "accepted"},
		{"stable", newRecord("stable", "one", 2), newRecord("stable", "one", 1), "refused"},
		{"stable", newRecord("stable", "one", 1), newRecord("", "", 2), "refused"},
		{"one/updates", newRecord("stable", "one", 1), newRecord("oldstable", "one", 2), "accepted"},
		{"one/updates", newRecord("stable", "one", 1), newRecord("stable", "two", 2), "refused"},
		{"one/updates", newRecord("security", "one/updates", 2), newRecord("one", "one", 1), "refused"},
		{"one/updates", newRecord("security", "two", 2), newRecord("one", "one", 1), "refused"},
		{"one/updates", newRecord("one/updates", "one", 1), newRecord("one", "one", 2), "refused"},
		{"one/updates", newRecord("one", "one", 2), newRecord("security", "one/updates", 1), "corrected"},
		{"a/7.0", newRecord("a", "a/7.0", 1), newRecord("a", "a/8.0", 2), "refused"},
	} {
		actual := "accepted"
		if isCorrection, err := test.published.checkSuccessor(test.next, test.directory); err != nil {
			actual = "refused"
		} else if isCorrection {
			actual = "corrected"
		}
		if actual != test.expected {
			t.Errorf("%s after %s in %s: expected %s, actual %s",
				test.next, test.published, test.directory, test.expected, actual)
		}
	}
}
