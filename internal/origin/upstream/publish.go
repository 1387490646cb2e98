package upstream

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/origin/archive"
)

// republishDelay gives a check of the upstream the time to publish, which makes a publish of the records unnecessary.
const republishDelay = 2 * time.Second

// RequestPublish publishes the suites again, even if their releases are unchanged or the upstream is down.
func (f *Follower) RequestPublish() {
	f.needsPublish.Store(true)
	notify.SendSignal(f.publishRequests)
	for _, s := range f.suites {
		s.isPublishRequested.Store(true)
	}
}

// runRepublishLoop publishes the records after each [Follower.RequestPublish], unless a suite's publish has followed.
func (f *Follower) runRepublishLoop(ctx context.Context) {
	for failureCount, delay := 0, republishDelay; notify.WaitForDelay(ctx, delay); {
		if err := f.republishRecords(ctx); err != nil && ctx.Err() == nil {
			if failureCount++; failureCount == 1 {
				f.config.Logger.Warn("the stored releases are not published; retrying", "error", err)
			}
			delay = max(republishDelay, f.computeRetryDelay(failureCount))
			continue
		}
		select {
		case <-ctx.Done():
		case <-f.publishRequests:
			failureCount, delay = 0, republishDelay
		}
	}
}

func (f *Follower) republishRecords(ctx context.Context) error {
	f.publishMutex.Lock()
	defer f.publishMutex.Unlock()
	if !f.needsPublish.Load() {
		return nil
	}
	if err := f.config.Origin.Synchronize(ctx); err != nil {
		return err
	}
	return f.publishFiles(ctx, nil, nil)
}

// publishSuite publishes next beside the other suites. After a refusal, s keeps its record, so the other suites can
// still advance.
func (f *Follower) publishSuite(ctx context.Context, s *suite, next *candidate) error {
	f.publishMutex.Lock()
	defer f.publishMutex.Unlock()
	s.completeFiles = nil
	if err := f.config.Origin.Synchronize(ctx); err != nil {
		return err
	}
	record, err := f.adoptPublishedRelease(ctx, s)
	published := &record
	switch {
	case err == nil && record.Files == nil:
		published = nil
	case err != nil && !errors.Is(err, errRestoring):
		return err
	case err != nil && record.releaseNames == (releaseNames{}) && next.record.describeMismatch(s.name) != "":
		return fmt.Errorf("%s, and the published names are unknown: %w", next.record.describeMismatch(s.name), err)
	}
	isCorrection, err := record.checkSuccessor(next.record, s.name)
	if err != nil {
		return err
	}
	if err := next.checkOmissions(published, s.failureTimes, time.Now()); err != nil {
		return err
	}
	var olderSuites []string
	if isCorrection {
		olderSuites = []string{s.name}
	}
	s.completeFiles = next.record.Files
	if err := f.publishFiles(ctx, s, olderSuites); err != nil {
		return err
	}
	s.completeFiles = nil
	s.unpublishedBytes.Store(0)
	if err := f.saveRecord(s, next.record); err != nil {
		return err
	}
	f.config.Logger.Info("upstream release is published", "suite", s.name, "date", next.record.Date)
	for _, warning := range []string{next.record.describeMismatch(s.name), next.record.Omission} {
		if warning != "" {
			f.config.Logger.Warn(warning, "suite", s.name)
		}
	}
	return nil
}

// mayLackLaterReleases reports whether the records may be a backup's, while machines have later releases that the
// upstream may still deliver.
func (f *Follower) mayLackLaterReleases() bool {
	lossTime := f.config.Origin.GetIndexLossTime()
	return lossTime != nil && time.Since(*lossTime) < omissionDelay
}

// listRetainedFiles returns the files with which s stays in the generation while another suite changes. isRecord is
// false if they are those of its next release.
func (f *Follower) listRetainedFiles(ctx context.Context, s *suite) (files fileSet, isRecord bool, err error) {
	record, err := f.adoptPublishedRelease(ctx, s)
	if err == nil {
		files, err = f.listStoredFiles(s, record.Files)
	}
	if err == nil && len(files) == 0 && f.mayLackLaterReleases() {
		err = fmt.Errorf("the lost index may have the suite: %w", errRestoring)
	}
	if (errors.Is(err, errRestoring) || f.mayLackLaterReleases()) && s.completeFiles != nil {
		// Suites that have lost their published files only advance together.
		files, err = f.listStoredFiles(s, s.completeFiles)
		return files, false, err
	}
	if err == nil {
		s.restoreStartTime.Store(nil)
	}
	return files, true, err
}

// publishFiles publishes the completeFiles of changed, unless that is nil, and retains the other suites. The caller
// holds publishMutex, and has synchronized the origin.
func (f *Follower) publishFiles(ctx context.Context, changed *suite, olderSuites []string) (err error) {
	if f.needsPublish.Swap(false) {
		defer func() {
			if err != nil {
				f.needsPublish.Store(true)
			}
		}()
	}
	// The publish checks every other file against these, whose signatures were verified on arrival.
	for _, s := range f.suites {
		for _, files := range []fileSet{s.record.Files, s.unverifiedRecord.Files, s.completeFiles} {
			for filePath, name := range files {
				if isSignedReleasePath(filePath) {
					f.removeIfCorrupt(filePath, name)
				}
			}
		}
	}
	files := fileSet{}
	var retainedSuites []string
	var suiteFiles []fileSet
	for _, s := range f.suites {
		if s == changed {
			continue
		}
		retained, isRecord, err := f.listRetainedFiles(ctx, s)
		if err != nil {
			return fmt.Errorf("keep the published release of %s: %w", s.name, err)
		}
		maps.Copy(files, retained)
		retainedSuites, suiteFiles = append(retainedSuites, s.name), append(suiteFiles, retained)
		// It is older only than a release that is lost, forged or of another suite.
		if isRecord && !f.mayLackLaterReleases() {
			olderSuites = append(olderSuites, s.name)
		}
	}
	if changed != nil {
		maps.Copy(files, changed.completeFiles)
		suiteFiles = append(suiteFiles, changed.completeFiles)
	} else if len(files) == 0 {
		return nil
	}
	f.linkedFiles.Store(&suiteFiles)
	if err := f.objects.linkTree(f.ArchiveDirectory(), files); err != nil {
		return err
	}
	err = f.config.Origin.Publish(ctx, f.ArchiveDirectory(), retainedSuites, olderSuites)
	if filePath := f.findFailedPath(err); filePath != "" {
		f.removeIfCorrupt(filePath, files[filePath])
	}
	return err
}

// IsOmitted reports whether the suite of the index at indexPath, in [Follower.ArchiveDirectory], omits the entry for
// filePath. Another suite may have a file there. It returns false if f is nil.
func (f *Follower) IsOmitted(indexPath, filePath string) (isOmitted bool) {
	if f == nil || f.linkedFiles.Load() == nil {
		return false
	}
	for _, files := range *f.linkedFiles.Load() {
		if files[indexPath] != "" {
			if isOmitted = files[filePath] == ""; !isOmitted {
				break
			}
		}
	}
	return isOmitted
}

// findFailedPath returns the archive path of the file that a publish has refused or could not read, or "".
func (f *Follower) findFailedPath(err error) string {
	if mismatch, isMismatch := errors.AsType[*archive.MismatchError](err); isMismatch {
		return mismatch.Path
	}
	if pathErr, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		directory, _ := filepath.EvalSymlinks(f.ArchiveDirectory())
		filePath, _ := filepath.Rel(directory, pathErr.Path)
		return filePath
	}
	return ""
}

// removeIfCorrupt lets the next attempt replace a damaged object. name may be empty.
func (f *Follower) removeIfCorrupt(filePath string, name objectName) {
	if name != "" && f.objects.removeIfCorrupt(name) {
		f.config.Logger.Warn("removed a corrupt copy of an upstream file", "path", filePath)
	}
}
