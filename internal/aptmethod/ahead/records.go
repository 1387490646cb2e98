package ahead

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/debian"
)

const (
	maxRecordSize = 512 << 10
	// maxIndexCount keeps a record within maxRecordSize, because a list's name has at most 255 bytes.
	maxIndexCount = 1024
)

// A record's first line is the archive path. Each further line is the SHA-256 hash of a release file that was ahead,
// or one of these keys, a space and a value. The launcher reads the source and the servers.
const (
	sourceKey     = "source"
	serverKey     = "server"
	mirrorDateKey = "mirror-date"
	signedKey     = "mirror-is-signed"
	tlsKey        = "requires-tls"
	indexKey      = "index"
	missingKey    = "missing-file"
)

// Record describes a release file that apt's mirror may lack. Release 0.3.0 recorded only its paths and hashes.
type Record struct {
	// ListPath is the requested file in apt's lists. [aptconfig.Lists.LocateRelease] returns the stored one.
	ListPath, ArchivePath string
	// SourceURI has no credentials.
	SourceURI string
	// ServerURLs lists the content servers that this source may use.
	ServerURLs  []string
	RequiresTLS bool
	// MirrorDate is the latest Date that the source has given.
	MirrorDate time.Time
	// IsMirrorSigned is set if the source has given a signed release file.
	IsMirrorSigned bool
	// IndexNames has the selected indexes that the generation had, as the end of each uncompressed list's name.
	IndexNames []string
	// Missing is the last package for which apt got 404 from every source, or zero.
	Missing MissingFile
	hashes  []string
}

// MissingFile is a package that the lists had while they were ahead.
type MissingFile struct {
	SHA256 string
	// ReleaseDate is the Date of the suite's release file at that time.
	ReleaseDate time.Time
}

// Records has one record for each suite that is ahead. apt's sandbox user writes them.
// Each releasePath is a path whose base name is that of a suite's release file in Lists.
type Records struct{ Lists aptconfig.Lists }

// ReadRelease describes the release file at path. It returns zero if that is unreadable.
func ReadRelease(path string) debian.ReleaseIdentity {
	content, _ := foreignfile.ReadFile(path, debian.MaxReleaseSize)
	release, err := debian.ReadReleaseIdentity(bytes.NewReader(content))
	if err != nil {
		return debian.ReleaseIdentity{}
	}
	return release
}

// ReadPresent describes the suite's release file in apt's lists.
func (r Records) ReadPresent(releasePath string) debian.ReleaseIdentity {
	return ReadRelease(r.Lists.LocateRelease(releasePath))
}

// hashFile returns "" if the file at path is unreadable.
func hashFile(path string) string {
	content, err := foreignfile.ReadFile(path, debian.MaxReleaseSize)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(content))
}

// Read returns the suite's record, and whether that describes apt's present release file.
func (r Records) Read(releasePath string) (record Record, isAhead bool) {
	record.ListPath = r.Lists.LocateList(releasePath)
	content, err := foreignfile.ReadFile(r.Lists.LocateAheadRecord(releasePath), maxRecordSize)
	if err != nil {
		return record, false
	}
	lines := strings.Split(string(content), "\n")
	record.ArchivePath = lines[0]
	for _, line := range lines[1:] {
		switch key, value, _ := strings.Cut(line, " "); key {
		case sourceKey:
			record.SourceURI = value
		case serverKey:
			record.ServerURLs = append(record.ServerURLs, value)
		case indexKey:
			record.IndexNames = append(record.IndexNames, value)
		case tlsKey:
			record.RequiresTLS = value == "true"
		case signedKey:
			record.IsMirrorSigned = value == "true"
		case mirrorDateKey:
			seconds, _ := strconv.ParseInt(value, 10, 64)
			record.MirrorDate = time.Unix(seconds, 0)
		case missingKey:
			var seconds int64
			if _, err := fmt.Sscan(value, &record.Missing.SHA256, &seconds); err == nil {
				record.Missing.ReleaseDate = time.Unix(seconds, 0)
			}
		case "":
		default:
			record.hashes = append(record.hashes, line)
		}
	}
	return record, slices.Contains(record.hashes, hashFile(r.Lists.LocateRelease(releasePath)))
}

func (r Records) write(record Record) error {
	lines := slices.Concat([]string{record.ArchivePath}, record.hashes, []string{
		sourceKey + " " + record.SourceURI, fmt.Sprint(tlsKey, " ", record.RequiresTLS),
		fmt.Sprint(mirrorDateKey, " ", record.MirrorDate.Unix()), fmt.Sprint(signedKey, " ", record.IsMirrorSigned),
	})
	if missing := record.Missing; missing.SHA256 != "" {
		lines = append(lines, fmt.Sprint(missingKey, " ", missing.SHA256, " ", missing.ReleaseDate.Unix()))
	}
	for _, serverURL := range record.ServerURLs {
		lines = append(lines, serverKey+" "+serverURL)
	}
	for _, name := range record.IndexNames[:min(len(record.IndexNames), maxIndexCount)] {
		lines = append(lines, indexKey+" "+name)
	}
	path := r.Lists.LocateAheadRecord(record.ListPath)
	if err := durable.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644); err != nil {
		return fmt.Errorf("record that %s is ahead of the mirror: %w", record.ArchivePath, err)
	}
	return nil
}

// Save records that apt is about to get the peer's release file at peerPath. It keeps the hash of a present or
// saved list that is ahead, because the update may fail. Any other present list is one that the source has given.
func (r Records) Save(record Record, peerPath string) error {
	record.hashes = []string{hashFile(peerPath)}
	previous, isAhead := r.Read(record.ListPath)
	if record.Missing = previous.Missing; isAhead {
		record.hashes = append(record.hashes, hashFile(r.Lists.LocateRelease(record.ListPath)))
	}
	if savedHash := hashFile(r.Lists.LocateSavedList(record.ListPath)); slices.Contains(previous.hashes, savedHash) {
		record.hashes = append(record.hashes, savedHash)
	}
	record.IsMirrorSigned = record.IsMirrorSigned || r.isMirrorSigned(record.ListPath)
	if mirrorDate := r.readMirrorDate(record.ListPath); mirrorDate.After(record.MirrorDate) {
		record.MirrorDate = mirrorDate
	}
	return r.write(record)
}

// RecordMissingFile notes in the record of each suite that is ahead that no source had the package with contentHash.
func (r Records) RecordMissingFile(contentHash string) (err error) {
	for _, record := range r.List() {
		record.Missing = MissingFile{SHA256: contentHash, ReleaseDate: r.ReadPresent(record.ListPath).Date}
		err = errors.Join(err, r.write(record))
	}
	return err
}

// readMirrorDate returns the latest Date that the suite's source has given.
func (r Records) readMirrorDate(releasePath string) time.Time {
	record, isAhead := r.Read(releasePath)
	if present := r.ReadPresent(releasePath); !isAhead && present.Date.After(record.MirrorDate) {
		return present.Date
	}
	return record.MirrorDate
}

// isMirrorSigned reports whether the suite's source has given a signed release file.
func (r Records) isMirrorSigned(releasePath string) bool {
	record, isAhead := r.Read(releasePath)
	return record.IsMirrorSigned || !isAhead && r.Lists.IsSigned(releasePath)
}

// ResetForHold deletes the suite's lists, so that apt accepts the held release file. It first records the latest Date
// that the source has given, which limits a later return to the mirror.
func (r Records) ResetForHold(releasePath string, isHeldSigned bool) error {
	// The hold must not fail for the record, which serves only later commands.
	_ = r.write(Record{
		ListPath: releasePath, MirrorDate: r.readMirrorDate(releasePath), IsMirrorSigned: r.isMirrorSigned(releasePath),
	})
	return r.Lists.ResetSuite(releasePath, time.Time{}, isHeldSigned)
}

// ObserveMirror updates the suite's record when apt gets mirror, the mirror's release file. It deletes the record only
// if the mirror has caught up, and so not for a portal's page or another suite.
func (r Records) ObserveMirror(releasePath string, mirror debian.ReleaseIdentity) error {
	record, isAhead := r.Read(releasePath)
	present := r.ReadPresent(releasePath)
	switch {
	case !isAhead || mirror.TextHash == "" || !mirror.IsSameSuite(present):
		return nil
	case !present.Date.After(mirror.Date):
		return r.remove(releasePath)
	case mirror.Date.After(record.MirrorDate):
		record.MirrorDate = mirror.Date
		return r.write(record)
	default:
		return nil
	}
}

func (r Records) remove(releasePath string) error {
	if err := os.Remove(r.Lists.LocateAheadRecord(releasePath)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List returns the records of the suites that are ahead.
func (r Records) List() (records []Record) {
	for _, name := range r.Lists.ListAheadRecords() {
		if record, isAhead := r.Read(name); isAhead {
			records = append(records, record)
		}
	}
	return records
}

// RemoveObsolete deletes the records of release files that apt no longer has, and the empty lists that stand for
// skipped indexes, so that apt requests those again. It keeps a record whose MirrorDate or missing file is later
// than apt's lists. No update may be in progress.
func (r Records) RemoveObsolete() (err error) {
	for _, name := range r.Lists.ListAheadRecords() {
		for _, path := range r.Lists.ListIndexes(name) {
			if info, statError := os.Lstat(path); statError == nil && info.Size() == 0 {
				err = errors.Join(err, os.Remove(path))
			}
		}
		record, isAhead := r.Read(name)
		date := r.ReadPresent(name).Date
		if !isAhead && !record.MirrorDate.After(date) && !record.Missing.ReleaseDate.After(date) {
			err = errors.Join(err, r.remove(name))
		}
	}
	return err
}

// RemoveLists deletes the lists of each suite that is ahead, and then all records. It reports whether there were any.
func (r Records) RemoveLists() (hasRemoved bool, err error) {
	if _, err := r.Lists.RestoreSuites(); err != nil {
		return false, err
	}
	for _, record := range r.List() {
		if err := r.Lists.ResetSuite(record.ListPath, record.MirrorDate, record.IsMirrorSigned); err != nil {
			return hasRemoved, err
		}
		hasRemoved = true
	}
	err = r.RemoveObsolete()
	for _, name := range r.Lists.ListAheadRecords() {
		err = errors.Join(err, r.remove(name))
	}
	return hasRemoved, err
}

// ReturnToMirror replaces the suite's lists with its release files in mirrorLists. The next update then downloads the
// indexes, and rejects any earlier release file. After a crash, the suite is still ahead or has the mirror's files.
// The record stays, because [aptconfig.Lists.RestoreSuites] undoes this if that update omits the suite.
func (r Records) ReturnToMirror(record Record, mirrorLists aptconfig.Lists) error {
	if err := r.Lists.SaveSuite(record.ListPath); err != nil {
		return err
	}
	obsoletePaths := r.Lists.ListReleaseFiles(record.ListPath)
	for _, mirrorPath := range mirrorLists.ListReleaseFiles(record.ListPath) {
		listPath := r.Lists.LocateList(mirrorPath)
		content, err := foreignfile.ReadFile(mirrorPath, debian.MaxReleaseSize)
		if err != nil {
			return err
		}
		// apt sends the file's time in If-Modified-Since.
		modTime := cmp.Or(ReadRelease(mirrorPath).Date, time.Unix(1, 0))
		err = cmp.Or(durable.WriteFile(listPath, content, 0o644), os.Chtimes(listPath, modTime, modTime))
		if err != nil {
			return err
		}
		obsoletePaths = slices.DeleteFunc(obsoletePaths, func(path string) bool { return path == listPath })
	}
	for _, path := range obsoletePaths {
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	for _, mirrorPath := range mirrorLists.ListReleaseFiles(record.ListPath) {
		record.MirrorDate = ReadRelease(mirrorPath).Date // A signature precedes its release file.
	}
	return cmp.Or(durable.SyncDirectory(r.Lists.Directory), r.write(record))
}
