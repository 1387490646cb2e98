package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/transfer/demand"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// serverQueryDelayDivisor delays the query of checkSources, so that a file that is stored or arriving causes none.
	serverQueryDelayDivisor = 8
	// sourceRecheckFactor lengthens a request's source timeout after a source has answered.
	// The download may then fill the link, which delays further answers.
	sourceRecheckFactor = 10
	// switchTimeoutFactor lengthens the source timeout of a release file that waits for a switch.
	switchTimeoutFactor = 3
)

// clientLimitState records the download limits of the gateway's clients.
type clientLimitState struct {
	mu sync.Mutex
	// clientCounts maps a download rate limit, or 0 for none, to the number of open requests with that limit.
	clientCounts map[int64]int
}

// OpenForApt implements [gateway.Archive].
func (p *peer) OpenForApt(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	openFile := func() (gateway.File, error) { return p.openWithSourceCheck(ctx, request) }
	contentHash, err := index.ParseHash(request.SHA256)
	if err != nil {
		return openFile()
	}
	return p.openUnlessWithdrawn(request.Path, contentHash, openFile)
}

func (p *peer) openWithSourceCheck(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	p.addClientLimit(ctx, request.MaxRate)
	if request.RequiresTLS {
		ctx = mirror.RequireTLS(ctx)
	}
	if request.SourceTimeout == 0 {
		return p.openRequestedFile(ctx, request)
	}
	if !p.isOnHold() {
		// On hold, apt's mirror has usually deleted what the roster's mirrors lack.
		ctx = demand.WithClientMirror(ctx)
	}
	ctx, firstCheck := p.cancelWithoutSources(ctx, request)
	file, err := p.openRequestedFile(ctx, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	// A partly stored file waits for the first check, because a response that has begun can only be aborted.
	if file.WaitComplete(firstCheck) != nil && ctx.Err() != nil {
		file.Close()
		return nil, context.Cause(ctx)
	}
	return file, nil
}

func (p *peer) openRequestedFile(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	if request.SHA256 == "" {
		return p.openRelease(ctx, request)
	}
	var expectedHash index.Hash
	if err := expectedHash.UnmarshalText([]byte(request.SHA256)); err != nil {
		return nil, fmt.Errorf("%w: %w", gateway.ErrNotFound, err)
	}
	p.heads.WaitForFirstAnswer(ctx)
	if err := p.checkWithdrawal(expectedHash); err != nil {
		return nil, err
	}
	if err := p.checkRollout(); err != nil {
		return nil, err
	}
	resolved, err := p.resolveContent(ctx, request, expectedHash)
	if err == nil && !p.store.IsComplete(expectedHash) {
		err = p.checkFreeSpace(request.RequiredSpace)
	}
	if err != nil {
		return nil, err
	}
	p.recordTLSUse(ctx)
	if indexPath, _, isPatchIndex := strings.Cut(resolved.canonicalPath, ".diff/Index"); isPatchIndex {
		if _, hasPatches := p.lookupPatchedIndex(indexPath, resolved); hasPatches {
			return nil, gateway.ErrPatchesUnneeded
		}
	}
	uncompressed, hasPatches := p.lookupPatchedIndex(debian.TrimCompression(resolved.canonicalPath), resolved)
	if !hasPatches || uncompressed.SHA256 == expectedHash {
		return p.openResolved(ctx, resolved)
	}
	file, err := p.openResolved(ctx, uncompressed)
	return gateway.UncompressedFile{File: file}, err
}

// addClientLimit applies a client's maxRate, which is 0 for no limit, until ctx ends.
// Of several clients' limits the highest applies, so that none can slow down another.
func (p *peer) addClientLimit(ctx context.Context, maxRate int64) {
	p.updateDownloadRate(maxRate, +1)
	context.AfterFunc(ctx, func() { p.updateDownloadRate(maxRate, -1) })
}

// updateDownloadRate adds countChange clients with the limit clientRate, and applies the resulting limit.
func (p *peer) updateDownloadRate(clientRate int64, countChange int) {
	state := &p.clientLimits
	state.mu.Lock()
	defer state.mu.Unlock()
	if state.clientCounts == nil {
		state.clientCounts = map[int64]int{}
	}
	state.clientCounts[clientRate] += countChange
	if state.clientCounts[clientRate] == 0 {
		delete(state.clientCounts, clientRate)
	}
	rate := int64(p.config.MaxDownloadRate)
	if len(state.clientCounts) > 0 && state.clientCounts[0] == 0 {
		highestRate := slices.Max(slices.Collect(maps.Keys(state.clientCounts)))
		rate = min(cmp.Or(rate, highestRate), highestRate)
	}
	p.exchange.SetMaxDownloadRate(rate)
}

// resolveContent is like resolvePath, but finds only the version with expectedHash.
func (p *peer) resolveContent(
	ctx context.Context, request aptprotocol.Request, expectedHash index.Hash,
) (resolvedPath, error) {
	ctx, cancel := p.limitSwitchWait(ctx, request.SourceTimeout)
	defer cancel()
	// After 404, apt gets its mirror's answer, so a query of the servers would only delay it.
	resolved, err := p.resolvePath(ctx, request.Path, 0)
	if err != nil {
		return resolved, cmp.Or(context.Cause(ctx), err)
	}
	if resolved.SHA256 != expectedHash {
		// An index of an earlier generation remains at its by-hash path. Any other file has no such path.
		resolved, err = p.lookupPath(debian.FormatByHashPath(request.Path, expectedHash))
		if errors.Is(err, gateway.ErrNotFound) && p.network.isTrackerDisconnected.Load() {
			err = gateway.ErrUnconfirmedAbsence
		}
	}
	return resolved, err
}

// limitSwitchWait returns a context that ends with [gateway.ErrSlowSwitch] if the peer's downloads receive
// nothing for sourceTimeout, or if the peer is a replica, whose switch may take hours.
// A sourceTimeout of 0 sets no limit.
func (p *peer) limitSwitchWait(parent context.Context, sourceTimeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for sourceTimeout > 0 {
			initialByteCount := p.exchange.ReceivedBytes()
			if !notify.WaitForDelay(ctx, sourceTimeout) {
				return
			}
			isSlow := p.config.Prefetch == PrefetchAll || p.exchange.ReceivedBytes() == initialByteCount
			if isSlow && p.exchange.Stats().DownloadCount > 0 {
				cancel(gateway.ErrSlowSwitch)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// checkFreeSpace returns [gateway.ErrSpaceRequired] unless requiredSpace bytes are free for the state directory.
func (p *peer) checkFreeSpace(requiredSpace int64) error {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(p.config.StateDirectory, &fileSystem); err != nil {
		return fmt.Errorf("statfs %s: %w", p.config.StateDirectory, err)
	}
	if freeSpace := int64(fileSystem.Bavail * uint64(fileSystem.Bsize)); freeSpace < requiredSpace {
		return fmt.Errorf("%w: expected %d free bytes, actual %d", gateway.ErrSpaceRequired, requiredSpace, freeSpace)
	}
	return nil
}

// lookupPatchedIndex returns the uncompressed index at indexPath, if peers rebuild it
// from patches and it belongs to the same Release file as sibling.
func (p *peer) lookupPatchedIndex(indexPath string, sibling resolvedPath) (patched resolvedPath, isFound bool) {
	liveSibling, siblingError := p.lookupPath(sibling.canonicalPath)
	patched, err := p.lookupPath(indexPath)
	if errors.Join(siblingError, err) != nil || liveSibling.SHA256 != sibling.SHA256 {
		return resolvedPath{}, false
	}
	return patched, len(patched.Patches) > 0 && patched.shownGeneration == liveSibling.shownGeneration
}

// cancelWithoutSources returns a context that ends when checkSources fails, so that apt can use its
// own mirror, and one that also ends when the first check passes. Stored files remain readable.
func (p *peer) cancelWithoutSources(
	parent context.Context, request aptprotocol.Request,
) (ctx, firstCheck context.Context) {
	timeout := request.SourceTimeout
	var contentHash index.Hash
	_ = contentHash.UnmarshalText([]byte(request.SHA256)) // A file without a valid hash has no rebuild.
	ctx, cancel := context.WithCancelCause(parent)
	firstCheck, endFirstCheck := context.WithCancel(ctx)
	go func() {
		defer endFirstCheck()
		for interval := timeout; ctx.Err() == nil; interval = sourceRecheckFactor * timeout {
			nextCheckTime := time.Now().Add(interval)
			initialProgress := p.rebuilder.CountProgress(contentHash)
			// A rebuild that has its delta advances without data.
			err := p.checkSources(ctx, interval)
			if errors.Is(err, gateway.ErrCutOff) && firstCheck.Err() != nil {
				err = gateway.ErrInterrupted
			}
			if err != nil && p.rebuilder.CountProgress(contentHash) <= initialProgress {
				cancel(err)
			}
			endFirstCheck()
			notify.WaitForDelay(ctx, time.Until(nextCheckTime))
		}
	}()
	return ctx, firstCheck
}

// checkSources fails if the peer receives no data for timeout, and either
// reaches no server or is known to reach no mirror.
func (p *peer) checkSources(requestContext context.Context, timeout time.Duration) error {
	initialByteCount := p.exchange.ReceivedBytes()
	hasReceivedData := func() bool { return p.exchange.ReceivedBytes() > initialByteCount }
	ctx, cancel := context.WithTimeout(requestContext, timeout)
	defer cancel()
	if !notify.WaitForDelay(requestContext, timeout/serverQueryDelayDivisor) || hasReceivedData() {
		return nil
	}
	failure := gateway.ErrNoMirror
	if p.queryServers(ctx, timeout) != nil {
		failure = gateway.ErrCutOff
	} else if !p.heads.AreMirrorsUnreachable() {
		return nil
	}
	<-ctx.Done()
	if hasReceivedData() {
		return nil
	}
	return failure
}

// queryServers returns nil if a server answers before the deadline of ctx. Concurrent calls
// with the same timeout share one query, because apt requests up to 1,000 files at once.
func (p *peer) queryServers(ctx context.Context, timeout time.Duration) error {
	_, err, _ := p.serverQueries.Do(timeout.String(), func() (any, error) {
		deadline, _ := ctx.Deadline()
		sharedContext, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
		return nil, p.heads.Confirm(sharedContext)
	})
	return err
}
