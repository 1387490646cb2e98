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

// Maintain removes departed peers and empty files, and refills depleted samples.
func (t *Table) Maintain() {
	t.now = t.config.Now()
	t.expireLostTrackers()
	if len(t.peerList) > len(t.peers)+len(t.peers)/8 {
		t.peerList = slices.DeleteFunc(t.peerList, func(p *peer) bool { return p.departed })
	}
	t.shareBudgetChange(BudgetChange{Bytes: t.supplements.unsharedCredit})
	t.supplements.unsharedCredit = 0
	t.spare.raiseClientLimit()
	t.sweepFiles()
	t.refillHolders()
}

func (t *Table) sweepFiles() {
	var promotions membershipBatch
	for range min(sweepFileCount, len(t.files.list)) {
		if t.sweep.fileIndex >= len(t.files.list) {
			t.sweep.fileIndex = 0
		}
		f := t.files.list[t.sweep.fileIndex]
		t.removeDepartedMembers(f)
		f.sweepOverflow()
		if len(t.trackers) > 0 {
			t.promoteMembers(f, f.holders, &promotions)
			t.promoteMembers(f, f.downloaders, &promotions)
		}
		if f.hasUnsampledHolders && len(f.holders) < refillThreshold && len(t.refill.nextKeys) < maxRefillKeyCount {
			f.hasUnsampledHolders, t.refill.nextKeys = false, append(t.refill.nextKeys, f.key)
		}
		if len(f.holders) == 0 && len(f.downloaders) == 0 && f.overflow == nil && !f.hasUnsampledHolders &&
			!t.isLeased(f) {
			t.files.removeFile(t.sweep.fileIndex)
		} else {
			t.sweep.fileIndex++
		}
	}
	t.broadcastMemberships(&promotions)
}

// refillHolders asks the peers whose key filter matches a depleted file to announce it again.
func (t *Table) refillHolders() {
	r := &t.refill
	r.keys = slices.DeleteFunc(r.keys, func(key index.BlobKey) bool {
		f := t.files.byKey[key]
		if f == nil || len(f.holders) < refillTarget {
			return false
		}
		f.hasUnsampledHolders = true
		return true
	})
	if len(r.keys) == 0 || len(r.remainingPeers) == 0 {
		*r = refillState{keys: r.nextKeys}
		if len(r.keys) == 0 {
			return
		}
		r.remainingPeers = slices.Clone(t.peerList)
	}
	probes := make([]keyProbe, len(r.keys))
	for keyIndex, key := range r.keys {
		probes[keyIndex] = newKeyProbe(key)
	}
	peerCount := min(refillPeerCount, len(r.remainingPeers))
	for _, p := range r.remainingPeers[:peerCount] {
		if p.departed || p.local.sharing != discovery.SharingInternet {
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
