package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/parallel"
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
type Copy struct {
	set       *Set
	startTime time.Time
	// stopWatch ends the cancellation of the publish.
	stopWatch func()
	cancel    context.CancelCauseFunc
	change    *Change
	// sweepSerial precedes that of the check of [Copy.WaitForMajority].
	sweepSerial uint64
	// pinnedHashes is the set of contents that the publish may have pinned.
	pinnedHashes sync.Map
	// Unavailable holds the live and retained contents of the parent that no reachable server had during
	// [Copy.WaitForMajority].
	Unavailable []index.Location
}

// StartCopy begins a publish, which must call [Copy.End]. Until [Copy.WaitForMajority], the returned context is
// canceled with an error wrapping [ErrNoMajority] when too many replicas have failed.
func (s *Set) StartCopy(ctx context.Context) (context.Context, *Copy) {
	ctx, cancel := context.WithCancelCause(ctx)
	watchContext, cancelWatch := context.WithCancel(ctx)
	finished := make(chan struct{})
	c := &Copy{set: s, startTime: time.Now(), cancel: cancel, stopWatch: func() { cancelWatch(); <-finished }}
	s.resetFailureCounts()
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
func (c *Copy) AddContents(hashes ...index.Hash) {
	c.recordPins(hashes)
	c.set.queueContents(hashes)
}

func (c *Copy) recordPins(hashes []index.Hash) {
	if len(c.set.config.States.Roster().Replicas) > 0 {
		for _, contentHash := range hashes {
			c.pinnedHashes.Store(contentHash, nil)
		}
	}
}

// ReleaseContents lets the replicas delete those contents of a failed publish that do not satisfy isNeeded. The
// origin's collection would release them only after the copies in progress, and so possibly after the next publish.
// No other publish may run.
func (c *Copy) ReleaseContents(isNeeded func(index.Hash) bool) {
	c.discardUncommittedChange()
	for key := range c.pinnedHashes.Range {
		if contentHash := key.(index.Hash); !isNeeded(contentHash) {
			c.set.ReleaseContent(contentHash)
		}
	}
}

// CopyContents copies stored content that belongs to no generation yet, and returns nil once a majority of the origin
// and the replicas has it. The manifest must list it from now on. The copy continues after ctx ends.
func (s *Set) CopyContents(ctx context.Context, hashes []index.Hash) error {
	s.queueContents(hashes)
	return s.waitForMajority(ctx, majorityWait{
		listReplicas: s.listRosterReplicas, readVersion: s.config.Source.ReadCatalogVersion, startTime: time.Now(),
		onProgress: func(Status) {}, serial: s.requestCheck(),
	})
}

func (s *Set) listRosterReplicas() []index.Replica { return s.config.States.Roster().Replicas }

func (s *Set) queueContents(hashes []index.Hash) {
	s.updateMembers(func(member *member) {
		for _, contentHash := range hashes[:min(len(hashes), maxQueuedHashCount-len(member.earlyBlobs))] {
			member.earlyBlobs[contentHash] = true
		}
	})
}

// WaitForMajority returns nil once a majority of the origin and the replicas has checked that it durably has change,
// and every live and retained file of its parent except [Copy.Unavailable]. The replicas then keep change until a
// generation at least as high is committed.
// If the origin lacks or loses a blob of change, the error wraps [store.ErrMissing].
func (c *Copy) WaitForMajority(ctx context.Context, change Change, onProgress func(Status)) (err error) {
	s := c.set
	c.stopWatch()
	c.discardUncommittedChange()
	c.recordPins(listHashes(change.Blobs))
	version, hasReplicas := s.config.Source.ReadCatalogVersion(), len(s.listRosterReplicas()) > 0
	s.mutex.Lock()
	if version.Generation = change.Generation; change.Generation != change.Parent && hasReplicas {
		c.change = &change
		s.recentChanges = append(s.recentChanges[max(0, len(s.recentChanges)-maxRecentChangeCount):], c.change)
	}
	c.sweepSerial = s.sweepSerial
	s.mutex.Unlock()
	c.Unavailable, err = s.waitForCheckedMajority(ctx, majorityWait{
		listReplicas: s.listRosterReplicas, readVersion: func() CatalogVersion { return version },
		startTime: c.startTime, onProgress: onProgress,
	})
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, change.Blobs, func(_ context.Context, blob index.Blob) error {
		if !s.config.Store.IsComplete(blob.SHA256) && !s.config.Store.IsWithdrawn(blob.SHA256) {
			return fmt.Errorf("the origin has lost file %s: %w", blob.SHA256, store.ErrMissing)
		}
		return nil
	})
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
	isSwept := func(member *member) bool { return member.sweptSerial > c.sweepSerial }
	if !s.changes.WaitWithTimeout(ctx, recordTimeout, hasMajority) {
		return s.countCopies(isSwept), fmt.Errorf("the publish history is not yet on a majority of the origin and its "+
			"replicas: %s", formatReplicas(status))
	}
	s.changes.WaitWithTimeout(ctx, minorityTimeout, func() bool { return hasMajority() && !isMinorityAnswering })
	return s.countCopies(isSwept), nil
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
	s.resetFailureCounts()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, member := range members {
			member.waiterCount--
		}
		notify.SendSignal(s.membershipRequests)
	}()
	wait := func() error {
		_, err := s.waitForCheckedMajority(ctx, majorityWait{
			listReplicas: func() []index.Replica { return replicas }, readVersion: s.config.Source.ReadCatalogVersion,
			startTime: time.Now(), onProgress: onProgress,
		})
		return err
	}
	if err := wait(); err != nil {
		return err
	}
	return proceed(wait)
}

// resetFailureCounts lets a new operation wait for a replica that has restarted since its last failure.
func (s *Set) resetFailureCounts() {
	s.updateMembers(func(member *member) {
		if member.passErr == nil {
			member.failureCount = 0
		}
	})
}

// requestCheck makes every member contact its replica now, and returns the serial of that check.
func (s *Set) requestCheck() uint64 { return s.advanceCheckSerial(false) }

// requestSweep is requestCheck for a check of every pinned file.
func (s *Set) requestSweep() uint64 { return s.advanceCheckSerial(true) }

func (s *Set) advanceCheckSerial(needsSweep bool) uint64 {
	s.mutex.Lock()
	if s.checkSerial++; needsSweep {
		s.sweepSerial = s.checkSerial
	}
	serial := s.checkSerial
	s.mutex.Unlock()
	s.updateMembers(func(member *member) { notify.SendSignal(member.heartbeatRequests) })
	return serial
}

// majorityWait describes the copies that a caller waits for.
type majorityWait struct {
	listReplicas func() []index.Replica
	readVersion  func() CatalogVersion
	// serial is that of the check which a replica must have passed.
	serial     uint64
	startTime  time.Time
	onProgress func(Status)
}

// waitForMajority counts the origin, and the replicas that lack nothing that it has.
func (s *Set) waitForMajority(ctx context.Context, wait majorityWait) error {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		changed, version := s.changes.Changed(), wait.readVersion()
		status, err := s.checkMajority(wait.listReplicas(), wait.startTime, func(member *member) bool {
			return member.isChecked(wait.serial, version)
		})
		if err != nil || status.CopyCount >= status.RequiredCopyCount {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-changed:
		case <-ticker.C:
			wait.onProgress(status)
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
