package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
)

// A server counts as a copy only if it has every live and retained content that any reachable server has.
// The passes give a replica what the origin has. This file adds the contents that the origin lacks.

// knownLossTimeout limits the wait for a replica to confirm losses that it has already reported.
const knownLossTimeout = 2 * time.Second

// lossesByMember holds, for each replica that has answered, the contents that it lacks among those asked for.
type lossesByMember map[*member]map[index.Hash]bool

// isRecoverable reports whether a replica has the content.
func (l lossesByMember) isRecoverable(contentHash index.Hash) bool {
	for _, lost := range l {
		if !lost[contentHash] {
			return true
		}
	}
	return false
}

// hasAllRecoverable reports whether candidate has answered, and lacks no content that satisfies isNeeded and
// that another replica has.
func (l lossesByMember) hasAllRecoverable(candidate *member, isNeeded func(index.Hash) bool) bool {
	lost, hasAnswered := l[candidate]
	for contentHash := range lost {
		if isNeeded(contentHash) && l.isRecoverable(contentHash) {
			return false
		}
	}
	return hasAnswered
}

// lossSurvey divides the contents that the origin lacks.
type lossSurvey struct {
	losses                   lossesByMember
	recoverable, unavailable []index.Location
}

// surveyLosses checks the origin's files, and asks the reachable replicas of the roster for the missing ones.
func (s *Set) surveyLosses(ctx context.Context) (survey lossSurvey, _ error) {
	missing, err := s.config.Source.FindMissing(ctx)
	if err != nil || len(missing) == 0 {
		return survey, err
	}
	blobs := make([]index.Blob, len(missing))
	for locationIndex, location := range missing {
		blobs[locationIndex] = location.Blob
	}
	// A replica that does not answer is not reachable.
	survey.losses, _ = s.findLosses(ctx, blobs, knownLossTimeout)
	for _, location := range missing {
		if survey.losses.isRecoverable(location.SHA256) {
			survey.recoverable = append(survey.recoverable, location)
		} else {
			survey.unavailable = append(survey.unavailable, location)
		}
	}
	return survey, context.Cause(ctx)
}

// findLosses asks each replica of the roster for blobs. It returns an error for each that does not answer.
// lossTimeout replaces stallTimeout for a replica that lacked all of blobs at its last pass.
func (s *Set) findLosses(ctx context.Context, blobs []index.Blob, lossTimeout time.Duration) (lossesByMember, []error) {
	losses := lossesByMember{}
	var lossesMutex sync.Mutex
	failures := s.visitReplicas(ctx, s.listRosterReplicas(), func(ctx context.Context, asked *member) error {
		timeout := lossTimeout
		s.mutex.Lock()
		if slices.ContainsFunc(blobs, func(blob index.Blob) bool { return !asked.excusedHashes[blob.SHA256] }) {
			timeout = stallTimeout
		}
		s.mutex.Unlock()
		ctx, cancel := progress.WithStallTimeout(ctx, timeout)
		defer cancel(nil)
		answer, err := asked.client.sendList(ctx, filterPath, nil, blobs)
		if err == nil {
			lossesMutex.Lock()
			defer lossesMutex.Unlock()
			losses[asked] = collectHashes(answer.Hashes)
		}
		return err
	})
	return losses, failures
}

// HasContents reports whether each of blobs is at a replica of the roster. It fails unless all of them answer.
func (s *Set) HasContents(ctx context.Context, blobs []index.Blob) (bool, error) {
	losses, failures := s.findLosses(ctx, blobs, stallTimeout)
	isLost := func(blob index.Blob) bool { return !losses.isRecoverable(blob.SHA256) }
	return len(losses) > 0 && !slices.ContainsFunc(blobs, isLost), errors.Join(failures...)
}

// visitReplicas calls visit concurrently for each of replicas that answers heartbeats, and cancels the call when it
// stops answering. It returns the error of each replica that it has skipped or for which visit has failed.
func (s *Set) visitReplicas(
	ctx context.Context, replicas []index.Replica, visit func(context.Context, *member) error,
) []error {
	s.mutex.Lock()
	members := s.listMembers(replicas)
	s.mutex.Unlock()
	failures := make([]error, len(members))
	var visits sync.WaitGroup
	for memberIndex, visited := range members {
		visits.Go(func() {
			if err := visited.runWhileAnswering(ctx, visit); err != nil {
				failures[memberIndex] = fmt.Errorf("replica %s: %w", visited.address, err)
			}
		})
	}
	visits.Wait()
	return slices.DeleteFunc(failures, func(err error) bool { return err == nil })
}

// runWhileAnswering calls run after the first heartbeat, and cancels it when a heartbeat fails.
func (m *member) runWhileAnswering(ctx context.Context, run func(context.Context, *member) error) error {
	m.set.changes.WaitWithTimeout(ctx, heartbeatTimeout, func() bool {
		return !errors.Is(m.readHeartbeatError(), errNotContacted)
	})
	return m.set.runUntilFailure(ctx, m.readHeartbeatError, func(ctx context.Context) error { return run(ctx, m) })
}

// runUntilFailure calls run, and cancels it once check, which it calls after each change of a member, fails.
// A canceled run returns the error of check.
func (s *Set) runUntilFailure(ctx context.Context, check func() error, run func(context.Context) error) error {
	if err := check(); err != nil {
		return err
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watcher.Go(func() {
		_ = s.changes.WaitUntil(ctx, func() bool { // It fails only when run has ended.
			err := check()
			if err != nil {
				cancel(err)
			}
			return err != nil
		})
	})
	err := run(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

var (
	errHasMajority = errors.New("the replicas are a majority without the origin")
	errNoHolder    = errors.New("no replica that has the files answers")
)

// restoreSurveyed fetches the recoverable contents of survey while a replica that was asked answers. It returns
// errHasMajority as soon as hasMajority, which it calls with mutex held, is true.
func (s *Set) restoreSurveyed(
	ctx context.Context, survey lossSurvey, attempts *restoreAttempts, hasMajority func() bool,
) error {
	check := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if hasMajority() {
			return errHasMajority
		}
		for asked, lost := range survey.losses {
			if asked.heartbeatErr == nil && len(lost) < len(survey.recoverable)+len(survey.unavailable) {
				return nil
			}
		}
		return errNoHolder
	}
	err := s.runUntilFailure(ctx, check, func(ctx context.Context) error {
		if err := attempts.waitForNext(ctx, survey.recoverable); err != nil {
			return err
		}
		return errors.Join(s.config.Source.RestoreMissing(ctx, survey.recoverable), ctx.Err())
	})
	if errors.Is(err, errNoHolder) {
		return nil
	}
	return err
}

// restoreAttempts ends a restore that has not reduced the missing contents for a while.
type restoreAttempts struct {
	timeout      time.Duration
	minCount     int
	progressTime time.Time
}

func (s *Set) newRestoreAttempts() *restoreAttempts {
	return &restoreAttempts{timeout: s.config.MajorityTimeout, minCount: math.MaxInt}
}

// waitForNext returns nil if another attempt should fetch recoverable.
func (a *restoreAttempts) waitForNext(ctx context.Context, recoverable []index.Location) error {
	if len(recoverable) < a.minCount {
		a.minCount, a.progressTime = len(recoverable), time.Now()
		return nil
	}
	if time.Since(a.progressTime) > a.timeout {
		return fmt.Errorf("the origin lacks %d files that a replica has, including %s, and has not got one for %v; "+
			"see its log and its disk", len(recoverable), recoverable[0].Paths[0], a.timeout)
	}
	notify.WaitForDelay(ctx, heartbeatInterval)
	return context.Cause(ctx)
}

// RestoreOrigin returns nil once the origin has every live and retained content that a reachable replica of the
// roster has.
func (s *Set) RestoreOrigin(ctx context.Context) error {
	for attempts := s.newRestoreAttempts(); ; {
		survey, err := s.surveyLosses(ctx)
		if err != nil || len(survey.recoverable) == 0 {
			return err
		}
		if err := s.restoreSurveyed(ctx, survey, attempts, func() bool { return false }); err != nil {
			return err
		}
	}
}

// waitForCheckedMajority returns nil once a majority of the origin and the replicas has checked its files during the
// call, and lacks only the returned contents, which no reachable server has.
func (s *Set) waitForCheckedMajority(ctx context.Context, wait majorityWait) (unavailable []index.Location, _ error) {
	for attempts := s.newRestoreAttempts(); ; {
		wait.serial = s.requestSweep()
		if err := s.waitForMajority(ctx, wait); err != nil {
			return nil, err
		}
		survey, err := s.surveyLosses(ctx)
		if err != nil {
			return nil, err
		}
		if len(survey.recoverable) == 0 {
			if s.hasRegainedContent(ctx, wait) {
				continue
			}
			return survey.unavailable, nil
		}
		wait.onProgress(Status{IsOriginIncomplete: true})
		replicas, version := wait.listReplicas(), wait.readVersion()
		err = s.restoreSurveyed(ctx, survey, attempts, func() bool {
			status := buildStatus(s.listMembers(replicas), func(candidate *member) bool {
				return candidate.isChecked(wait.serial, version) &&
					survey.losses.hasAllRecoverable(candidate, func(index.Hash) bool { return true })
			})
			return status.CopyCount-1 >= status.RequiredCopyCount
		})
		if errors.Is(err, errHasMajority) {
			return survey.unavailable, nil
		} else if err != nil {
			return nil, cmp.Or(context.Cause(ctx), fmt.Errorf("%w: %w", ErrNoMajority, err))
		}
	}
}

// hasRegainedContent reports whether the origin has got content since a replica was counted without it.
func (s *Set) hasRegainedContent(ctx context.Context, wait majorityWait) bool {
	replicas, version := wait.listReplicas(), wait.readVersion()
	var excused []index.Hash
	s.mutex.Lock()
	for _, counted := range s.listMembers(replicas) {
		if counted.isChecked(wait.serial, version) {
			excused = slices.AppendSeq(excused, maps.Keys(counted.excusedHashes))
		}
	}
	s.mutex.Unlock()
	return ctx.Err() == nil && slices.ContainsFunc(excused, s.config.Store.IsComplete)
}

// verificationConcurrency limits the cores and the disk seeks that a replica uses for [Set.VerifyReplicas].
const verificationConcurrency = 4

// VerifyReplicas makes each of replicas, which the roster lists, hash its live and retained files. A replica deletes
// a corrupt one, and is then incomplete until it has got it again. The result has an error for each replica that is
// not verified. onProgress is called concurrently.
func (s *Set) VerifyReplicas(
	ctx context.Context, replicas []index.Replica, onProgress func(completedBytes, totalBytes int64),
) []error {
	if len(replicas) == 0 {
		return nil
	}
	manifest, err := s.config.Source.ReadManifest(ctx)
	if err != nil {
		return []error{fmt.Errorf("list the origin's files: %w", err)}
	}
	var progressMutex sync.Mutex
	var completedBytes int64
	batches := splitIntoBatches(manifest.Blobs)
	totalBytes := sumSizes(manifest.Blobs) * int64(len(replicas))
	return s.visitReplicas(ctx, replicas, func(ctx context.Context, verified *member) error {
		return parallel.ForEachLimited(ctx, verificationConcurrency, batches,
			func(ctx context.Context, _ int, batch []index.Blob) error {
				err := verified.client.verifyFiles(ctx, batch)
				progressMutex.Lock()
				defer progressMutex.Unlock()
				completedBytes += sumSizes(batch)
				onProgress(completedBytes, totalBytes)
				return err
			})
	})
}

func collectHashes(hashes []index.Hash) map[index.Hash]bool {
	set := make(map[index.Hash]bool, len(hashes))
	for _, contentHash := range hashes {
		set[contentHash] = true
	}
	return set
}
