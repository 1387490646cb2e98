package peer

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
)

const (
	// withdrawalQueryTimeout is below the default source timeout, for which an isolated peer may delay apt.
	withdrawalQueryTimeout = 700 * time.Millisecond
	// withdrawalQueryPauseFactor multiplies the duration of a query to the pause before the next one. An outage thus
	// delays an installation by at most an eighth, and a query that fails at once hides no withdrawal for long.
	withdrawalQueryPauseFactor = 7
	minWithdrawalQueryPause    = 100 * time.Millisecond
	// firstAnswerTimeout lets the hook of a container get the stored withdrawals within its timeout.
	firstAnswerTimeout = 2 * time.Second
)

// missedWithdrawalState lets concurrent requests share one query.
type missedWithdrawalState struct {
	mutex sync.Mutex
	// queryEndTime has no monotonic reading, because that clock stops during a suspension.
	queryEndTime time.Time
	pause        time.Duration
}

// mayHaveMissedWithdrawal reports whether an outage or a suspension may have ended undetected.
func (p *peer) mayHaveMissedWithdrawal() bool {
	return p.network.HasUnreportedSuspension() || p.heads.IsInterrupted() || p.heads.IsIsolated()
}

// openUnlessWithdrawn runs openFile and, for a package, queryMissedWithdrawals concurrently, so that their timeouts
// overlap. A withdrawal of contentHash also replaces an error of openFile, after which apt would use its mirror.
func (p *peer) openUnlessWithdrawn(
	archivePath string, contentHash index.Hash, openFile func() (gateway.File, error),
) (gateway.File, error) {
	if strings.HasPrefix(archivePath, "dists/") {
		return openFile()
	}
	var query sync.WaitGroup
	if p.mayHaveMissedWithdrawal() {
		query.Go(p.queryMissedWithdrawals)
	}
	file, err := openFile()
	if query.Wait(); err != nil {
		return nil, cmp.Or(p.archive.CheckWithdrawal(contentHash), err)
	}
	p.queryMissedWithdrawals() // The peer may have detected an outage during openFile.
	if err := p.archive.CheckWithdrawal(contentHash); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// confirmWithdrawals waits for the withdrawals that the peer may have missed, and reports whether it has them.
func (p *peer) confirmWithdrawals(ctx context.Context, confirmation aptprotocol.Confirmation) bool {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	if confirmation != aptprotocol.ConfirmWithoutQuery {
		p.queryMissedWithdrawals()
	} else if p.mayHaveMissedWithdrawal() {
		return false
	}
	if p.heads.IsInterrupted() || p.heads.IsIsolated() {
		return false
	}
	p.heads.WaitForFirstAnswer(ctx)
	if ctx.Err() != nil || p.heads.IsIsolated() {
		return false
	}
	// A keepalive detects a silent tracker only after a minute, and without a tracker the last poll may be older.
	ctx, cancel = context.WithTimeout(ctx, withdrawalQueryTimeout)
	defer cancel()
	return p.heads.Confirm(ctx) == nil
}

func (p *peer) queryMissedWithdrawals() {
	if !p.mayHaveMissedWithdrawal() {
		return
	}
	state := &p.missedWithdrawals
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if time.Since(state.queryEndTime).Abs() < state.pause {
		return
	}
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), withdrawalQueryTimeout)
	defer cancel()
	if p.heads.Confirm(ctx) != nil && ctx.Err() != nil {
		p.logger.Info("the query for missed withdrawals timed out; the stored ones apply")
	}
	state.queryEndTime = time.Now().Round(0)
	state.pause = max(minWithdrawalQueryPause,
		withdrawalQueryPauseFactor*min(time.Since(startTime), withdrawalQueryTimeout))
}
