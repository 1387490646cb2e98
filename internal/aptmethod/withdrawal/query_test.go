package withdrawal

import (
	"maps"
	"testing"

	"pkgswarm/internal/format/aptprotocol"
)

func TestNewestStateEndsOnlySignedWithdrawalsAndNoneOnHold(t *testing.T) {
	known := aptprotocol.Withdrawals{"undone": "a", "unsigned": "b", "kept": "c"}
	before := aptprotocol.Withdrawals{"undone": "a", "kept": "c"}
	newest := aptprotocol.Withdrawals{"kept": "d", "missed": "e"}
	for isOnHold, expected := range map[bool]aptprotocol.Withdrawals{
		false: {"unsigned": "b", "kept": "d", "missed": "e"},
		true:  {"undone": "a", "unsigned": "b", "kept": "d", "missed": "e"},
	} {
		actual := combineWithdrawals(aptprotocol.Overrides{IsOnHold: isOnHold, Withdrawals: known}, before, newest)
		if !maps.Equal(expected, actual) {
			t.Errorf("on hold %t: expected %v, actual %v", isOnHold, expected, actual)
		}
	}
}
