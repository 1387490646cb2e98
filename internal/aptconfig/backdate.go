package aptconfig

import (
	"cmp"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/foreignfile"
)

// maxReleaseSize limits a release file in apt's lists.
const maxReleaseSize = 10_000_000

var (
	dateFieldPattern   = regexp.MustCompile(`(?mi)^Date[ \t]*:.*$`)
	signerFieldPattern = regexp.MustCompile(`(?mi)^Signed-By[ \t]*:`)
)

// backdatedModTime is the time of a backdated file. apt sends it in If-Modified-Since, so the mirror sends its file.
var backdatedModTime = time.Unix(1, 0)

// writeBackdatedRelease writes the suite's release files to target, with date as their Date.
//
// apt derives three restrictions from its present release file, which it does not verify again: the keys in Signed-By,
// that a signed suite stays signed, and the earliest Date. The copy keeps the first two, and lowers the third.
// Its signature is invalid, so apt downloads no index for it.
func (l Lists) writeBackdatedRelease(releasePath string, target Lists, date time.Time) error {
	if date.Before(backdatedModTime) {
		date = backdatedModTime
	}
	dateField := []byte("Date: " + date.UTC().Format(time.RFC1123))
	for _, path := range l.ListReleaseFiles(releasePath) {
		content, err := foreignfile.ReadFile(path, maxReleaseSize)
		if err != nil {
			return err
		}
		if strings.HasSuffix(path, ".gpg") {
			content = nil
		}
		content = dateFieldPattern.ReplaceAllLiteral(content, dateField)
		if err := writeBackdatedFile(target.LocateList(path), content); err != nil {
			return err
		}
	}
	return nil
}

func writeBackdatedFile(path string, content []byte) error {
	return cmp.Or(durable.WriteFile(path, content, 0o644), os.Chtimes(path, backdatedModTime, backdatedModTime))
}

// hasSignerRestriction reports whether the suite's present release file is signed, and names the keys of the next one.
func (l Lists) hasSignerRestriction(releasePath string) bool {
	content, _ := foreignfile.ReadFile(l.LocateRelease(releasePath), maxReleaseSize)
	return l.IsSigned(releasePath) && signerFieldPattern.Match(content)
}

// ResetSuite is like [Lists.RemoveSuite], but leaves a backdated release file if that has a Signed-By field.
// apt then accepts a release file of earliestDate or later, and only from those keys. Otherwise a signed suite keeps an
// empty Release.gpg file if expectsSignature is set. apt then refuses an unsigned release file even with trusted=yes.
func (l Lists) ResetSuite(releasePath string, earliestDate time.Time, expectsSignature bool) error {
	if !l.hasSignerRestriction(releasePath) && (!expectsSignature || !l.IsSigned(releasePath)) {
		return l.RemoveSuite(releasePath)
	}
	if err := l.RemoveIndexes(releasePath); err != nil {
		return err
	}
	if l.hasSignerRestriction(releasePath) {
		return l.writeBackdatedRelease(releasePath, l, earliestDate)
	}
	signaturePath := CutReleaseName(l.LocateList(releasePath)) + "Release.gpg"
	if err := writeBackdatedFile(signaturePath, nil); err != nil {
		return err
	}
	isSignature := func(path string) bool { return path == signaturePath }
	return removeInOrder(slices.DeleteFunc(l.ListReleaseFiles(releasePath), isSignature)...)
}
