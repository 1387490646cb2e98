// Package upstream follows an ordinary apt archive. It copies the selected parts of each new, verified release into a
// directory, and has the origin publish that directory. A suite changes only once all of its files are stored, so an
// upstream that is down, half synchronized or older leaves the published release in place.
package upstream

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/transfer/mirror"
)

// DefaultInterval is the default of [Config.Interval].
const DefaultInterval = 5 * time.Minute

// initialRetryDelay doubles with each failure, up to the interval.
const initialRetryDelay = 2 * time.Second

const recordExtension = ".json"

// Config configures a [Follower].
type Config struct {
	// Directory is an absolute path. It gets objects/, the hard links in archive/, and a record of each suite.
	Directory   string
	URL         string
	Suites      []string
	Selection   Selection
	KeyringPath string
	// Interval separates two checks of a suite.
	Interval time.Duration
	// Publish publishes archiveDirectory. It must accept retainedSuites even if they have expired since their arrival,
	// and olderSuites even if their Date is before the published one. Calls do not overlap.
	Publish func(ctx context.Context, archiveDirectory string, retainedSuites, olderSuites []string) error
	Logger  *slog.Logger
}

// Follower keeps the published suites equal to the upstream's.
type Follower struct {
	config          Config
	downloader      *mirror.Downloader
	objects         objectDirectory
	suites          []*suite
	downloads       singleflight.Group
	downloadedBytes atomic.Int64

	// publishMutex is held from a change of archive/ until the suite's record matches the result of the publish.
	publishMutex sync.Mutex
	// retentionMutex guards each pendingFiles, and is held to change a record or to remove unused objects.
	retentionMutex sync.Mutex
	// mutex guards each record and the results of the attempts. It is taken last, and never held during I/O.
	mutex sync.Mutex
}

// suiteRecord is a published release.
type suiteRecord struct {
	releaseNames
	Date  time.Time `json:"date"`
	Files fileSet   `json:"files"`
}

// suite is changed only by the goroutine that follows it.
type suite struct {
	name           string
	remainingBytes atomic.Int64
	// isPublishRequested may be set by any goroutine.
	isPublishRequested atomic.Bool
	// isConfirmed is set once this process, and so its selection, has published the record.
	isConfirmed bool
	// refusedFiles is the complete release of the last publish, if that failed. publishMutex guards it.
	refusedFiles fileSet

	record suiteRecord
	// pendingFiles protects the objects of an incomplete release.
	pendingFiles fileSet
	hasAttempted bool
	attemptTime  time.Time
	lastErr      error
}

// Open creates config.Directory, which the caller has locked, and reads its records.
func Open(config Config) (*Follower, error) {
	downloader, err := mirror.NewDownloader(config.URL)
	if err != nil {
		return nil, err
	}
	f := &Follower{
		config: config, downloader: downloader, objects: objectDirectory(filepath.Join(config.Directory, "objects")),
	}
	for _, directory := range []string{string(f.objects), f.ArchiveDirectory()} {
		if err := durable.MkdirAll(directory, 0o755); err != nil {
			return nil, err
		}
	}
	for _, directory := range []string{config.Directory, string(f.objects)} {
		lock, err := durable.LockDirectory(directory) // It removes the temporary files of a crash.
		if err != nil {
			return nil, err
		}
		lock.Close()
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(config.Suites))) {
		s := &suite{name: name, pendingFiles: fileSet{}}
		encoded, err := os.ReadFile(f.formatRecordPath(s))
		if err == nil {
			err = json.Unmarshal(encoded, &s.record)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			// The origin still refuses a release that is older than the published one.
			s.record = suiteRecord{}
			config.Logger.Warn("record of the suite is unreadable and is rebuilt", "suite", name, "error", err)
		}
		if s.record.releaseNames == (releaseNames{}) {
			s.record.releaseNames = f.readPublishedNames(s)
		}
		f.suites = append(f.suites, s)
	}
	return f, nil
}

// ArchiveDirectory returns the directory that is published.
func (f *Follower) ArchiveDirectory() string { return filepath.Join(f.config.Directory, "archive") }

func (f *Follower) formatRecordPath(s *suite) string {
	return filepath.Join(f.config.Directory, url.PathEscape(s.name)+recordExtension)
}

// RequestPublish makes the next check of each suite publish it, even if its release is unchanged.
func (f *Follower) RequestPublish() {
	for _, s := range f.suites {
		s.isPublishRequested.Store(true)
	}
}

// Run follows the suites until ctx is canceled. A long download of one does not delay the others.
func (f *Follower) Run(ctx context.Context) {
	defer f.downloader.Close()
	var followers sync.WaitGroup
	for _, s := range f.suites {
		followers.Go(func() { f.followSuite(ctx, s) })
	}
	followers.Wait()
}

func (f *Follower) followSuite(ctx context.Context, s *suite) {
	retryPolicy := backoff.Policy{Initial: min(initialRetryDelay, f.config.Interval), Max: f.config.Interval}
	for failureCount, delay := 0, time.Duration(0); notify.WaitForDelay(ctx, delay); {
		err := f.updateSuite(ctx, s)
		if ctx.Err() != nil {
			return
		}
		f.finishAttempt(s, err)
		if err == nil {
			failureCount, delay = 0, f.config.Interval
		} else {
			failureCount++
			delay = retryPolicy.ComputeDelay(failureCount)
		}
	}
}

// updateSuite publishes the upstream's release of s, unless that is published already.
func (f *Follower) updateSuite(ctx context.Context, s *suite) error {
	release, err := f.fetchRelease(ctx, s.name)
	if err != nil {
		return err
	}
	record := suiteRecord{releaseNames: release.names, Date: release.Date}
	isCorrection, err := s.record.checkSuccessor(record, s.name)
	if err != nil {
		return err
	}
	if s.isPublishRequested.Swap(false) {
		s.isConfirmed = false
	}
	isPublished := s.isConfirmed
	for filePath, content := range release.contents {
		isPublished = isPublished && s.record.Files[filePath] == computeObjectName(content)
	}
	if isPublished && f.objects.hasObjects(s.record.Files) {
		return nil
	}
	if record.Files, err = f.downloadRelease(ctx, s, release); err != nil {
		return err
	}
	if mismatch := record.describeMismatch(s.name); mismatch != "" {
		f.config.Logger.Warn(mismatch, "suite", s.name)
	}
	var olderSuites []string
	if isCorrection {
		olderSuites = []string{s.name}
	}
	return f.publishSuite(ctx, s, record, olderSuites)
}

// publishSuite publishes record beside the records of the other suites. After a refusal, s keeps its record, so the
// other suites can still advance.
func (f *Follower) publishSuite(ctx context.Context, s *suite, record suiteRecord, olderSuites []string) error {
	f.publishMutex.Lock()
	defer f.publishMutex.Unlock()
	files, jointFiles := fileSet{}, fileSet{}
	var otherNames []string
	for _, other := range f.suites {
		if other == s {
			continue
		}
		otherNames = append(otherNames, other.name)
		maps.Copy(files, other.record.Files)
		if other.refusedFiles != nil {
			maps.Copy(jointFiles, other.refusedFiles)
		} else {
			maps.Copy(jointFiles, other.record.Files)
		}
	}
	maps.Copy(files, record.Files)
	maps.Copy(jointFiles, record.Files)
	err := f.publishFiles(ctx, files, otherNames, olderSuites)
	if err != nil && !maps.Equal(files, jointFiles) && f.publishFiles(ctx, jointFiles, otherNames, olderSuites) == nil {
		// After a restore, several records can be older than the generation, and then only advance together.
		err = nil
	}
	if err != nil {
		s.refusedFiles = record.Files
		return err
	}
	s.refusedFiles = nil
	f.retentionMutex.Lock()
	f.mutex.Lock()
	s.record, s.pendingFiles = record, fileSet{}
	f.mutex.Unlock()
	f.retentionMutex.Unlock()
	encoded, err := json.Marshal(record)
	if err == nil {
		err = durable.WriteFile(f.formatRecordPath(s), encoded, 0o644)
	}
	if s.isConfirmed = err == nil; s.isConfirmed {
		f.config.Logger.Info("upstream release is published", "suite", s.name, "date", record.Date)
	}
	return err
}

// publishFiles removes each copy that it finds damaged, so that the next attempt downloads it.
func (f *Follower) publishFiles(ctx context.Context, files fileSet, retainedSuites, olderSuites []string) error {
	removeCorruptFiles := func(isSuspect func(filePath string) bool) {
		for filePath, name := range files {
			if isSuspect(filePath) && f.objects.removeIfCorrupt(name) {
				f.config.Logger.Warn("removed a corrupt copy of an upstream file", "path", filePath)
			}
		}
	}
	// The publish checks every other file against these, whose signatures were verified on arrival.
	removeCorruptFiles(func(filePath string) bool {
		return debian.IsSuiteReleasePath(strings.TrimSuffix(filePath, ".gpg"))
	})
	if err := f.objects.linkTree(f.ArchiveDirectory(), files); err != nil {
		return err
	}
	err := f.config.Publish(ctx, f.ArchiveDirectory(), retainedSuites, olderSuites)
	if err != nil {
		removeCorruptFiles(func(filePath string) bool { return strings.Contains(err.Error(), filePath) })
	}
	return err
}

// protectFiles keeps the objects of files until s has a complete list of its next release.
func (f *Follower) protectFiles(s *suite, files fileSet) {
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	maps.Copy(s.pendingFiles, files)
}

// finishAttempt records err, and removes the objects that no suite needs.
func (f *Follower) finishAttempt(s *suite, err error) {
	if err != nil && (s.lastErr == nil || s.lastErr.Error() != err.Error()) {
		f.config.Logger.Warn("upstream release is not published; retrying", "suite", s.name, "error", err)
	}
	f.retentionMutex.Lock()
	defer f.retentionMutex.Unlock()
	f.mutex.Lock()
	s.hasAttempted, s.attemptTime, s.lastErr = true, time.Now(), err
	f.mutex.Unlock()
	var keptSets []fileSet
	for _, other := range f.suites {
		// Until its first attempt has ended, the objects that a suite downloaded before a restart are unknown.
		if !other.hasAttempted {
			return
		}
		keptSets = append(keptSets, other.record.Files, other.pendingFiles)
	}
	// After a restart, an unreachable upstream must not cost the incomplete downloads.
	if err != nil && len(s.pendingFiles) == 0 {
		return
	}
	// A record without its objects would fail every publish once its suite is selected again.
	if err = f.removeDeselectedRecords(); err == nil {
		err = f.objects.removeOthers(keptSets...)
	}
	if err != nil {
		f.config.Logger.Warn("unused upstream files were not removed", "error", err)
	}
}

// removeDeselectedRecords durably removes the records of the suites that only an earlier process followed.
func (f *Follower) removeDeselectedRecords() error {
	entries, err := os.ReadDir(f.config.Directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		recordPath := filepath.Join(f.config.Directory, entry.Name())
		isSelected := slices.ContainsFunc(f.suites, func(s *suite) bool { return f.formatRecordPath(s) == recordPath })
		if isSelected || filepath.Ext(recordPath) != recordExtension {
			continue
		}
		if err := errors.Join(os.Remove(recordPath), durable.SyncDirectory(f.config.Directory)); err != nil {
			return err
		}
	}
	return nil
}
