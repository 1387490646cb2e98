// Package upstream follows an ordinary apt archive. It copies the selected parts of each new, verified release into a
// directory, and has the origin publish that directory. A published suite changes only once the files of its next
// release are stored, or have been absent for an hour, so an upstream that is down, half synchronized or older leaves
// the published release in place.
package upstream

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/transfer/mirror"
)

// DefaultInterval is the default of [Config.Interval].
const DefaultInterval = 5 * time.Minute

// objectDirectoryName is the directory that [Open] creates for the files, below [Config.Directory].
const objectDirectoryName = "objects"

// initialRetryDelay doubles with each failure, up to the interval.
const initialRetryDelay = 2 * time.Second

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
	Origin   Origin
	Logger   *slog.Logger
}

// Follower keeps the published suites equal to the upstream's.
type Follower struct {
	config          Config
	downloader      *mirror.Downloader
	objects         objectDirectory
	suites          []*suite
	downloads       singleflight.Group
	downloadedBytes atomic.Int64
	// needsPublish is set from the start, and from each request, until a publish begins that then succeeds.
	needsPublish    atomic.Bool
	publishRequests chan struct{}
	// linkedFiles has the files of each suite in archive/. It is nil before the first publish.
	linkedFiles atomic.Pointer[[]fileSet]

	// spaceMutex is held from a check of the free space until its reservation.
	spaceMutex sync.Mutex
	// publishMutex is held from a change of archive/ until the suite's record matches the result of the publish.
	publishMutex sync.Mutex
	// retentionMutex is held to remove unused objects.
	retentionMutex sync.Mutex
	// inheritedObjects had no record at the start. They stay until every suite has listed its files, because they may
	// belong to an interrupted download. retentionMutex guards it.
	inheritedObjects objectSet
	// mutex guards the results of the attempts. It is taken last, and never held during I/O.
	mutex sync.Mutex
}

type suite struct {
	name         string
	requestSlots *semaphore.Weighted
	// remainingBytes is the size that the download still needs, and unpublishedBytes that of the origin's copy.
	remainingBytes, unpublishedBytes atomic.Int64
	downloadedFileCount              atomic.Int64
	isPublishRequested               atomic.Bool
	// restoreStartTime is when the origin was first found to lack a published file of the suite, or nil.
	restoreStartTime atomic.Pointer[time.Time]

	// Only the goroutine that follows the suite uses the next six fields.

	// isConfirmed is set once this process, and so its selection, has published the record.
	isConfirmed  bool
	failureTimes failureTimes
	// outageStartTime is the start of the first attempt that has not updated failureTimes, or zero.
	outageStartTime time.Time
	// hasAbsentForms is set if the upstream has delivered only some of the compressed forms of an index.
	hasAbsentForms bool
	// omissionRetryTime is when the record's omitted files are requested again, after omissionRetryCount attempts.
	omissionRetryTime  time.Time
	omissionRetryCount int

	// record is written with publishMutex, retentionMutex and mutex, and read with any of them.
	record suiteRecord
	// unverifiedRecord is the generation's release if that may not enter record, as after a change of the upstream's
	// key. It is never saved, and applies only while the generation has it. It is written with publishMutex and
	// retentionMutex.
	unverifiedRecord suiteRecord
	// completeFiles is the release of the running or last publish, unless that has succeeded. publishMutex guards it.
	completeFiles fileSet

	// adoptionMutex is held while the record is rebuilt from the generation.
	adoptionMutex sync.Mutex
	// pendingObjects protects the objects of an unpublished release. hasListedFiles is set once it has had all of
	// them. retentionMutex guards both.
	pendingObjects objectSet
	hasListedFiles bool

	// mutex guards the following fields.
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
		config: config, downloader: downloader, publishRequests: make(chan struct{}, 1),
		objects: objectDirectory(filepath.Join(config.Directory, objectDirectoryName)),
	}
	f.needsPublish.Store(true)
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
		s := &suite{name: name, pendingObjects: objectSet{}, requestSlots: semaphore.NewWeighted(maxDownloadCount)}
		if s.record, err = readRecord(f.formatRecordPath(s)); err != nil && !errors.Is(err, os.ErrNotExist) {
			config.Logger.Warn("record of the suite is unreadable and is rebuilt", "suite", name, "error", err)
		}
		if s.record.releaseNames == (releaseNames{}) {
			f.migrateRecord(s)
		}
		f.suites = append(f.suites, s)
	}
	if f.inheritedObjects, err = f.listUnrecordedObjects(); err != nil {
		return nil, err
	}
	return f, nil
}

// ArchiveDirectory returns the directory that is published.
func (f *Follower) ArchiveDirectory() string { return filepath.Join(f.config.Directory, "archive") }

// Run follows the suites until ctx is canceled. A long download of one does not delay the others.
func (f *Follower) Run(ctx context.Context) {
	defer f.downloader.Close()
	var followers sync.WaitGroup
	followers.Go(func() { f.runRepublishLoop(ctx) })
	for _, s := range f.suites {
		followers.Go(func() { f.followSuite(ctx, s) })
	}
	followers.Wait()
}

func (f *Follower) computeRetryDelay(failureCount int) time.Duration {
	return backoff.Policy{Initial: initialRetryDelay, Max: f.config.Interval}.ComputeDelay(failureCount)
}

func (f *Follower) followSuite(ctx context.Context, s *suite) {
	for failureCount, delay := 0, time.Duration(0); notify.WaitForDelay(ctx, delay); {
		err := f.updateSuite(ctx, s)
		if ctx.Err() != nil {
			return
		}
		f.finishAttempt(s, err)
		if hasProgressed := s.downloadedFileCount.Swap(0) > 0; hasProgressed || err == nil {
			failureCount = 0
		}
		if delay = f.config.Interval; err != nil {
			failureCount++
			delay = f.computeRetryDelay(failureCount)
		}
	}
}

// updateSuite publishes the upstream's release of s, unless that is published already.
func (f *Follower) updateSuite(ctx context.Context, s *suite) error {
	startTime := time.Now()
	if s.outageStartTime.IsZero() {
		s.outageStartTime = startTime
	}
	release, err := f.fetchRelease(ctx, s.name)
	if err != nil {
		return err
	}
	published := f.getRecord(s)
	_, err = published.checkSuccessor(suiteRecord{releaseNames: release.names, Date: release.Date}, s.name)
	if err != nil {
		return err
	}
	if s.isPublishRequested.Swap(false) {
		s.isConfirmed = false
	}
	isPublished := s.isConfirmed
	for filePath, content := range release.contents {
		isPublished = isPublished && published.Files[filePath] == computeObjectName(content)
	}
	isPublished = isPublished && f.objects.hasObjects(published.Files)
	isComplete := len(published.OmittedPaths) == 0 && !s.hasAbsentForms
	if isPublished && (isComplete || time.Now().Before(s.omissionRetryTime)) {
		s.failureTimes = nil
		return nil
	}
	next, err := f.downloadRelease(ctx, s, release)
	if err != nil {
		return err
	}
	s.failureTimes.excludeOutage(startTime.Sub(s.outageStartTime))
	s.failureTimes, s.outageStartTime = s.failureTimes.update(next.failures, time.Now()), time.Time{}
	s.hasAbsentForms = next.hasAbsentForms
	if isPublished && maps.Equal(next.record.Files, published.Files) {
		s.unpublishedBytes.Store(0)
	} else if err := f.publishSuite(ctx, s, next); err != nil {
		s.isConfirmed = false
		return err
	} else {
		s.isConfirmed, s.omissionRetryCount = true, 0
	}
	s.omissionRetryCount++
	s.omissionRetryTime = time.Now().Add(
		backoff.Policy{Initial: f.config.Interval, Max: omissionDelay}.ComputeDelay(s.omissionRetryCount))
	f.setPendingFiles(s, nil, true)
	return nil
}

// finishAttempt records err, and removes the objects that no suite needs.
func (f *Follower) finishAttempt(s *suite, err error) {
	if err != nil && (s.lastErr == nil || s.lastErr.Error() != err.Error()) {
		f.config.Logger.Warn("upstream release is not published; retrying", "suite", s.name, "error", err)
	}
	f.mutex.Lock()
	s.hasAttempted, s.attemptTime, s.lastErr = true, time.Now(), err
	f.mutex.Unlock()
	if err := f.removeUnusedObjects(); err != nil {
		f.config.Logger.Warn("unused upstream files were not removed", "error", err)
	}
}
