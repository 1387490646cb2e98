// Package plain decides for which of apt's requests the method may deliver a package's plain form, and saves that form.
// docs/reference/apt.md has the rules, and docs/reference/security.md what they protect.
package plain

import (
	"os"
	"strings"

	"pkgswarm/internal/aptconfig"
)

// linkSuffix follows a package's name in the second link to its plain form. The next run of apt deletes the first,
// because of its size. If dpkg was interrupted, the base of the delta may be gone by then.
const linkSuffix = ".plain"

// IsListPath reports whether outputPath is apt's name for a Plain-Hashes index.
func IsListPath(outputPath string) bool {
	return strings.HasSuffix(outputPath, "_"+aptconfig.PlainListName)
}

// SaveFile calls writeVerified with another path, and then links that file to outputPath, where apt's own method
// would resume a part of it as the published file. It first writes the record that apt's hooks read.
func SaveFile(outputPath, publishedHash string, writeVerified func(linkPath string) error) error {
	linkPath := outputPath + linkSuffix
	err := os.WriteFile(outputPath+aptconfig.PlainRecordSuffix, []byte(publishedHash+"\n"), 0o644)
	if err == nil {
		err = writeVerified(linkPath)
	}
	if err == nil {
		os.Remove(outputPath)
		if os.Link(linkPath, outputPath) != nil {
			err = os.Rename(linkPath, outputPath) // The file system has no hard links.
		}
	}
	if err != nil {
		RemoveRecord(outputPath)
	}
	return err
}

// OpenSavedFile opens the unverified file that an earlier [SaveFile] for outputPath has left.
func OpenSavedFile(outputPath string) (*os.File, error) { return os.Open(outputPath + linkSuffix) }

// RemoveRecord deletes what an earlier [SaveFile] for outputPath has left. apt requests the package again only
// after it has deleted the plain form.
func RemoveRecord(outputPath string) {
	if os.Remove(outputPath+aptconfig.PlainRecordSuffix) == nil {
		os.Remove(outputPath + linkSuffix)
	}
}
