package upstream

import (
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/transfer/mirror"
)

const recordExtension = ".json"

// suiteRecord is a published release. Its fields are never modified.
type suiteRecord struct {
	releaseNames
	Date  time.Time `json:"date"`
	Files fileSet   `json:"files"`
	// OmittedPaths is sorted. It has the packages, and the uncompressed indexes, that the upstream did not deliver.
	OmittedPaths []string `json:"omitted_paths,omitempty"`
	// Omission describes these files and the unusable entries. It is empty for a complete release.
	Omission string `json:"omission,omitempty"`
}

func (f *Follower) formatRecordPath(s *suite) string {
	return filepath.Join(f.config.Directory, url.PathEscape(s.name)+recordExtension)
}

// readRecord returns the zero record with an error.
func readRecord(recordPath string) (record suiteRecord, err error) {
	encoded, err := os.ReadFile(recordPath)
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	if err != nil {
		return suiteRecord{}, err
	}
	return record, nil
}

func (f *Follower) getRecord(s *suite) suiteRecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return s.record
}

// saveRecord replaces the record of s, in memory even if the write fails. The caller holds publishMutex.
func (f *Follower) saveRecord(s *suite, record suiteRecord) error {
	f.retentionMutex.Lock()
	f.mutex.Lock()
	s.record, s.unverifiedRecord = record, suiteRecord{}
	f.mutex.Unlock()
	f.retentionMutex.Unlock()
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return durable.WriteFile(f.formatRecordPath(s), encoded, 0o644)
}

// setUnverifiedRecord protects the objects of record. The caller holds publishMutex.
func (f *Follower) setUnverifiedRecord(s *suite, record suiteRecord) {
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	s.unverifiedRecord = record
}

// migrateRecord derives the names and the omitted indexes, which the records of release 0.3.0 lack, from the stored
// release file of s.
func (f *Follower) migrateRecord(s *suite) {
	release, message, _, err := readSignedMessage(s.name, func(filePath string) (io.ReadCloser, error) {
		name, isListed := s.record.Files[filePath]
		if !isListed || f.objects.removeIfCorrupt(name) {
			return nil, mirror.ErrNotFound
		}
		return os.Open(f.objects.formatPath(name))
	})
	if err != nil || release.parseMessage(message) != nil {
		return
	}
	s.record.releaseNames = release.names
	if s.record.Omission != "" {
		return
	}
	indexes, _ := f.config.Selection.selectIndexes(release)
	isRecorded := func(form debian.File) bool { return s.record.Files[form.Path] != "" }
	for _, selected := range indexes {
		if selected.isRequired && !slices.ContainsFunc(selected.forms, isRecorded) {
			s.record.OmittedPaths = append(s.record.OmittedPaths, selected.path)
		}
	}
	slices.Sort(s.record.OmittedPaths)
}

// listRecordPaths includes the records of the suites that only an earlier process followed.
func (f *Follower) listRecordPaths() (recordPaths []string, _ error) {
	entries, err := os.ReadDir(f.config.Directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == recordExtension {
			recordPaths = append(recordPaths, filepath.Join(f.config.Directory, entry.Name()))
		}
	}
	return recordPaths, err
}

// listUnrecordedObjects returns the objects that no record has.
func (f *Follower) listUnrecordedObjects() (objectSet, error) {
	recordPaths, err := f.listRecordPaths()
	if err != nil {
		return nil, err
	}
	names, err := f.objects.listObjects()
	for _, recordPath := range recordPaths {
		record, _ := readRecord(recordPath)
		for _, name := range record.Files {
			delete(names, name)
		}
	}
	return names, err
}

// protectObject keeps name until s has a complete list of its next release.
func (f *Follower) protectObject(s *suite, name objectName) {
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	s.pendingObjects[name] = true
}

// setPendingFiles protects files, the next release of s. If isComplete, s needs no other unrecorded object.
func (f *Follower) setPendingFiles(s *suite, files fileSet, isComplete bool) {
	// An adoption protects objects of s until it has saved the record.
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	if isComplete {
		s.pendingObjects, s.hasListedFiles = objectSet{}, true
	}
	s.pendingObjects.addFiles(files)
}

// removeUnusedObjects removes the objects that no suite needs, and the records of the deselected suites.
func (f *Follower) removeUnusedObjects() error {
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	if !slices.ContainsFunc(f.suites, func(s *suite) bool { return !s.hasListedFiles }) {
		f.inheritedObjects = nil
	}
	keptSets := []objectSet{f.inheritedObjects}
	for _, s := range f.suites {
		recorded := make(objectSet, len(s.record.Files))
		recorded.addFiles(s.record.Files)
		recorded.addFiles(s.unverifiedRecord.Files)
		keptSets = append(keptSets, recorded, s.pendingObjects)
	}
	recordPaths, err := f.listRecordPaths()
	for _, recordPath := range recordPaths {
		if !slices.ContainsFunc(f.suites, func(s *suite) bool { return f.formatRecordPath(s) == recordPath }) {
			err = errors.Join(err, os.Remove(recordPath), durable.SyncDirectory(f.config.Directory))
		}
	}
	if err != nil {
		return err
	}
	return f.objects.removeOthers(keptSets...)
}
