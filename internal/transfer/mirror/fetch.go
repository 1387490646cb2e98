package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/index"
)

// fetch is the state of one FetchPieces call. It decides which server is asked next, and under which limits.
type fetch struct {
	Request
	pool *Pool

	nextPiece int // first piece of the range that was not passed to OnPiece
	endPiece  int

	unlockGeneration  func()
	unlockPieceHashes func()

	// staged holds the bytes that have arrived without the piece hash list, or is nil.
	staged *stagedFile
	// requiresOneServer is set once a staged file with bytes of several servers has failed its verification.
	requiresOneServer bool
	// keepsServer is set once a change of server has restarted the staged file. A slow one is then not replaced.
	keepsServer bool
	// askedServers have sent content, or were chosen to replace a slow server.
	askedServers    []*server
	unverifiedBytes byteCounter

	resumable           []resumableServer
	hasStalled          bool // a transfer stalled
	failures            []string
	lastErr             error
	hasTransientFailure bool
	hasBusyServer       bool
	hasPendingServer    bool
	hasPlainHTTPServer  bool
	// denyingServers are the content servers that have said that they lack the file.
	denyingServers []*server
}

// resumableServer is a server whose transfer failed after progress, or was slow.
type resumableServer struct {
	target         *server
	bytesPerSecond float64
}

func (f *fetch) lacksPieceHashes() bool {
	return f.Location.NeedsPieceHashes() && f.File.PieceHashes() == nil
}

// reportPieces passes the newly stored prefix of the range to OnPiece, and reports whether the range is done.
func (f *fetch) reportPieces() (isDone bool) {
	for ; f.nextPiece < f.endPiece && f.File.HasPiece(f.nextPiece); f.nextPiece++ {
		if f.OnPiece != nil {
			f.OnPiece(f.nextPiece)
		}
	}
	return f.nextPiece == f.endPiece
}

// lockGeneration lets one call find out whether the mirrors have a new generation, or retired files,
// while the other calls wait for its result, for at most the probe timeout.
func (f *fetch) lockGeneration(ctx context.Context) {
	location := f.selectMissLocation()
	if f.Source != Mirrors || f.pool.isConfirmed(location) {
		return
	}
	if location.IsRetired && !f.canReplaceMirrors() {
		return // checkUsable would ignore the other call's miss.
	}
	ctx, cancel := context.WithTimeout(ctx, f.pool.options.StallTimeout/probeTimeoutDivisor)
	defer cancel()
	key := location.Generation
	if location.IsRetired {
		key = retiredLockKey
	}
	if unlock, err := f.pool.generationLocks.lockKey(ctx, key, nil); err == nil {
		f.unlockGeneration = unlock
	}
	if f.pool.isConfirmed(location) {
		f.unlockGeneration()
	}
}

// canReplaceMirrors reports whether the request is for the mirrors, and could use a content server instead.
func (f *fetch) canReplaceMirrors() (canReplace bool) {
	f.pool.updateServers(func() { canReplace = f.Source == Mirrors && f.pool.hasWorkingContentServer(f.RequiresTLS) })
	return canReplace
}

// tryServers asks the best server. If that fails, it probes the others and asks those that
// have the file, in the order of their answers. Last it resumes interrupted transfers, fastest first.
func (f *fetch) tryServers(ctx context.Context) error {
	candidates := f.listCandidates()
	hasCandidate := len(candidates) > 0
	// A probe of the only remaining server would cost a round trip and save none.
	for skipsProbe := hasCandidate && !f.pool.needsProbe(candidates[0]); skipsProbe || len(candidates) == 1; {
		f.lastErr = nil
		if isDone, err := f.tryServer(ctx, candidates[0], len(candidates) > 1); isDone {
			return err
		}
		candidates, skipsProbe = slices.DeleteFunc(candidates[1:], f.hasAsked), false
		if f.EndsAtFirstMiss && errors.Is(f.lastErr, ErrNotFound) {
			candidates = nil
		}
	}
	if isDone, err := f.tryProbedServers(ctx, candidates); isDone {
		return err
	}
	for len(f.resumable) > 0 {
		slices.SortStableFunc(f.resumable, func(left, right resumableServer) int {
			return cmp.Compare(right.bytesPerSecond, left.bytesPerSecond)
		})
		// Under requiresOneServer, a change of server discards the staged bytes, so their server continues.
		position := max(0, slices.IndexFunc(f.resumable, func(other resumableServer) bool {
			return f.selectStagedOffset(other.target) > 0
		}))
		target := f.resumable[position].target
		f.resumable = slices.Delete(f.resumable, position, position+1)
		if isDone, err := f.tryServer(ctx, target, false); isDone {
			return err
		}
	}
	if f.reportPieces() {
		return nil
	}
	if f.Source == Mirrors {
		f.pool.reportUnreachableMirrors(f.RequiresTLS)
	} else if hasCandidate {
		f.pool.forgetMirrorMisses()
	}
	return f.describeFailures()
}

func (f *fetch) hasAsked(target *server) bool { return slices.Contains(f.askedServers, target) }

// listCandidates returns the servers to ask, best first, and records why the others are not asked.
func (f *fetch) listCandidates() (candidates []*server) {
	servers := f.pool.rankServers(f.Source, f.Location.Generation)
	if f.UsesSpareCapacity {
		servers = f.pool.selectSpareMirrors(servers)
	}
	for _, target := range servers {
		if err := f.pool.checkUsable(target, &f.Request); err != nil {
			f.addFailure(target, err)
		} else {
			candidates = append(candidates, target)
		}
	}
	return candidates
}

func (f *fetch) tryProbedServers(ctx context.Context, candidates []*server) (isDone bool, err error) {
	probes := f.startProbes(ctx, candidates)
	defer probes.stop()
	for remainingCount := len(candidates); remainingCount > 0; remainingCount-- {
		result := probes.waitForResult()
		if ctx.Err() != nil {
			return true, context.Cause(ctx)
		}
		if result.err != nil {
			f.addFailure(result.target, result.err)
			// Unanswered probes alone cost too little to bypass mirrors that are merely stale.
			if f.hasStalled && errors.Is(result.err, errStalled) {
				f.pool.recordStall(result.target)
			}
		} else if f.hasAsked(result.target) {
			continue
		} else if isDone, err := f.tryServer(ctx, result.target, remainingCount > 1); isDone {
			return true, err
		}
	}
	return false, nil
}

func (f *fetch) addFailure(target *server, err error) {
	f.failures = append(f.failures, fmt.Sprintf("%s: %v", target, err))
	f.lastErr = err
	// A content server never answers 403, so that status comes from a proxy.
	isBlocked := f.Source == ContentServers && errors.Is(err, errForbidden)
	f.hasPendingServer = f.hasPendingServer || isFilePending(err)
	f.hasTransientFailure = f.hasTransientFailure || !isAbsence(err) && !isFilePending(err) || isBlocked
	f.hasPlainHTTPServer = f.hasPlainHTTPServer || errors.Is(err, errPlainHTTP)
	f.hasBusyServer = f.hasBusyServer || isBusyStatus(err) && !isFilePending(err) || errors.Is(err, ErrBusy)
	isDenial := isFilePending(err) || errors.Is(err, ErrNotFound) && !isBlocked && !errors.Is(err, errPlainHTTP)
	if isDenial && f.Source == ContentServers && !slices.Contains(f.denyingServers, target) {
		f.denyingServers = append(f.denyingServers, target)
	}
}

// isDenied reports whether the content servers that may still have the file are no majority.
func (f *fetch) isDenied() bool {
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	return len(f.denyingServers) > 0 && 2*len(f.denyingServers) >= len(f.pool.servers[ContentServers])
}

// describeFailures returns the error of a fetch for which every server has failed.
func (f *fetch) describeFailures() error {
	err, isDenied := ErrUnavailable, f.isDenied()
	if !f.hasTransientFailure && f.hasPendingServer {
		err = fmt.Errorf("%w: %w", ErrUnavailable, ErrPending)
	} else if !f.hasTransientFailure {
		err = fmt.Errorf("%w: %w", ErrUnavailable, ErrNotFound)
	} else if f.hasBusyServer || f.hasPendingServer && !isDenied {
		err = fmt.Errorf("%w: %w", ErrUnavailable, ErrBusy)
	}
	if isDenied && f.hasTransientFailure {
		err = fmt.Errorf("%w: %w", err, ErrDenied)
	}
	if f.hasPlainHTTPServer {
		err = fmt.Errorf("%w: %w", err, ErrTLSRequired)
	}
	return fmt.Errorf("%s: %w [%s]", f.Location.Paths[0], err, strings.Join(f.failures, "; "))
}

// tryServer transfers the rest of the range from target. If isDone is false, another server should be tried.
func (f *fetch) tryServer(ctx context.Context, target *server, hasAlternative bool) (isDone bool, err error) {
	if f.reportPieces() {
		return true, nil
	}
	p := f.pool
	result := f.transferInWindow(ctx, target, hasAlternative, false)
	for result.isRepeatable {
		result = f.transferInWindow(ctx, target, hasAlternative, true)
	}
	switch {
	case f.reportPieces():
		p.recordSuccess(target, result)
		return true, nil
	case ctx.Err() != nil:
		return true, context.Cause(ctx)
	case result.isStoreError:
		return true, result.err
	case errors.Is(result.err, ErrInterrupted):
		p.updateServers(func() { target.recordProgress(true) })
		return true, result.err
	case result.replacement != nil:
		successor := result.replacement.successor
		p.updateServers(func() { target.recordProgress(true) })
		f.askedServers = append(f.askedServers, successor)
		f.resumable = slices.DeleteFunc(f.resumable, func(other resumableServer) bool {
			return other.target == successor
		})
		f.resumable = append(f.resumable, resumableServer{target, result.replacement.bytesPerSecond})
		return f.tryServer(ctx, successor, hasAlternative)
	case result.startTime.IsZero():
		f.addFailure(target, result.err)
	default:
		f.handleTransferFailure(target, result)
	}
	return false, nil
}

// transferInWindow waits until the window of target has room, transfers the range, and adjusts the window.
func (f *fetch) transferInWindow(ctx context.Context, target *server, hasAlternative, isRetry bool) transferResult {
	p := f.pool
	slot, err := p.acquireSlot(ctx, target)
	if err != nil {
		return transferResult{err: err}
	}
	defer p.releaseSlot(target)
	if slot.wasQueued || isRetry {
		err = p.checkUsable(target, &f.Request)
	}
	p.updateServers(func() {
		if p.isBypassed(target, &f.Request) {
			err = errBypassed
		}
	})
	if err != nil || f.reportPieces() {
		return transferResult{err: err}
	}
	transferContext, stopWatching := f.watchStagedRate(ctx, target)
	result := f.runTransfer(transferContext, f.planTransfer(target, slot, hasAlternative))
	result.replacement = stopWatching()
	if result.activeAt.After(result.startTime) {
		f.askedServers = append(f.askedServers, target)
	}
	f.keepsServer = f.keepsServer || result.ignoresRange
	if p.accumulateSilence(target, result, result.err != nil && ctx.Err() != nil) {
		p.recordStall(target)
	}
	result.isRepeatable = p.adjustWindow(target, slot, result)
	if isRefusal(result.err) && !result.isRepeatable {
		// The queued transfers must see the backoff when they start.
		p.recordFailure(target, f.selectMissLocation(), result.err)
	}
	if errors.Is(result.err, errMixedContent) {
		f.requiresOneServer, f.keepsServer, result.isRepeatable = true, true, true
	}
	return result
}

// planTransfer makes every decision that a transfer from target needs.
func (f *fetch) planTransfer(target *server, slot windowSlot, hasAlternative bool) transferPlan {
	p := f.pool
	plan := transferPlan{
		target:                  target,
		isStaged:                f.staged != nil,
		fetchesListConcurrently: slot.limit == maxServerTransferCount,
		endsIfListStalls:        f.canReplaceMirrors(),
		// A tracker's grant at a mirror with a rate covers only the range.
		allowsWholeFile: !f.UsesSpareCapacity || !p.hasRate(target),
	}
	p.updateServers(func() { plan.stallTimeout = p.computeStallTimeout(target, f.RequiresTLS) })
	plan.hasRateTarget = hasAlternative && plan.stallTimeout == p.options.StallTimeout && !p.isLinkSlow()
	if f.lacksPieceHashes() {
		plan.listServers = f.selectListServers(target)
	}
	return plan
}

// selectListServers returns the servers to ask for a piece hash list that target lacks.
func (f *fetch) selectListServers(target *server) []*server {
	const maxMirrorCount = 2
	listUsable := func(source Source) []*server {
		return slices.DeleteFunc(f.pool.rankServers(source, f.Location.Generation), func(other *server) bool {
			return other == target || f.pool.checkUsable(other, &f.Request) != nil
		})
	}
	mirrors := listUsable(Mirrors)
	return append(mirrors[:min(len(mirrors), maxMirrorCount)], listUsable(ContentServers)...)
}

// runTransfer carries out plan. If no server has the piece hash list, it requests the whole file instead of the range.
func (f *fetch) runTransfer(ctx context.Context, plan transferPlan) transferResult {
	t := newTransfer(f, plan)
	if t.err = f.checkSynchronized(ctx, plan.target, plan.stallTimeout); t.err != nil {
		return t.transferResult
	}
	t.err = f.tryPaths(func(path string) error {
		err := t.transferPath(ctx, path)
		if errors.Is(err, errNeedsWholeFile) {
			t.isStaged = true
			err = t.transferPath(ctx, path)
		}
		return err
	})
	return t.transferResult
}

// tryPaths calls tryPath for each path of the location, until the content is not absent.
func (f *fetch) tryPaths(tryPath func(path string) error) (err error) {
	for _, path := range f.Location.Paths {
		if err = tryPath(path); !isAbsence(err) {
			break
		}
	}
	return err
}

// handleTransferFailure makes target resumable if it has made progress or was only slow, and else records its failure.
func (f *fetch) handleTransferFailure(target *server, result transferResult) {
	p, err, duration := f.pool, result.err, time.Since(result.startTime)
	p.options.Logger.Debug("transfer failed", "server", target, "path", f.Location.Paths[0], "error", err)
	hasProgressed := result.storedBytes > 0 || result.stagedBytes >= index.MinPieceSize
	// ResetConnections ends a transfer early, through no fault of target.
	hasTimedOut := errors.Is(err, errStalled) && duration >= result.timeout
	hasStopped := (!hasProgressed || result.isSilent) && !errors.Is(err, errSlowShare)
	if hasTimedOut && hasStopped {
		f.hasStalled = true
		p.recordStall(target)
	}
	if err != nil && (isAbsence(err) || !hasProgressed) && (!errors.Is(err, errStalled) || !result.hadRateTarget) {
		p.recordFailure(target, f.selectMissLocation(), err)
		f.addFailure(target, err)
		return
	}
	p.updateServers(func() {
		target.recordProgress(true)
		if hasTimedOut && !hasStopped {
			target.slowAt = time.Now()
		}
	})
	bytesPerSecond := float64(result.storedBytes+result.stagedBytes) / max(duration, time.Millisecond).Seconds()
	f.resumable = append(f.resumable, resumableServer{target, bytesPerSecond})
}

// recordDelivery notes that target has sent the first verified content of a transfer.
func (f *fetch) recordDelivery(target *server) {
	f.pool.recordDelivery(target, f.selectMissLocation())
	f.unlockGeneration()
}
