package sourcetable

import (
	"math"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	supplementSize = 1 << 20
	// The budget is credited with supplementShare of each file's first lease, and at supplementRate, in bytes per second.
	supplementShare     = 0.62
	supplementRate      = 16 << 10
	maxSupplementTotal  = 2 << 30
	supplementLifetime  = 90 * time.Second
	idleSupplementBytes = supplementRate * float64(supplementLifetime/time.Second)
	// announceCost is what a tracker sends for one announce, headers included. It counts as server bytes too.
	announceCost = 2 << 10
	// generationCost is the same for the head and the index update of one peer. They precede any credit, so first leases repay them.
	generationCost = 3 << 10
	// For reserveTime after the last first lease, a file must leave reserveShare of what it has taken.
	reserveTime  = 20 * time.Second
	reserveShare = 0.5
	// maxGrantedKeyCount is the number of supplementary leases whose files tell whether a storm still lasts.
	maxGrantedKeyCount = 16
)

// supplementBudget is the decaying token bucket of supplementary leases. Trackers send
// each other their changes, so it overdraws by at most the leases of one link delay.
type supplementBudget struct {
	bytes                            float64
	updatedAt, creditedAt, grantedAt time.Duration
	// debt is the unpaid generationCost of this tracker's peers.
	debt int64
	// grantedKeys lists the files of the last supplementary leases, the latest last.
	grantedKeys []index.BlobKey
}

// BudgetChange is a change of the budget for supplementary leases.
type BudgetChange struct {
	Bytes int64
	// GrantedKey, unless zero, is the file for whose supplementary lease the change pays.
	GrantedKey index.BlobKey
}

func (b *supplementBudget) applyChange(now time.Duration, change BudgetChange) {
	if change.Bytes == 0 {
		return
	}
	b.bytes, b.updatedAt = min(max(b.readBytes(now)+float64(change.Bytes), -maxSupplementTotal), maxSupplementTotal), now
	if change.Bytes > 0 {
		b.creditedAt = now
	}
	if change.GrantedKey != 0 {
		b.grantedKeys = append(b.grantedKeys[max(len(b.grantedKeys)+1-maxGrantedKeyCount, 0):], change.GrantedKey)
		b.grantedAt = now
	}
}

// removeShare gives up the share of one of trackerCount trackers, which may go on spending it behind a partition.
func (b *supplementBudget) removeShare(now time.Duration, trackerCount int) {
	b.applyChange(now, BudgetChange{Bytes: -int64(max(b.readBytes(now), 0)) / int64(trackerCount)})
}

func (b *supplementBudget) readBytes(now time.Duration) float64 {
	return idleSupplementBytes + (b.bytes-idleSupplementBytes)*math.Exp(-(now-b.updatedAt).Seconds()/supplementLifetime.Seconds())
}

// StartGeneration drops the supplement credit that earlier generations have left, unless
// a file that has just had a supplementary lease is still being downloaded.
func (t *Table) StartGeneration() {
	t.supplements.debt = generationCost * int64(len(t.peers))
	isDownloading := func(key index.BlobKey) bool {
		f := t.findFile(key)
		return f != nil && len(f.downloaders) > f.downloaders.countMembers(Relay)
	}
	if b := &t.supplements; t.config.Now()-b.grantedAt > LeaseDuration/2 || !slices.ContainsFunc(b.grantedKeys, isDownloading) {
		b.bytes, b.updatedAt = 0, t.config.Now()
	}
}

func (t *Table) changeSupplementBudget(change BudgetChange) {
	t.supplements.applyChange(t.now, change)
	t.broadcastUpdate(Update{BudgetChange: change})
}

// creditFirstLease credits the budget for a file of size bytes. Up to half of the credit repays the debt.
func (t *Table) creditFirstLease(size int64) {
	credit := int64(supplementShare * float64(size))
	repayment := min(credit/2, t.supplements.debt)
	t.supplements.debt -= repayment
	t.changeSupplementBudget(BudgetChange{Bytes: credit - repayment})
}

// chargeAnnounce debits announces, in batches, from the credit of first leases.
func (t *Table) chargeAnnounce() {
	const batchSize = 32
	if t.statistics.AnnouncesTotal%batchSize == 0 && t.supplements.readBytes(t.now) > idleSupplementBytes {
		t.changeSupplementBudget(BudgetChange{Bytes: -batchSize * announceCost})
	}
}

func (t *Table) takeSupplement(request discovery.FileRequest) bool {
	if !request.Slow || t.isRecovering(request.Key) {
		return false
	}
	size := min(request.Size, supplementSize)
	var takenBytes, reserve float64
	f := t.findFile(request.Key)
	if f != nil && t.now < f.supplementedAt+supplementLifetime {
		takenBytes = float64(f.supplementBytes)
	}
	// The reserve keeps one huge file from starving the others while a storm lasts.
	if t.now-t.supplements.creditedAt < reserveTime {
		reserve = reserveShare * takenBytes
	}
	if t.supplements.readBytes(t.now) < max(float64(size), reserve) {
		return false
	}
	if f != nil {
		f.supplementBytes, f.supplementedAt = float32(takenBytes+float64(size)), t.now
	}
	t.changeSupplementBudget(BudgetChange{Bytes: -size, GrantedKey: request.Key})
	t.statistics.SupplementaryLeasesTotal++
	return true
}
