package sourcetable

import (
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	// MaintenanceInterval is the time between calls of [Table.Maintain].
	MaintenanceInterval = 250 * time.Millisecond
	// sweepFileCount and refillPeerCount bound the work of one call.
	sweepFileCount  = 2048
	refillPeerCount = 1024
	// A holder sample that falls below refillThreshold is refilled to refillTarget.
	refillThreshold = 16
	refillTarget    = 48
	// maxRefillKeyCount limits the files that are refilled in one pass over the peers.
	maxRefillKeyCount = 256
)

type sweepState struct{ fileIndex int }

// refillState is one pass over the connected peers, in search of holders that a full sample has dropped.
type refillState struct {
	keys, nextKeys []index.BlobKey
	remainingPeers []*peer
}

// Maintain removes departed peers and empty files, and refills depleted samples. Its calls must not overlap.
func (t *Table) Maintain() {
	t.beginCall()
	defer t.mutex.RUnlock()
	t.expireLostTrackers()
	t.compactPeerList()
	t.maintainRecovery()
	t.maintainBudgets()
	t.revokeStandingGrants()
	var promotions membershipBatch
	t.sweepFiles(&promotions)
	t.promoteMembers(&promotions)
	t.refillHolders()
}

func (t *Table) maintainBudgets() {
	t.budgetMutex.Lock()
	defer t.budgetMutex.Unlock()
	t.shareBudgetChange(BudgetChange{Bytes: t.supplements.unsharedCredit})
	t.supplements.unsharedCredit = 0
	t.spare.raiseClientLimit()
}

func (t *Table) sweepFiles(promotions *membershipBatch) {
	for range min(sweepFileCount, t.files.countFiles()) {
		t.sweepNextFile(promotions)
	}
}

func (t *Table) sweepNextFile(promotions *membershipBatch) {
	t.files.mutex.Lock()
	defer t.files.mutex.Unlock()
	if t.sweep.fileIndex >= len(t.files.list) {
		t.sweep.fileIndex = 0
	}
	f := t.files.list[t.sweep.fileIndex]
	f.mutex.Lock()
	defer f.mutex.Unlock()
	t.removeDepartedMembers(f)
	f.sweepOverflow()
	if len(t.trackers) > 0 {
		selectPromotions(f, f.holders, promotions)
		selectPromotions(f, f.downloaders, promotions)
	}
	if f.hasUnsampledHolders && len(f.holders) < refillThreshold && len(t.refill.nextKeys) < maxRefillKeyCount {
		f.hasUnsampledHolders, t.refill.nextKeys = false, append(t.refill.nextKeys, f.key)
	}
	if len(f.holders) == 0 && len(f.downloaders) == 0 && f.overflow == nil && !f.hasUnsampledHolders && !t.isLeased(f) {
		t.files.removeFile(t.sweep.fileIndex)
	} else {
		t.sweep.fileIndex++
	}
}

// refillHolders asks the peers whose key filter matches a depleted file to announce it again.
func (t *Table) refillHolders() {
	r := &t.refill
	r.keys = slices.DeleteFunc(r.keys, func(key index.BlobKey) bool {
		f := t.lockFile(key, false)
		if f == nil {
			return false
		}
		defer f.mutex.Unlock()
		isRefilled := len(f.holders) >= refillTarget
		f.hasUnsampledHolders = f.hasUnsampledHolders || isRefilled
		return isRefilled
	})
	if len(r.keys) == 0 || len(r.remainingPeers) == 0 {
		*r = refillState{keys: r.nextKeys}
		if len(r.keys) == 0 {
			return
		}
		r.remainingPeers = t.listPeers()
	}
	probes := make([]keyProbe, len(r.keys))
	for keyIndex, key := range r.keys {
		probes[keyIndex] = newKeyProbe(key)
	}
	peerCount := min(refillPeerCount, len(r.remainingPeers))
	for _, p := range r.remainingPeers[:peerCount] {
		if p.hasDeparted.Load() || p.local.sharing != discovery.SharingInternet {
			continue
		}
		var keys []index.BlobKey
		for keyIndex, probe := range probes {
			if p.local.keys.mayContain(probe) {
				keys = append(keys, r.keys[keyIndex])
			}
		}
		if len(keys) > 0 {
			t.config.Effects.SendRefill(p.id, keys)
		}
	}
	r.remainingPeers = r.remainingPeers[peerCount:]
}
