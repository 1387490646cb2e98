package aptmethod

import "testing"

func TestEachArchiveHasItsOwnMarkerAddress(t *testing.T) {
	namesByAddress := map[string]string{}
	for _, name := range []string{"", "a", "a-", "a--"} {
		address := formatMarkerAddress(name)
		if otherName, isUsed := namesByAddress[address]; isUsed {
			t.Errorf("archives %q and %q: expected different addresses, actual %q for both", otherName, name, address)
		}
		namesByAddress[address] = name
	}
}
