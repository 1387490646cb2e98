package index

import (
	"testing"
	"time"
)

func TestUndoAfterTheLastExpiryIsNoExpiry(t *testing.T) {
	earlier, expired, later := Hash{1}, Hash{2}, Hash{3}
	roster := Roster{Sequence: legacySequenceLimit, Withdrawn: []Hash{earlier, expired, later}}
	removeWithdrawal := func(contentHash Hash, seconds int64, assigned ...Setting) {
		previous := roster
		roster = previous.Clone()
		roster.RemoveWithdrawal(contentHash)
		roster.RecordChanges(previous, time.Unix(seconds, 0), assigned...)
	}
	expectExpiry := func(contentHash Hash, expected bool) {
		t.Helper()
		if actual := roster.MayHaveExpired(contentHash); actual != expected {
			t.Errorf("expiry of %s: expected %t, actual %t", contentHash, expected, actual)
		}
	}
	removeWithdrawal(earlier, 1)
	expectExpiry(earlier, false)
	removeWithdrawal(expired, 2, ExpirySetting)
	removeWithdrawal(later, 3)
	expectExpiry(expired, true)
	expectExpiry(later, false)
}
