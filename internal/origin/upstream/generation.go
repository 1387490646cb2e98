package upstream

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror"
)

// A record can be absent or older than the generation, after a restore or a crash, and an object can be damaged.
// The generation and the origin's store then replace them.

// errRestoring reports a published file that the origin lacks, and may yet restore.
var errRestoring = errors.New("the origin has not yet restored the file")

// Origin publishes the suites, and holds the published files.
type Origin interface {
	// Synchronize makes the newest generation current.
	Synchronize(ctx context.Context) error
	// GetIndexLossTime returns since when the newest generation's index has been lost, or nil. The other methods then
	// describe an earlier generation.
	GetIndexLossTime() *time.Time
	// LookupFile returns the hash of a live file. It finds none of a generation that a thief may have signed.
	LookupFile(filePath string) (index.Hash, bool)
	// OpenContent fails unless the content is stored.
	OpenContent(contentHash index.Hash) (io.ReadCloser, error)
	// RequestRestore reports whether a source may have the content, which the store lacks.
	RequestRestore(contentHash index.Hash) bool
	IsWithdrawn(contentHash index.Hash) bool
	// Publish publishes archiveDirectory. It must accept retainedSuites even if they have expired since their arrival,
	// and olderSuites even if their Date is before the published one. Calls do not overlap.
	Publish(ctx context.Context, archiveDirectory string, retainedSuites, olderSuites []string) error
}

// copyFromStore reports whether the object name, the content of filePath, exists after the call.
func (f *Follower) copyFromStore(filePath string, name objectName) (bool, error) {
	if f.objects.hasObject(name) {
		return true, nil
	}
	contentHash, err := index.ParseHash(string(name))
	if err != nil { // The name is a SHA-512 hash.
		contentHash, _ = f.config.Origin.LookupFile(filePath)
	}
	content, err := f.config.Origin.OpenContent(contentHash)
	if err != nil {
		return false, nil //nolint:nilerr // The caller has other sources.
	}
	defer content.Close()
	source := &recordingReader{Reader: content}
	err = f.objects.writeObject(name, source, math.MaxInt64-1)
	if errors.Is(err, errWrongContent) || source.hasFailed {
		return false, nil
	}
	return err == nil, err
}

// recordingReader tells a failed read from a failed write.
type recordingReader struct {
	io.Reader
	hasFailed bool
}

func (r *recordingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.Reader.Read(buffer)
	r.hasFailed = err != nil && !errors.Is(err, io.EOF)
	return byteCount, err
}

// describeAbsence returns errRestoring if the file of s at filePath, which the store lacks, is live and may return.
// It otherwise returns [mirror.ErrNotFound].
func (f *Follower) describeAbsence(s *suite, filePath string) error {
	cause := mirror.ErrNotFound
	contentHash, isLive := f.config.Origin.LookupFile(filePath)
	if isLive && !f.config.Origin.IsWithdrawn(contentHash) {
		s.restoreStartTime.CompareAndSwap(nil, new(time.Now()))
		// A replica that has the file may be down at present.
		if f.config.Origin.RequestRestore(contentHash) || time.Since(*s.restoreStartTime.Load()) < omissionDelay {
			cause = errRestoring
		}
	}
	return fmt.Errorf("%s: %w", filePath, cause)
}

// readPublishedRelease returns the release of s in the generation, or nil if that is lost or malformed, or if the
// record's release replaces it. isVerified is set if it may enter the record. The caller holds publishMutex.
func (f *Follower) readPublishedRelease(s *suite) (_ *signedRelease, isVerified bool, _ error) {
	release, message, signature, err := readSignedMessage(s.name, func(filePath string) (io.ReadCloser, error) {
		contentHash, _ := f.config.Origin.LookupFile(filePath)
		if content, err := f.config.Origin.OpenContent(contentHash); err == nil {
			return content, nil
		}
		return nil, f.describeAbsence(s, filePath)
	})
	if errors.Is(err, errRestoring) {
		return nil, false, err
	}
	if err == nil {
		err = release.parseMessage(message)
		for filePath, content := range release.contents {
			if contentHash, _ := f.config.Origin.LookupFile(filePath); contentHash != sha256.Sum256(content) {
				err = fmt.Errorf("%s: %w", filePath, errWrongContent)
			}
		}
	}
	if err != nil {
		f.config.Logger.Warn("the generation's release is not kept", "suite", s.name, "error", err)
		return nil, false, nil
	}
	published := suiteRecord{releaseNames: release.names, Date: release.Date}
	if _, err = s.record.checkSuccessor(published, s.name); err == nil {
		// The swarm's key does not decide what the records have, because they recover from a theft of that key.
		err = f.verifySignature(message, signature)
	} else if _, reverseErr := published.checkSuccessor(s.record, s.name); reverseErr == nil {
		f.config.Logger.Warn("the generation's release is not kept", "suite", s.name, "error", err)
		return nil, false, nil
	}
	if err != nil {
		f.config.Logger.Warn("the generation's release is kept, but not recorded", "suite", s.name, "error", err)
	}
	return release, err == nil, nil
}

// findPublishedRelease returns the release file of s in the generation, or empty values.
func (f *Follower) findPublishedRelease(s *suite) (string, objectName) {
	for _, fileName := range []string{"InRelease", "Release"} {
		filePath := path.Join(debian.DistsDirectory, s.name, fileName)
		if contentHash, isLive := f.config.Origin.LookupFile(filePath); isLive {
			return filePath, objectName(contentHash.String())
		}
	}
	return "", ""
}

// adoptPublishedRelease returns the published release of s, which becomes its record if it is verified. With
// errRestoring, the result has the names and the date of that release, if its release file is stored. The caller
// holds publishMutex.
func (f *Follower) adoptPublishedRelease(ctx context.Context, s *suite) (suiteRecord, error) {
	releasePath, releaseName := f.findPublishedRelease(s)
	if releaseName != "" && releaseName == s.unverifiedRecord.Files[releasePath] {
		return s.unverifiedRecord, nil
	}
	f.setUnverifiedRecord(s, suiteRecord{})
	if releaseName == "" || releaseName == s.record.Files[releasePath] {
		return s.record, nil
	}
	release, isVerified, err := f.readPublishedRelease(s)
	if release == nil {
		return s.record, err
	}
	if _, err := f.config.Selection.selectIndexes(release); err != nil {
		return s.record, nil //nolint:nilerr // Nothing of the release is selected, which the suite's own check reports.
	}
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	record, err := f.copyPublishedRelease(ctx, s, release)
	if err != nil {
		return suiteRecord{releaseNames: release.names, Date: release.Date, OmittedPaths: s.record.OmittedPaths}, err
	}
	if !isVerified {
		f.setUnverifiedRecord(s, record)
		return record, nil
	}
	f.config.Logger.Info("rebuilt the record of the suite from the generation", "suite", s.name)
	return record, f.saveRecord(s, record)
}

// copyPublishedRelease copies the files of release from the origin's store. The caller holds s.adoptionMutex.
func (f *Follower) copyPublishedRelease(ctx context.Context, s *suite, release *signedRelease) (suiteRecord, error) {
	c := f.newReleaseCopy(s, release, func(_ context.Context, name objectName, _ int64, paths ...string) error {
		filePath := paths[len(paths)-1]
		liveHash, isLive := f.config.Origin.LookupFile(filePath)
		if listedHash, err := index.ParseHash(string(name)); err == nil && isLive && liveHash != listedHash {
			return fmt.Errorf("%s: %w", filePath, errWrongContent) // The file is that of another suite.
		}
		if isStored, err := f.copyFromStore(filePath, name); isStored || err != nil {
			return err
		}
		return f.describeAbsence(s, filePath)
	})
	if err := c.copyIndexes(ctx); err != nil {
		return suiteRecord{}, err
	}
	for _, name := range c.files {
		f.protectObject(s, name)
	}
	missingFiles, _ := c.listMissingFiles()
	if err := c.copyPoolFiles(ctx, missingFiles, func(int64) {}); err != nil {
		return suiteRecord{}, err
	}
	return c.buildCandidate().record, nil
}

// listStoredFiles returns those of files, a release of s, whose objects exist or can be copied from the store. It
// returns none without the release file.
func (f *Follower) listStoredFiles(s *suite, files fileSet) (fileSet, error) {
	stored := make(fileSet, len(files))
	for filePath, name := range files {
		isStored, err := f.copyFromStore(filePath, name)
		if err != nil {
			return nil, err
		} else if isStored {
			stored[filePath] = name
		} else if err := f.describeAbsence(s, filePath); errors.Is(err, errRestoring) {
			return nil, err
		} else if isSignedReleasePath(filePath) && path.Dir(filePath) == path.Join(debian.DistsDirectory, s.name) {
			return fileSet{}, nil
		}
	}
	return stored, nil
}
