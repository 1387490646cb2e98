package answer

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
)

const (
	// serverQueryDelayDivisor delays the query of checkSources, so that a file that is stored or arriving causes none.
	serverQueryDelayDivisor = 8
	// sourceRecheckFactor lengthens a request's source timeout after a source has answered.
	// The download may then fill the link, which delays further answers.
	sourceRecheckFactor = 10
)

// limitSwitchWait returns a context that ends with [gateway.ErrSlowSwitch] if the peer's downloads receive
// nothing for sourceTimeout, or if the peer is a replica, whose switch may take hours.
// A sourceTimeout of 0 sets no limit.
func (a *Archive) limitSwitchWait(parent context.Context, sourceTimeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		for sourceTimeout > 0 {
			initialByteCount := a.Exchange.ReceivedBytes()
			if !notify.WaitForDelay(ctx, sourceTimeout) {
				return
			}
			isSlow := a.StoresEveryFile || a.Exchange.ReceivedBytes() == initialByteCount
			if isSlow && a.Exchange.Stats().DownloadCount > 0 {
				cancel(gateway.ErrSlowSwitch)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// cancelWithoutSources returns a context that ends when checkSources fails, so that apt can use its
// own mirror, and one that also ends when the first check passes. Stored files remain readable.
func (a *Archive) cancelWithoutSources(
	parent context.Context, request aptprotocol.Request,
) (ctx, firstCheck context.Context) {
	timeout := request.SourceTimeout
	var contentHash index.Hash
	_ = contentHash.UnmarshalText([]byte(request.SHA256)) // A file without a valid hash has no rebuild.
	ctx, cancel := context.WithCancelCause(parent)
	firstCheck, endFirstCheck := context.WithCancel(ctx)
	go func() {
		defer endFirstCheck()
		// A rebuild is no source: after ErrInterrupted the method repeats its request, and so a failing rebuild.
		hadSource := false
		for interval := timeout; ctx.Err() == nil; interval = sourceRecheckFactor * timeout {
			nextCheckTime := time.Now().Add(interval)
			initialProgress := a.CountRebuildProgress(contentHash)
			// A rebuild that has its delta advances without data.
			err := a.checkSources(ctx, interval)
			if hadSource = hadSource || err == nil; hadSource && errors.Is(err, gateway.ErrOffline) {
				err = gateway.ErrInterrupted
			}
			if err != nil && a.CountRebuildProgress(contentHash) <= initialProgress {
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
func (a *Archive) checkSources(requestContext context.Context, timeout time.Duration) error {
	initialByteCount := a.Exchange.ReceivedBytes()
	hasReceivedData := func() bool { return a.Exchange.ReceivedBytes() > initialByteCount }
	ctx, cancel := context.WithTimeout(requestContext, timeout)
	defer cancel()
	if !notify.WaitForDelay(requestContext, timeout/serverQueryDelayDivisor) || hasReceivedData() {
		return nil
	}
	failure := gateway.ErrNoMirror
	if a.queryServers(ctx, timeout) != nil {
		failure = gateway.ErrOffline
	} else if !a.Heads.AreMirrorsUnreachable() {
		return nil
	}
	<-ctx.Done()
	if hasReceivedData() {
		return nil
	}
	return failure
}

// queryServers returns nil if a server answers before the deadline of ctx, and probes unreachable mirrors again.
// Concurrent calls with the same timeout share one query, because apt requests up to 1,000 files at once.
func (a *Archive) queryServers(ctx context.Context, timeout time.Duration) error {
	_, err, _ := a.serverQueries.Do(timeout.String(), func() (any, error) {
		deadline, _ := ctx.Deadline()
		sharedContext, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
		defer cancel()
		err := a.Heads.Confirm(sharedContext)
		if err == nil && a.Heads.AreMirrorsUnreachable() {
			// A tracker confirms without a request to a mirror, so the last one may be minutes old.
			a.Heads.ProbeMirrors(sharedContext)
		}
		return nil, err
	})
	return err
}
