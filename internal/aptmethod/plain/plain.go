// Package plain decides for which of apt's requests the method may deliver a package's plain form, and saves that form.
// docs/reference/apt.md has the rules, and docs/reference/security.md what they protect.
package plain

import (
	"cmp"
	"crypto/sha256"
	"net"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
)

// linkSuffix follows a package's name in the second link to its plain form. The next run of apt deletes the first,
// because of its size. If dpkg was interrupted, the base of the delta may be gone by then.
const linkSuffix = ".plain"

// listSuffixPattern matches what follows the component in the name of one of apt's lists.
var listSuffixPattern = regexp.MustCompile(`^binary-[a-z0-9-]+_` + aptconfig.PlainListName + `$`)

// Lists reads the Plain-Hashes indexes that apt has verified. One goroutine uses it.
type Lists struct {
	// partialDirectory is empty if this run of apt must get published files.
	partialDirectory, listsDirectory string
	// contents maps the common start of the names of a component's lists to their contents.
	contents map[string][][]byte
}

// NewLists returns the lists of the apt that has configuration.
func NewLists(configuration aptconfig.Configuration) *Lists {
	lists := &Lists{listsDirectory: configuration.ListsDirectory(), contents: map[string][][]byte{}}
	host, _, _ := net.SplitHostPort(configuration.Settings().GatewayAddress)
	if configuration.AllowsPlainPackages() && (host == "localhost" || net.ParseIP(host).IsLoopback()) {
		lists.partialDirectory = filepath.Join(configuration.ArchivesDirectory(), "partial")
	}
	return lists
}

// Lookup returns the plain form that may answer acquire, or the zero Form. archivePath is empty for a file of another
// repository. It reads only the lists of the source, suite and component from which apt takes the package.
func (l *Lists) Lookup(acquire child.Message, archivePath string) plainlist.Form {
	var publishedHash index.Hash
	outputPath := acquire.LookupValue("Filename")
	if filepath.Dir(outputPath) != l.partialDirectory || path.Ext(outputPath) != ".deb" || archivePath == "" ||
		publishedHash.UnmarshalText([]byte(strings.ToLower(acquire.LookupValue("Expected-SHA256")))) != nil {
		return plainlist.Form{}
	}
	suitePrefix := aptconfig.FormatListPrefix(
		acquire.LookupValue("Target-Repo-URI"), acquire.LookupValue("Target-Release"))
	prefix := suitePrefix + aptconfig.FormatListName(acquire.LookupValue("Target-Component")+"/")
	if _, isRead := l.contents[prefix]; !isRead {
		l.contents[prefix] = l.readLists(suitePrefix, prefix)
	}
	var form plainlist.Form
	for _, list := range l.contents[prefix] {
		form = cmp.Or(form, plainlist.Lookup(list, publishedHash))
	}
	return form
}

// readLists returns the lists of a component that match the suite's signed release file. apt has verified that
// signature. It can keep a list that the release file no longer has, or one of a suite without a signature.
func (l *Lists) readLists(suitePrefix, componentPrefix string) (lists [][]byte) {
	releasePath := filepath.Join(l.listsDirectory, suitePrefix+"InRelease")
	if _, err := os.Stat(releasePath); err != nil {
		releasePath = filepath.Join(l.listsDirectory, suitePrefix+"Release")
		if _, err := os.Stat(releasePath + ".gpg"); err != nil {
			return nil
		}
	}
	file, err := os.Open(releasePath)
	if err != nil {
		return nil
	}
	defer file.Close()
	release, err := debian.ReadRelease(file)
	if err != nil {
		return nil
	}
	for _, listed := range release.Files {
		name := suitePrefix + aptconfig.FormatListName(listed.Path)
		if suffix, isInComponent := strings.CutPrefix(name, componentPrefix); !isInComponent ||
			!listSuffixPattern.MatchString(suffix) {
			continue
		}
		content, err := os.ReadFile(filepath.Join(l.listsDirectory, name))
		if err == nil && sha256.Sum256(content) == listed.SHA256 {
			lists = append(lists, content)
		}
	}
	return lists
}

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
