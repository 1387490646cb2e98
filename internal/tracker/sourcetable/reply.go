package sourcetable

import (
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/discovery"
)

const (
	// maxLANContactCount limits the LAN peers in a reply, which are found among at most maxLANScanCount.
	maxLANContactCount = 32
	maxLANScanCount    = 128
)

// outputBatch collects the messages that one event causes for one connected peer.
type outputBatch struct {
	peer *peer
	// requests lists the files for which the reply selects contacts.
	requests    []discovery.FileRequest
	files       []discovery.FileReply
	spareGrant  *discovery.SpareGrant
	memberships []Membership
	queries     map[*tracker][]discovery.FileRequest

	// The input and the output of a cover.
	seed    uint64
	demands []demand
	sources []*peer
}

func (t *Table) sendBatches(batches ...*outputBatch) {
	var replies []*outputBatch
	for _, batch := range batches {
		t.sendUpdates(batch)
		if len(batch.requests) > 0 || len(batch.files) > 0 || batch.spareGrant != nil {
			t.prepareCover(batch)
			replies = append(replies, batch)
		}
	}
	t.computeCovers(replies)
	for _, batch := range replies {
		t.sendReply(batch)
	}
}

func (t *Table) sendUpdates(batch *outputBatch) {
	for _, other := range t.trackers {
		if queries := batch.queries[other]; len(queries) > 0 || len(batch.memberships) > 0 {
			t.ensureDescribed(batch.peer)
			t.config.Effects.SendUpdate(other.id, Update{
				Peer: batch.peer.id, Memberships: batch.memberships, Queries: queries,
			})
		}
	}
}

// prepareCover does the parts of a cover that write to the table. LAN sources come first.
func (t *Table) prepareCover(batch *outputBatch) {
	batch.seed, batch.sources = t.config.Random.Uint64(), t.findLANSources(batch.peer, batch.requests)
	if batch.peer.local.sharing == discovery.SharingLAN {
		return
	}
	t.appendBridge(batch)
	batch.demands = make([]demand, 0, len(batch.requests))
	for _, request := range batch.requests {
		if f := t.findFile(request.Key); f != nil && request.SourceCount > 0 {
			sourceCount := min(request.SourceCount, TargetContactCount)
			if !request.Relay {
				sourceCount = max(sourceCount-t.estimateDownloadingNeighbors(f, batch.peer), 1)
			}
			batch.demands = append(batch.demands, demand{
				file: f, isRelay: request.Relay, size: request.Size, sourceCount: sourceCount,
			})
		}
	}
}

// computeCovers uses the calling goroutine as the first worker, so one batch starts no goroutine.
func (t *Table) computeCovers(batches []*outputBatch) {
	workerCount := max(min(t.config.WorkerCount, len(batches)), 1)
	for len(t.covers) < workerCount {
		t.covers = append(t.covers, newCover(t))
	}
	var takenCount atomic.Int64
	runWorker := func(c *cover) {
		for count := takenCount.Add(1); count <= int64(len(batches)); count = takenCount.Add(1) {
			c.selectSources(batches[count-1])
		}
	}
	var workers sync.WaitGroup
	for _, c := range t.covers[1:workerCount] {
		workers.Go(func() { runWorker(c) })
	}
	runWorker(t.covers[0])
	workers.Wait()
}

func (t *Table) sendReply(batch *outputBatch) {
	p, local := batch.peer, batch.peer.local
	contacts := make([]discovery.Contact, 0, len(batch.sources))
	knownPeers := slices.Grow(local.knownPeers, len(batch.sources))
	for _, source := range batch.sources {
		// A peer that has failed over is briefly known through two trackers.
		if slices.Contains(knownPeers, source.id) {
			continue
		}
		contact, _ := source.buildContact(p)
		contacts, knownPeers = append(contacts, contact), append(knownPeers, source.id)
		source.addReferrals(t.now, 1)
		if source.home != nil {
			// The other trackers give out a replicated member too.
			source.addReferrals(t.now, len(t.trackers))
		}
	}
	p.addReferrals(t.now, len(contacts))
	t.statistics.ContactsTotal += uint64(len(contacts))
	local.knownPeers = knownPeers[max(len(knownPeers)-2*MaxContactCount, 0):]
	if len(local.queries) == 0 {
		local.queries, local.knownPeers = nil, nil
	}
	t.config.Effects.SendReply(p.id, discovery.Reply{Contacts: contacts, Files: batch.files, Spare: batch.spareGrant})
}

// findLANSources returns the peers on p's LAN that probably hold or download a requested file.
func (t *Table) findLANSources(p *peer, requests []discovery.FileRequest) []*peer {
	group := t.addressGroups[p.addressGroup()]
	if !p.hasLANAddress || len(group) < 2 {
		return nil
	}
	var sources []*peer
	firstIndex := t.config.Random.IntN(len(group))
	for offset := 0; offset < min(len(group), maxLANScanCount) && len(sources) < maxLANContactCount; offset++ {
		other := group[(firstIndex+offset)%len(group)]
		hasFile := func(request discovery.FileRequest) bool {
			return other.local.keys.mayContain(newKeyProbe(request.Key))
		}
		if other != p && other.local.sharing != discovery.SharingOff && slices.ContainsFunc(requests, hasFile) {
			sources = append(sources, other)
		}
	}
	return sources
}
