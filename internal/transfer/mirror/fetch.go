package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// probeTimeoutDivisor makes the timeout of a probe a fraction of the stall
// timeout, so that one hanging mirror delays the fallback to the origin only briefly.
const probeTimeoutDivisor = 4

// fetch is the state of one FetchPieces call.
type fetch struct {
	pool     *Pool
	source   Source
	location index.Location
	file     *store.File
	onPiece  func(pieceIndex int)
	// isInterruptible is set by [AllowInterruption].
	isInterruptible bool

	nextPiece int // first piece of the range that was not passed to onPiece
	endPiece  int

	unlockGeneration  func()
	unlockPieceHashes func()

	resumable           []*server // servers that failed after progress, or were slow
	usedReplacements    []*server // servers that have replaced another after a dry run
	discardedBytes      int64     // received by ended transfers without the piece hash list
	hasStalled          bool      // a transfer stalled
	failures            []string
	hasTransientFailure bool
	hasBusyServer       bool
	hasPlainHTTPServer  bool
}

// FetchPieces stores pieceCount pieces, from firstPiece, in file. It first gets the
// piece hash list if file lacks it, and tries every server of source until one
// succeeds. It does not commit the file.
//
// onPiece, if not nil, is called on the caller's goroutine once for each piece of
// the range, in order, when that piece is stored, even if it was stored before.
// Pieces outside the range may be stored too, without a call.
//
// If no server delivers, the error wraps [ErrUnavailable], and possibly
// [ErrNotFound]. Errors of the store and of ctx are returned as they are.
func (p *Pool) FetchPieces(
	ctx context.Context,
	source Source,
	location index.Location,
	file *store.File,
	firstPiece, pieceCount int,
	onPiece func(pieceIndex int),
) (err error) {
	if firstPiece < 0 || pieceCount < 0 || pieceCount > location.PieceCount()-firstPiece {
		return fmt.Errorf(
			"blob %s: firstPiece %d and pieceCount %d exceed its %d pieces",
			location.SHA256,
			firstPiece,
			pieceCount,
			location.PieceCount(),
		)
	}
	if source == Origin || len(location.Paths) == 0 {
		location.Paths = []string{index.FormatObjectPath(location.SHA256)}
	}
	f := &fetch{pool: p, source: source, location: location, file: file, onPiece: onPiece,
		nextPiece: firstPiece, endPiece: firstPiece +
			pieceCount, unlockGeneration: func() {}, unlockPieceHashes: func() {}}
	f.isInterruptible = ctx.Value(interruptionKey{}) != nil
	if f.reportPieces() {
		return nil
	}
	if f.lacksPieceHashes() {
		f.unlockPieceHashes, err = p.pieceHashesLocks[source].lockKey(ctx, location.SHA256, nil)
		if err != nil {
			return err
		}
		defer f.unlockPieceHashes()
		if !f.lacksPieceHashes() {
			f.unlockPieceHashes()
		}
	}
	f.lockGeneration(ctx)
	defer f.unlockGeneration()
	if err := p.transferSlots[source].Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer p.transferSlots[source].Release(1)
	return f.tryServers(ctx)
}

func (f *fetch) lacksPieceHashes() bool {
	return f.location.NeedsPieceHashes() && f.file.PieceHashes() == nil
}

// reportPieces passes the newly stored prefix of the range to onPiece, and reports whether the range is done.
func (f *fetch) reportPieces() (isDone bool) {
	for ; f.nextPiece < f.endPiece && f.file.HasPiece(f.nextPiece); f.nextPiece++ {
		if f.onPiece != nil {
			f.onPiece(f.nextPiece)
		}
	}
	return f.nextPiece == f.endPiece
}

// lockGeneration lets one call find out whether the mirrors have a new generation, or retired files,
// while the other calls wait for its result, for at most the probe timeout.
func (f *fetch) lockGeneration(ctx context.Context) {
	if f.source != Mirrors || f.pool.isConfirmed(f.location) {
		return
	}
	var canUseOrigin bool
	f.pool.updateServers(func() { canUseOrigin = f.pool.canUseOrigin(ctx) })
	if f.location.IsRetired && !canUseOrigin {
		return // checkUsable would ignore the other call's miss.
	}
	ctx, cancel := context.WithTimeout(ctx, f.pool.options.StallTimeout/probeTimeoutDivisor)
	defer cancel()
	key := f.location.Generation
	if f.location.IsRetired {
		key = retiredLockKey
	}
	if unlock, err := f.pool.generationLocks.lockKey(ctx, key, nil); err == nil {
		f.unlockGeneration = unlock
	}
	if f.pool.isConfirmed(f.location) {
		f.unlockGeneration()
	}
}

// tryServers asks the best server. If that fails, it probes all others at once and
// asks those that have the file, fastest answer first. Last it resumes interrupted transfers.
func (f *fetch) tryServers(ctx context.Context) error {
	var candidates []*server
	for _, target := range f.pool.selectServers(ctx, f.pool.rankServers(f.source, f.location.Generation)) {
		if err := f.pool.checkUsable(ctx, target, f.location); err != nil {
			f.addFailure(target, err)
		} else {
			candidates = append(candidates, target)
		}
	}
	// A probe of the only remaining server would cost a round trip and save none.
	for isFirst := true; len(candidates) == 1 || isFirst && len(candidates) > 0; isFirst = false {
		if isDone, err := f.tryServer(ctx, candidates[0], len(candidates) > 1); isDone {
			return err
		}
		candidates = candidates[1:]
	}
	results, stopProbes := f.startProbes(ctx, candidates)
	defer stopProbes()
	for remainingCount := len(candidates); remainingCount > 0; remainingCount-- {
		if result := <-results; ctx.Err() != nil {
			return context.Cause(ctx)
		} else if result.err != nil {
			f.addFailure(result.target, result.err)
			// Unanswered probes alone cost too little to bypass mirrors that are merely stale.
			if f.hasStalled && errors.Is(result.err, errStalled) {
				f.pool.recordStall(result.target)
			}
		} else if isDone, err := f.tryServer(ctx, result.target, remainingCount > 1); isDone {
			return err
		}
	}
	for len(f.resumable) > 0 {
		target := f.resumable[0]
		f.resumable = f.resumable[1:]
		if isDone, err := f.tryServer(ctx, target, false); isDone {
			return err
		}
	}
	if f.reportPieces() {
		return nil
	}
	if f.source == Mirrors {
		f.pool.reportUnreachableMirrors(ctx)
	}
	err := ErrUnavailable
	if !f.hasTransientFailure {
		err = fmt.Errorf("%w: %w", ErrUnavailable, ErrNotFound)
		if f.hasPlainHTTPServer {
			err = fmt.Errorf("%w: %w", err, ErrTLSRequired)
		}
	} else if f.hasBusyServer {
		err = fmt.Errorf("%w: %w", ErrUnavailable, ErrBusy)
	}
	return fmt.Errorf("%s: %w [%s]", f.location.Paths[0], err, strings.Join(f.failures, "; "))
}

func (f *fetch) addFailure(target *server, err error) {
	f.failures = append(f.failures, fmt.Sprintf("%s: %v", target, err))
	// The origin never answers 403, so that status comes from a proxy.
	isBlocked := f.source == Origin && errors.Is(err, errForbidden)
	f.hasTransientFailure = f.hasTransientFailure || !isAbsence(err) || isBlocked
	f.hasPlainHTTPServer = f.hasPlainHTTPServer || errors.Is(err, errPlainHTTP)
	f.hasBusyServer = f.hasBusyServer || isBusyStatus(err) || errors.Is(err, ErrBusy)
}

// tryServer transfers the rest of the range from target. If isDone is false, another server should be tried.
func (f *fetch) tryServer(ctx context.Context, target *server, hasAlternative bool) (isDone bool, err error) {
	if f.reportPieces() {
		return true, nil
	}
	p := f.pool
	var current *transfer
	for current == nil || current.isRefused {
		isRetry := current != nil
		current = &transfer{fetch: f, target: target, hasAlternative: hasAlternative}
		err = current.runInWindow(ctx, isRetry)
	}
	switch {
	case f.reportPieces():
		p.recordSuccess(current)
		return true, nil
	case ctx.Err() != nil:
		return true, context.Cause(ctx)
	case current.storeErr != nil:
		return true, current.storeErr
	case errors.Is(err, ErrInterrupted):
		p.updateServers(func() { target.recordProgress(true) })
		return true, err
	case current.replacement != nil:
		p.updateServers(func() { target.recordProgress(true) })
		f.resumable, f.usedReplacements = append(f.resumable, target), append(f.usedReplacements, current.replacement)
		return f.tryServer(ctx, current.replacement, hasAlternative)
	case current.startTime.IsZero():
		f.addFailure(target, err)
		return false, nil
	}
	p.options.Logger.Debug("transfer failed", "server", target, "path", f.location.Paths[0], "error", err)
	// ResetConnections ends a transfer early, through no fault of target.
	hasTimedOut := errors.Is(err, errStalled) && time.Since(current.startTime) >= current.stallTimeout
	hasStopped := (current.storedCount == 0 || current.isSilent) && !errors.Is(err, errSlowShare)
	if hasTimedOut && hasStopped {
		f.hasStalled = true
		p.recordStall(target)
	}
	if err == nil || !isAbsence(err) && current.storedCount > 0 || errors.Is(err, errStalled) && current.hasRateTarget {
		p.updateServers(func() {
			target.recordProgress(true)
			if hasTimedOut && !hasStopped {
				target.slowAt = time.Now()
			}
		})
		f.resumable = append(f.resumable, target)
	} else {
		p.recordFailure(target, f.location, err)
		f.addFailure(target, err)
	}
	return false, nil
}

// recordSuccess updates the history of the server of t, whose range is stored.
func (p *Pool) recordSuccess(t *transfer) {
	p.updateServers(func() {
		t.target.recordProgress(t.ignoresRange || t.isSuperseded)
		if t.storedCount > 0 {
			t.target.stalledAt, t.target.deliveredAt = time.Time{}, time.Now()
			t.target.wasSlow = t.isSlow()
		}
	})
}

// tryPaths calls tryPath for each path of the location, until the content is not absent.
func (f *fetch) tryPaths(tryPath func(path string) error) (err error) {
	for _, path := range f.location.Paths {
		if err = tryPath(path); !isAbsence(err) {
			break
		}
	}
	return err
}

type probeResult struct {
	target *server
	err    error
}

// startProbes sends a HEAD request to each of targets, and delivers one result for each.
func (f *fetch) startProbes(ctx context.Context, targets []*server) (results chan probeResult, stop func()) {
	ctx, cancel := context.WithTimeoutCause(ctx, f.pool.computeProbeTimeout(ctx), errStalled)
	results = make(chan probeResult, len(targets))
	var probes sync.WaitGroup
	for _, target := range targets {
		probes.Go(func() {
			err := f.tryPaths(func(path string) error { return f.probePath(ctx, target, path) })
			if err != nil && (ctx.Err() == nil || errors.Is(context.Cause(ctx), errStalled)) {
				f.pool.recordFailure(target, f.location, err)
			}
			results <- probeResult{target, err}
		})
	}
	return results, func() {
		cancel()
		probes.Wait()
	}
}

func (f *fetch) probePath(ctx context.Context, target *server, path string) error {
	response, err := f.pool.client.sendRequest(
		ctx,
		http.MethodHead,
		target.formatURL(path),
		newFileHeader(path),
		f.pool.options.StallTimeout,
	)
	if status, isStatus := errors.AsType[*statusError](err); isStatus &&
		(status.statusCode == http.StatusMethodNotAllowed || status.statusCode == http.StatusNotImplemented) {
		return nil
	}
	if err != nil {
		return err
	}
	defer response.Close()
	return response.checkSize(response.ContentLength, f.location.Size)
}
