// Package plainlist defines Plain-Hashes, the index in which an archive signs the plain form of each package:
//
//	Plain-Hashes 1
//	# revision 2
//	PUBLISHED_SHA256 PLAIN_SHA256 PLAIN_SIZE
//
// The lines after the header are sorted, so a lookup parses only a few of them.
package plainlist

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"pkgswarm/internal/format/index"
)

const (
	// FirstLine identifies a list of any revision.
	FirstLine = "Plain-Hashes 1\n"
	// Header starts a list that has entries for this program. Release 0.3.0 wrote no revision, and its hashes may
	// cover data that dpkg does not read. It reads a list with a revision, because that line sorts before the entries.
	Header = FirstLine + "# revision 2\n"
)

// Form describes the plain form of a package. The zero value stands for none.
type Form struct {
	SHA256 index.Hash
	Size   int64
}

// FormatLine returns the entry of the package whose published file has publishedHash.
func FormatLine(publishedHash index.Hash, form Form) string {
	return fmt.Sprintf("%s %s %d\n", publishedHash, form.SHA256, form.Size)
}

// ParseLine is the inverse of [FormatLine].
func ParseLine(line string) (publishedHash index.Hash, form Form, isValid bool) {
	fields := strings.Fields(line)
	if len(fields) != 3 || !strings.HasSuffix(line, "\n") {
		return publishedHash, Form{}, false
	}
	var err error
	form.Size, err = strconv.ParseInt(fields[2], 10, 64)
	if err != nil || form.Size < 0 || publishedHash.UnmarshalText([]byte(fields[0])) != nil ||
		form.SHA256.UnmarshalText([]byte(fields[1])) != nil {
		return publishedHash, Form{}, false
	}
	return publishedHash, form, true
}

// Encode returns the list of forms, which is keyed by the hash of the published file.
func Encode(forms map[index.Hash]Form) []byte {
	lines := make([]string, 0, len(forms))
	for publishedHash, form := range forms {
		lines = append(lines, FormatLine(publishedHash, form))
	}
	slices.Sort(lines)
	return []byte(Header + strings.Join(lines, ""))
}

// Lookup returns the entry of publishedHash in list, or the zero Form.
func Lookup(list []byte, publishedHash index.Hash) Form {
	entries, hasHeader := bytes.CutPrefix(list, []byte(Header))
	if !hasHeader {
		return Form{}
	}
	findLine := func(offset int) []byte {
		line := entries[bytes.LastIndexByte(entries[:offset], '\n')+1:]
		return line[:bytes.IndexByte(line, '\n')+1]
	}
	key := []byte(publishedHash.String())
	offset := sort.Search(len(entries), func(offset int) bool { return bytes.Compare(findLine(offset), key) >= 0 })
	if actualHash, form, isValid := ParseLine(string(findLine(offset))); isValid && actualHash == publishedHash {
		return form
	}
	return Form{}
}
