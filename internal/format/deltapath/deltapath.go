// Package deltapath defines the archive paths of package deltas:
//
//	.pkgswarm/deltas/TARGET-BASE-INSTALLED
//	.pkgswarm/deltas/TARGET-vFORMAT-BASE-INSTALLED
//
// The second form is for the formats after 1, so that a peer does not download what it cannot read. Their later
// segments have the same path with a suffix.
// A path holds all that a peer needs to select a delta, so the index format has no field for deltas, and a peer
// that does not know them sees ordinary files. docs/reference/formats.md describes the fields.
package deltapath

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"pkgswarm/internal/format/index"
)

// Prefix starts the path of every delta.
const Prefix = index.MetadataDirectory + "/deltas/"

// ShortHash is the first 8 bytes of a SHA-256 hash. A collision makes a peer try a delta whose result fails
// verification.
type ShortHash [8]byte

// Shorten returns the first 8 bytes of hash.
func Shorten(hash index.Hash) ShortHash { return ShortHash(hash[:]) }

// HashIdentity identifies a package by the three fields that its control file shares with dpkg's status file.
func HashIdentity(packageName, version, architecture string) ShortHash {
	return Shorten(sha256.Sum256(fmt.Appendln(nil, packageName, version, architecture)))
}

// Name identifies the delta from one package file to another.
type Name struct {
	// Target is derived from the SHA-256 hash of the file that the delta rebuilds.
	Target ShortHash
	// Base is the SHA-256 hash of the older file.
	Base index.Hash
	// Installed is the [HashIdentity] of the older package.
	Installed ShortHash
	// Format is the version of the delta format. Zero stands for 1.
	Format int
	// Segment is the index of the file among those of its delta, below [index.MaxDeltaSegmentCount].
	Segment int
}

var segmentSuffixes = [index.MaxDeltaSegmentCount]string{"", "-hints", "-docs"}

// FormatSegmentPath returns the path of a segment of the delta whose first segment is at firstPath.
func FormatSegmentPath(firstPath string, segment int) string {
	return firstPath + segmentSuffixes[segment]
}

// CutSegment is the inverse of [FormatSegmentPath].
func CutSegment(archivePath string) (firstPath string, segment int) {
	for segment = len(segmentSuffixes) - 1; !strings.HasSuffix(archivePath, segmentSuffixes[segment]); {
		segment--
	}
	return strings.TrimSuffix(archivePath, segmentSuffixes[segment]), segment
}

// Path returns the delta's path in the archive.
func (n Name) Path() string {
	formatField := ""
	if n.Format > 1 {
		formatField = fmt.Sprintf("v%d-", n.Format)
	}
	return fmt.Sprintf("%s%x-%s%s-%x%s", Prefix, n.Target, formatField, n.Base, n.Installed, segmentSuffixes[n.Segment])
}

// FormatTargetPrefix returns the common prefix of the paths of the deltas that rebuild target.
func FormatTargetPrefix(target index.Hash) string {
	return fmt.Sprintf("%s%x-", Prefix, Shorten(target))
}

// IsDelta reports whether archivePath is in the directory of deltas.
func IsDelta(archivePath string) bool { return strings.HasPrefix(archivePath, Prefix) }

// IsPending reports whether entry announces a delta that the origin was still building. Its content is empty, and
// its ModTime is the end of the time for which a prefetch waits, on the clock of the head's Time.
func IsPending(entry index.Entry) bool { return entry.Size == 0 && IsDelta(entry.Path) }

// Parse is the inverse of [Name.Path]. It returns false for any other path.
func Parse(archivePath string) (Name, bool) {
	name := Name{Format: 1}
	fields, hasPrefix := strings.CutPrefix(archivePath, Prefix)
	if !hasPrefix {
		return name, false
	}
	fields, name.Segment = CutSegment(fields)
	if target, rest, hasFormat := strings.Cut(fields, "-v"); hasFormat {
		format, bases, _ := strings.Cut(rest, "-")
		name.Format, _ = strconv.Atoi(format) // Another text fails the final comparison.
		fields = target + bases
	}
	decoded, err := hex.DecodeString(strings.ReplaceAll(fields, "-", ""))
	if err != nil {
		return name, false
	}
	for _, field := range [][]byte{name.Target[:], name.Base[:], name.Installed[:]} {
		decoded = decoded[copy(field, decoded):]
	}
	return name, name.Path() == archivePath
}
