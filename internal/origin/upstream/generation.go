package upstream

import (
	"context"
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

// readPublishedRelease returns the release of s in the generation, or nil if it has none that may replace the
// record's. The caller holds publishMutex.
func (f *Follower) readPublishedRelease(s *suite) (*signedRelease, error) {
	if filePath, name := f.findPublishedRelease(s); name == "" || name == s.record.Files[filePath] {
		return nil, nil
	}
	release, message, signature, err := readSignedMessage(s.name, func(filePath string) (io.ReadCloser, error) {
		contentHash, _ := f.config.Origin.LookupFile(filePath)
		if content, err := f.config.Origin.OpenContent(contentHash); err == nil {
			return content, nil
		}
		return nil, f.describeAbsence(s, filePath)
	})
	if errors.Is(err, errRestoring) {
		return nil, err
	}
	// The swarm's key does not decide what serve keeps, because the records recover from a theft of that key.
	if err == nil {
		err = f.verifyRelease(release, message, signature)
	}
	if err == nil {
		_, err = s.record.checkSuccessor(suiteRecord{releaseNames: release.names, Date: release.Date}, s.name)
	}
	if err != nil {
		f.config.Logger.Warn("the generation's release is not kept", "suite", s.name, "error", err)
		return nil, nil
	}
	return release, nil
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

// adoptPublishedRelease makes the generation's release of s its record. The caller holds publishMutex.
func (f *Follower) adoptPublishedRelease(ctx context.Context, s *suite) error {
	release, err := f.readPublishedRelease(s)
	if release == nil {
		return err
	}
	if _, err := f.config.Selection.selectIndexes(release); err != nil {
		return nil //nolint:nilerr // Nothing of the release is selected, which the suite's own check reports.
	}
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	c := f.newReleaseCopy(s, release, func(_ context.Context, name objectName, _ int64, paths ...string) error {
		if isStored, err := f.copyFromStore(paths[len(paths)-1], name); isStored || err != nil {
			return err
		}
		return f.describeAbsence(s, paths[len(paths)-1])
	})
	if err := c.copyIndexes(ctx); err != nil {
		return err
	}
	for _, name := range c.files {
		f.protectObject(s, name)
	}
	missingFiles, _ := c.listMissingFiles()
	if err := c.copyPoolFiles(ctx, missingFiles, func(int64) {}); err != nil {
		return err
	}
	f.config.Logger.Info("rebuilt the record of the suite from the generation", "suite", s.name)
	return f.saveRecord(s, c.buildCandidate().record)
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
