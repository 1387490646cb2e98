package peer

import (
	"context"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptmethod"
	"pkgswarm/internal/format/index"
)

const (
	// withdrawalQueryTimeout is below the default source timeout, for which an isolated peer may delay apt.
	withdrawalQueryTimeout = 700 * time.Millisecond
	// minWithdrawalQueryInterval keeps an outage from delaying every package of an installation.
	minWithdrawalQueryInterval = 5 * time.Second
	// firstAnswerTimeout lets the hook of a container get the stored withdrawals within its timeout.
	firstAnswerTimeout = 2 * time.Second
)

// missedWithdrawalState lets concurrent requests share one query.
type missedWithdrawalState struct {
	mutex sync.Mutex
	// queryEndTime has no monotonic reading, because that clock stops during a suspension.
	queryEndTime time.Time
}

// checkMissedWithdrawal asks the servers if an outage or a suspension may have ended undetected,
// and then fails if the requested package is withdrawn.
func (p *peer) checkMissedWithdrawal(request aptmethod.Request) error {
	contentHash, err := index.ParseHash(request.SHA256)
	if isPackage := err == nil && !strings.HasPrefix(request.Path, "dists/"); !isPackage {
		return nil
	}
	p.queryMissedWithdrawals()
	return p.checkWithdrawal(contentHash)
}

// confirmWithdrawals waits for the withdrawals that the peer may have missed, and reports whether it has them.
func (p *peer) confirmWithdrawals(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	p.queryMissedWithdrawals()
	if p.heads.IsInterrupted() || p.heads.IsIsolated() {
		return false
	}
	p.heads.WaitForFirstAnswer(ctx)
	return ctx.Err() == nil && !p.heads.IsIsolated()
}

func (p *peer) queryMissedWithdrawals() {
	if !p.network.watcher.HasUnreportedSuspension() && !p.heads.IsInterrupted() && !p.heads.IsIsolated() {
		return
	}
	state := &p.missedWithdrawals
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if time.Since(state.queryEndTime).Abs() < minWithdrawalQueryInterval {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), withdrawalQueryTimeout)
	defer cancel()
	_ = p.heads.Confirm(ctx) // Without an answer, the stored state applies.
	state.queryEndTime = time.Now().Round(0)
}
