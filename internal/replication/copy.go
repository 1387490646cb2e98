package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

const (
	defaultMajorityTimeout = 20 * time.Second
	// After a commit, a publish waits up to recordTimeout until a majority has the head and the records, and up to
	// minorityTimeout for the other replicas that answer, so that it usually reports their copies.
	recordTimeout   = 5 * time.Second
	minorityTimeout = 250 * time.Millisecond
	// maxRecentChangeCount is the number of generations by which a replica can lag without a new manifest.
	maxRecentChangeCount = 8
	progressInterval     = 200 * time.Millisecond
)

// ErrNoMajority reports that too few of the origin and the replicas have a generation's files.
var ErrNoMajority = errors.New("no majority of the origin and its replicas has the files")

// Change lists the content that a generation adds to its parent: files, deltas, patches and index objects.
// Generation equals Parent if a publish creates none.
type Change struct {
	Parent, Generation uint64
	Blobs              []index.Blob
}

// Copy is the replication of one publish. Its methods must not be called concurrently, except AddContents.
// Without replicas, each returns at once.
type Copy struct {
	set       *Set
	startTime time.Time
	// stopWatch ends the cancellation of the publish.
	stopWatch func()
	cancel    context.CancelCauseFunc
	change    *Change
}

// StartCopy begins a publish, which must call [Copy.End]. Until [Copy.WaitForMajority], the returned context is
// canceled with an error wrapping [ErrNoMajority] when too many replicas have failed.
func (s *Set) StartCopy(ctx context.Context) (context.Context, *Copy) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchContext, cancelWatch := context.WithCancel(ctx)
	finished := make(chan struct{})
	c := &Copy{set: s, startTime: time.Now(), cancel: cancel, stopWatch: func() { cancelWatch(); <-finished }}
	s.requestCheck()
	go func() {
		defer close(finished)
		for notify.WaitForDelay(watchContext, progressInterval) {
			replicas, version := s.config.States.Roster().Replicas, s.config.Source.ReadCatalogVersion()
			_, err := s.checkMajority(replicas, c.startTime, func(member *member) bool {
				return member.isComplete(version) && member.passErr == nil
			})
			if err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, c
}

// AddContents starts the copy of stored content that the publish will probably need.
func (c *Copy) AddContents(hashes ...index.Hash) { c.set.queueContents(hashes) }

// CopyContents copies stored content that belongs to no generation yet, and returns nil once a majority of the origin
// and the replicas has it. The manifest must list it from now on. The copy continues after ctx ends.
func (s *Set) CopyContents(ctx context.Context, hashes []index.Hash) error {
	s.queueContents(hashes)
	listReplicas := func() []index.Replica { return s.config.States.Roster().Replicas }
	return s.waitForMajority(ctx, listReplicas, time.Now(), s.config.Source.ReadCatalogVersion, func(Status) {})
}

func (s *Set) queueContents(hashes []index.Hash) {
	s.updateMembers(func(member *member) {
		for _, contentHash := range hashes[:min(len(hashes), maxQueuedHashCount-len(member.earlyBlobs))] {
			member.earlyBlobs[contentHash] = true
		}
	})
}

// WaitForMajority returns nil once a majority of the origin and the replicas durably has change, and every live and
// retained file of its parent. The replicas then keep change until a generation at least as high is committed.
// If the origin lacks or loses a blob of change, the error wraps [store.ErrMissing].
func (c *Copy) WaitForMajority(ctx context.Context, change Change, onProgress func(Status)) error {
	s := c.set
	c.stopWatch()
	c.discardUncommittedChange()
	if len(s.config.States.Roster().Replicas) == 0 {
		return nil
	}
	version := s.config.Source.ReadCatalogVersion()
	if version.Generation = change.Generation; change.Generation != change.Parent {
		c.change = &change
		s.mutex.Lock()
		s.recentChanges = append(s.recentChanges[max(0, len(s.recentChanges)-maxRecentChangeCount):], c.change)
		s.mutex.Unlock()
	}
	listReplicas := func() []index.Replica { return s.config.States.Roster().Replicas }
	if err := s.waitForMajority(ctx, listReplicas, c.startTime, func() CatalogVersion { return version },
		onProgress); err != nil {
		return err
	}
	for _, blob := range change.Blobs {
		if !s.config.Store.IsComplete(blob.SHA256) && !s.config.Store.IsWithdrawn(blob.SHA256) {
			return fmt.Errorf("copy file %s to the replicas: %w", blob.SHA256, store.ErrMissing)
		}
	}
	return nil
}

// SaveRecords copies the committed head and the origin's records to the replicas. It returns the copies of the
// generation, and an error if no majority got them in time. The copy continues in the background.
func (c *Copy) SaveRecords(ctx context.Context) (Status, error) {
	s := c.set
	s.mutex.Lock()
	s.recordSerial++
	serial := s.recordSerial
	s.mutex.Unlock()
	s.requestCheck()
	state := s.config.States.State()
	var status Status
	var isMinorityAnswering bool
	hasMajority := func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isMinorityAnswering = false
		status = buildStatus(s.listMembers(state.Roster.Replicas), func(member *member) bool {
			isSaved := member.savedRecordSerial >= serial && !state.Version().HasNewerPart(member.status.StateVersion)
			isMinorityAnswering = isMinorityAnswering || !isSaved && member.lastError() == nil
			return isSaved
		})
		return status.CopyCount >= status.RequiredCopyCount
	}
	if !s.changes.WaitWithTimeout(ctx, recordTimeout, hasMajority) {
		return s.ReadStatus(), fmt.Errorf("the publish history is not yet on a majority of the origin and its "+
			"replicas: %s", formatReplicas(status))
	}
	s.changes.WaitWithTimeout(ctx, minorityTimeout, func() bool { return hasMajority() && !isMinorityAnswering })
	return s.ReadStatus(), nil
}

// End finishes the publish, whatever its outcome. Slow replicas still get a committed generation.
func (c *Copy) End() {
	c.stopWatch()
	c.cancel(nil)
	c.discardUncommittedChange()
}

// discardUncommittedChange stops the copy of a change that the catalog lacks. If the trackers have committed it
// nevertheless, the replicas that lack it get a manifest.
func (c *Copy) discardUncommittedChange() {
	s := c.set
	if c.change != nil && c.change.Generation != s.config.Source.ReadCatalogVersion().Generation {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recentChanges = slices.DeleteFunc(s.recentChanges, func(change *Change) bool { return change == c.change })
	}
	c.change = nil
}

// WithMajority copies the current generation to replicas, which the roster need not list, and calls proceed once a
// majority of them and the origin is complete. proceed may call recheck to repeat that wait.
func (s *Set) WithMajority(
	ctx context.Context, replicas []index.Replica, onProgress func(Status), proceed func(recheck func() error) error,
) error {
	s.mutex.Lock()
	members := s.listMembers(replicas)
	for _, member := range members {
		member.waiterCount++
	}
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, member := range members {
			member.waiterCount--
		}
		notify.SendSignal(s.membershipRequests)
	}()
	wait := func() error {
		return s.waitForMajority(ctx, func() []index.Replica { return replicas }, time.Now(),
			s.config.Source.ReadCatalogVersion, onProgress)
	}
	if err := wait(); err != nil {
		return err
	}
	return proceed(wait)
}

// requestCheck makes every member contact its replica now, and returns the serial of that check.
func (s *Set) requestCheck() uint64 {
	s.mutex.Lock()
	s.checkSerial++
	serial := s.checkSerial
	s.mutex.Unlock()
	s.updateMembers(func(member *member) { notify.SendSignal(member.heartbeatRequests) })
	return serial
}

// waitForMajority counts only the replicas that were found complete after the call.
func (s *Set) waitForMajority(
	ctx context.Context, listReplicas func() []index.Replica, startTime time.Time, readVersion func() CatalogVersion,
	onProgress func(Status),
) error {
	serial := s.requestCheck()
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		changed, version := s.changes.Changed(), readVersion()
		status, err := s.checkMajority(listReplicas(), startTime, func(member *member) bool {
			return member.checkedSerial >= serial && member.isComplete(version)
		})
		if err != nil || status.CopyCount >= status.RequiredCopyCount {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		case <-ticker.C:
			onProgress(status)
		}
	}
}

// checkMajority returns an error if too few of replicas satisfy isComplete, or have progressed within
// [Config.MajorityTimeout]. That time begins at startTime at the earliest.
func (s *Set) checkMajority(
	replicas []index.Replica, startTime time.Time, isComplete func(*member) bool,
) (Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	members := s.listMembers(replicas)
	status := buildStatus(members, isComplete)
	viableCount := status.CopyCount
	for memberIndex, member := range members {
		replica := &status.Replicas[memberIndex]
		switch {
		case replica.IsComplete:
		case min(time.Since(startTime), time.Since(member.progressTime)) < s.config.MajorityTimeout:
			viableCount++
		case replica.Error == "":
			replica.Error = fmt.Sprintf("no progress for %v", s.config.MajorityTimeout)
		}
	}
	if viableCount < status.RequiredCopyCount {
		return status, fmt.Errorf("%w: %d of %d copies are required, %d available: %s", ErrNoMajority,
			status.RequiredCopyCount, len(members)+1, viableCount, formatReplicas(status))
	}
	return status, nil
}

func formatReplicas(status Status) string {
	descriptions := make([]string, len(status.Replicas))
	for replicaIndex, replica := range status.Replicas {
		descriptions[replicaIndex] = replica.String()
	}
	return strings.Join(descriptions, "; ")
}
