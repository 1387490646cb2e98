package sourcetable

import (
	"math"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	// A supplementary lease covers a supplementDivisor-th of its file, and at least minSupplementSize.
	minSupplementSize = 1 << 20
	supplementDivisor = 32
	// The budget is credited with firstLeaseShare of each file's first lease.
	firstLeaseShare = 0.5
	// The budget decays toward idleBudget with the time constant budgetLifetime.
	idleBudget     = 2 * minSupplementSize
	budgetLifetime = 10 * time.Minute
	maxBudget      = 1 << 36
	// maxPeerCredit limits what one connection's claims add to the budget in one generation.
	maxPeerCredit = 256 << 20
	// A supplement precedes spare grants, so it may overdraw the signed mirror rates by maxOverdraftTime.
	// Concurrent spare grants of up to five trackers overdraw them by no more.
	maxOverdraftTime = 4 * spareBurstTime
)

// supplementBudget is the decaying token bucket of supplementary leases. Trackers send
// each other their changes, so it overdraws by at most the leases of one link delay.
type supplementBudget struct {
	bytes     float64
	updatedAt time.Duration
	// unsharedCredit is applied and sent by the next Maintain.
	unsharedCredit int64
}

// BudgetChange is a change of the token buckets that all trackers share.
type BudgetChange struct {
	// Bytes is added to the budget for supplementary leases.
	Bytes int64
	// SpareBytes were granted from the mirrors' signed rates.
	SpareBytes int64
}

func (b *supplementBudget) addBytes(now time.Duration, byteCount int64) {
	b.bytes = min(max(b.readBytes(now)+float64(byteCount), -maxBudget), maxBudget)
	b.updatedAt = now
}

// removeShare gives up the share of one of trackerCount trackers, which may go on spending it behind a partition.
func (b *supplementBudget) removeShare(now time.Duration, trackerCount int) {
	b.addBytes(now, -int64(max(b.readBytes(now), 0))/int64(trackerCount))
}

func (b *supplementBudget) readBytes(now time.Duration) float64 {
	return idleBudget + (b.bytes-idleBudget)*math.Exp(-(now-b.updatedAt).Seconds()/budgetLifetime.Seconds())
}

// StartGeneration drops the credit that earlier generations have left, unless clients still wait.
func (t *Table) StartGeneration() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.listPeers() {
		p.local.creditedBytes, p.local.supplementBytes = 0, 0
	}
	if t.spare.waitingCount == 0 {
		t.supplements = supplementBudget{bytes: idleBudget, updatedAt: t.config.Now()}
	}
}

func (t *Table) receiveBudgetChange(change BudgetChange) {
	if change != (BudgetChange{}) {
		t.budgetMutex.Lock()
		defer t.budgetMutex.Unlock()
		t.applyBudgetChange(change)
	}
}

func (t *Table) applyBudgetChange(change BudgetChange) {
	t.supplements.addBytes(t.readTime(), change.Bytes)
	t.spare.tokens = t.readSpareTokens() - float64(max(change.SpareBytes, 0))
	t.spare.updatedAt = t.readTime()
}

func (t *Table) shareBudgetChange(change BudgetChange) {
	if change != (BudgetChange{}) {
		t.applyBudgetChange(change)
		t.broadcastUpdate(Update{BudgetChange: change})
	}
}

// creditFirstLease credits the budget for a file of the size that p claims.
func (t *Table) creditFirstLease(p *peer, size int64) {
	credit := min(int64(firstLeaseShare*float64(size)), maxPeerCredit-p.local.creditedBytes)
	p.local.creditedBytes += credit
	t.budgetMutex.Lock()
	defer t.budgetMutex.Unlock()
	t.supplements.unsharedCredit += credit
}

func computeSupplementSize(request discovery.FileRequest) int64 {
	return min(request.Size, max(minSupplementSize, request.Size/supplementDivisor))
}

// mayAskForSupplement keeps one peer from taking more than two thirds of the budget.
func (t *Table) mayAskForSupplement(p *peer) bool {
	t.budgetMutex.Lock()
	defer t.budgetMutex.Unlock()
	return float64(p.local.supplementBytes) <= 2*t.supplements.readBytes(t.readTime())
}

func (t *Table) takeSupplement(request discovery.FileRequest) bool {
	if !request.Slow || t.isStarting(request.Key) {
		return false
	}
	t.budgetMutex.Lock()
	defer t.budgetMutex.Unlock()
	size := computeSupplementSize(request)
	if t.supplements.readBytes(t.readTime()) < float64(size) {
		return false
	}
	change := BudgetChange{Bytes: -size}
	if rate := t.sumMirrorRates(); rate > 0 {
		if t.readSpareTokens() < -float64(rate)*maxOverdraftTime.Seconds() {
			return false
		}
		change.SpareBytes = size
	}
	t.shareBudgetChange(change)
	t.counters.supplementaryLeases.Add(1)
	return true
}

// isPlausible reports whether the requested pieces have published numbers, or are those of a late delta.
// Other requests never change the budget.
func (t *Table) isPlausible(request discovery.FileRequest) bool {
	pieceCount := index.Blob{Size: request.Size}.PieceCount()
	limit := t.published.NextPieceNumber
	return request.Key.IsNumbered() && (limit == 0 || request.Key+index.BlobKey(pieceCount) <= limit) ||
		t.config.IsLateDelta != nil && t.config.IsLateDelta(request.Key, request.Size)
}
