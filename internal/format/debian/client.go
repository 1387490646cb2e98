package debian

import (
	"bytes"
	"io"
	"path"
	"regexp"
	"runtime"
	"strings"
	"time"
)

// ReleaseHeaderSize is the length of the prefix of a Release file in which archive tools write its dates and flags.
const ReleaseHeaderSize = 1024

var (
	binaryPackagePattern = regexp.MustCompile(`_([a-z0-9-]+)\.[ud]?deb$`)
	sourcePackagePattern = regexp.MustCompile(`_[^/]+\.(?:dsc|diff\.gz|tar\.[a-z0-9]+(?:\.asc)?)$`)
	poolPattern          = regexp.MustCompile(`(?:^|/)pool/|\.[ud]?deb$`)
)

// HostArchitecture returns Debian's name for the architecture of this program.
func HostArchitecture() string {
	differentNames := map[string]string{
		"386": "i386", "arm": "armhf", "ppc64le": "ppc64el", "mipsle": "mipsel", "mips64le": "mips64el",
	}
	if name, isDifferent := differentNames[runtime.GOARCH]; isDifferent {
		return name
	}
	return runtime.GOARCH
}

// InferSection returns the index section that the conventional name archivePath implies.
func InferSection(archivePath string) string {
	if match := binaryPackagePattern.FindStringSubmatch(archivePath); match != nil {
		return FindArchitectureSection(match[1])
	}
	if IsIndexPath(archivePath) {
		return FindIndexSection(archivePath)
	}
	if sourcePackagePattern.MatchString(archivePath) {
		return SourceSection
	}
	return ""
}

// IsImmutablePath reports whether archivePath names the same bytes in every
// version of an archive: it is a package or a by-hash index.
func IsImmutablePath(archivePath string) bool {
	return IsByHashPath(archivePath) || poolPattern.MatchString(archivePath) ||
		sourcePackagePattern.MatchString(archivePath)
}

// IsSuiteReleasePath reports whether archivePath is a suite's InRelease or Release
// file, and not the Release file beside a component's indexes.
func IsSuiteReleasePath(archivePath string) bool {
	name, parent := path.Base(archivePath), path.Base(path.Dir(archivePath))
	return name == "InRelease" || name == "Release" && parent != "source" && !strings.HasPrefix(parent, "binary-")
}

// ReleaseHeader holds fields that precede the file lists of a Release file.
type ReleaseHeader struct {
	// Date is zero if the field is absent or malformed.
	Date time.Time
	// NotAutomatic is set for a suite, such as backports, to which apt does not upgrade by default.
	NotAutomatic bool
}

// ReadReleaseHeader parses the first [ReleaseHeaderSize] bytes of a Release or
// InRelease file, without the unsigned lines of its armor. It returns only the errors of content.
func ReadReleaseHeader(content io.Reader) (ReleaseHeader, error) {
	prefix, err := io.ReadAll(io.LimitReader(content, ReleaseHeaderSize))
	var header ReleaseHeader
	for _, line := range skipArmorHeader(prefix[:bytes.LastIndexByte(prefix, '\n')+1]) {
		name, value, _ := strings.Cut(line, ":")
		switch value := strings.TrimSpace(value); name {
		case signatureStart:
			return header, err
		case "Date":
			header.Date, _ = parseDate(value)
		case "NotAutomatic":
			header.NotAutomatic = value == "yes"
		}
	}
	return header, err
}
