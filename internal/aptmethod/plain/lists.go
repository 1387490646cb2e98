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
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
)

// listSuffixPattern matches what follows the component in the name of one of apt's lists.
var listSuffixPattern = regexp.MustCompile(`^binary-[a-z0-9-]+_` + aptconfig.PlainListName + `$`)

// Lists reads the Plain-Hashes indexes that apt has verified. One goroutine uses it.
type Lists struct {
	// partialDirectory is empty if this run of apt must get published files.
	partialDirectory, listsDirectory string
	// KeepsDownloads is set if apt may get only the plain packages that an earlier run has saved.
	KeepsDownloads bool
	contents       map[component][][]byte
	// sources is nil until a package has a plain form.
	sources      []*source
	aptStartTime time.Time
}

// component identifies the lists of a suite's component by the starts of their names.
type component struct{ suitePrefix, prefix string }

// NewLists returns the lists of the apt that has configuration.
func NewLists(configuration aptconfig.Configuration) *Lists {
	lists := &Lists{listsDirectory: configuration.ListsDirectory(), contents: map[component][][]byte{}}
	lists.KeepsDownloads = configuration.KeepsDownloads()
	host, _, _ := net.SplitHostPort(configuration.Settings().GatewayAddress)
	if !configuration.AllowsPlainPackages() || host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return lists
	}
	if startTime, usesOnlyLists := inspectApt(configuration.Lookup("Binary")); usesOnlyLists {
		lists.aptStartTime = startTime
		lists.partialDirectory = filepath.Join(configuration.ArchivesDirectory(), "partial")
	}
	return lists
}

// Lookup returns the plain form that may answer acquire, or the zero Form. archivePath is empty for a file of another
// repository. Every source that offers the version must vouch for the same form: apt downloads from the first one,
// whatever its pin, because it assumes that the file's hash is checked.
func (l *Lists) Lookup(acquire child.Message, archivePath string) plainlist.Form {
	var publishedHash index.Hash
	outputPath := acquire.LookupValue("Filename")
	if filepath.Dir(outputPath) != l.partialDirectory || path.Ext(outputPath) != ".deb" || archivePath == "" ||
		publishedHash.UnmarshalText([]byte(strings.ToLower(acquire.LookupValue("Expected-SHA256")))) != nil {
		return plainlist.Form{}
	}
	if l.KeepsDownloads && !(File{outputPath, publishedHash.String()}).Exists() {
		return plainlist.Form{}
	}
	suitePrefix := aptconfig.FormatListPrefix(
		acquire.LookupValue("Target-Repo-URI"), acquire.LookupValue("Target-Release"))
	prefix := suitePrefix + aptconfig.FormatListName(acquire.LookupValue("Target-Component")+"/")
	form := l.findForm(component{suitePrefix, prefix}, publishedHash)
	if form.Size == 0 {
		return plainlist.Form{}
	}
	if l.sources == nil {
		l.sources = listSources(l.listsDirectory)
	}
	name, version, architecture, isValid := debian.ParseCachedName(filepath.Base(outputPath))
	if !isValid || len(l.sources) == 0 {
		return plainlist.Form{}
	}
	for _, other := range l.sources {
		if l.findForm(other.component, publishedHash) != form && other.mayOffer(name, offer{version, architecture}) {
			return plainlist.Form{}
		}
	}
	if l.hasChanged() { // This must follow every read of the lists.
		return plainlist.Form{}
	}
	return form
}

// findForm returns the form for which the lists of owner vouch, or the zero Form.
func (l *Lists) findForm(owner component, publishedHash index.Hash) (form plainlist.Form) {
	if _, isRead := l.contents[owner]; !isRead && owner.suitePrefix != "" {
		l.contents[owner] = l.readLists(owner.suitePrefix, owner.prefix)
	}
	for _, list := range l.contents[owner] {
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
