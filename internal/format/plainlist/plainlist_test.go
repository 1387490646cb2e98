package plainlist

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"pkgswarm/internal/format/index"
)

func hashNumber(number int) index.Hash { return sha256.Sum256(fmt.Append(nil, number)) }

func TestLookupFindsExactlyTheEncodedEntries(t *testing.T) {
	forms := map[index.Hash]Form{}
	for entryCount := range 40 {
		list := Encode(forms)
		for number := range 41 {
			if expected, actual := forms[hashNumber(number)], Lookup(list, hashNumber(number)); actual != expected {
				t.Fatalf("entry %d of %d: expected %v, actual %v", number, entryCount, expected, actual)
			}
		}
		forms[hashNumber(entryCount)] = Form{SHA256: hashNumber(-entryCount), Size: 1 << entryCount}
	}
}

func TestLookupIgnoresTruncatedEntriesAndOtherVersions(t *testing.T) {
	list := Encode(map[index.Hash]Form{hashNumber(1): {SHA256: hashNumber(2), Size: 12345}})
	invalidLists := [][]byte{bytes.Replace(list, []byte(" 1\n"), []byte(" 2\n"), 1)}
	for length := range list {
		invalidLists = append(invalidLists, list[:length])
	}
	for _, invalid := range invalidLists {
		if actual := Lookup(invalid, hashNumber(1)); actual != (Form{}) {
			t.Errorf("list %q: expected no entry, actual %v", invalid, actual)
		}
	}
}
