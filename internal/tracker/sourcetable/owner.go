package sourcetable

import (
	"maps"
	"slices"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// maxQueryCount limits the requests of one peer that await a decision.
const maxQueryCount = 1 << 15

// query is a request that was forwarded to its file's owner.
type query struct {
	request discovery.FileRequest
	owner   *tracker
	// isCanceled is set if the peer no longer downloads the file.
	isCanceled bool
}

// selectOwner returns the live tracker that decides on the file with key, or nil for this one.
func (t *Table) selectOwner(key index.BlobKey) *tracker {
	var owner *tracker
	bestScore := discovery.ComputeRendezvousScore(t.config.ID, uint64(key))
	for _, other := range t.trackers {
		if score := discovery.ComputeRendezvousScore(other.id, uint64(key)); score > bestScore {
			owner, bestScore = other, score
		}
	}
	return owner
}

// forwardRequest returns false if the request must be answered without a decision.
func (t *Table) forwardRequest(batch *outputBatch, owner *tracker, request discovery.FileRequest) bool {
	local := batch.peer.local
	if len(local.queries) >= maxQueryCount {
		return false
	}
	if local.queries == nil {
		local.queries = map[index.BlobKey]query{}
	}
	if batch.queries == nil {
		batch.queries = map[*tracker][]discovery.FileRequest{}
	}
	local.queries[request.Key] = query{request: request, owner: owner}
	batch.queries[owner] = append(batch.queries[owner], request)
	t.counters.forwardedRequests.Add(1)
	return true
}

// answerQueries decides even on files that it does not own, because trackers may briefly disagree on who is live.
func (t *Table) answerQueries(p *peer, queries []discovery.FileRequest, grants *[]grant) {
	decisions := make([]Membership, len(queries))
	for queryIndex, request := range queries {
		f := t.lockFile(request.Key, true)
		decisions[queryIndex] = Membership{request.Key, t.decideRequest(f, p, request, grants)}
		f.mutex.Unlock()
	}
	t.sendDecisions(p, decisions)
}

// sendDecisions passes the owner's decisions to p, through p's tracker.
func (t *Table) sendDecisions(p *peer, decisions []Membership) {
	if p.home != nil {
		if !p.home.isLost {
			t.config.Effects.SendUpdate(p.home.id, Update{Peer: p.id, Decisions: decisions})
		}
		return
	}
	t.updatePeer(p, func(batch *outputBatch) {
		for _, decision := range decisions {
			t.receiveDecision(batch, decision)
		}
	})
}

func (t *Table) receiveDecision(batch *outputBatch, decision Membership) {
	p, f := batch.peer, t.lockFile(decision.Key, true)
	defer f.mutex.Unlock()
	pending, isPending := p.local.queries[f.key]
	if !isPending || decision.Flags&Answer == 0 {
		if m := f.downloaders.findMember(p); m != nil && decision.Flags&OriginAccess != 0 {
			// If this tracker is the owner, it has reserved the slot with the flag, but has told nobody.
			m.flags &^= OriginAccess
			t.applyDecision(batch, f, discovery.FileRequest{}, m.flags&Relay|OriginAccess, m.flags)
		}
		return
	}
	delete(p.local.queries, f.key)
	if pending.isCanceled {
		batch.files = append(batch.files, buildFileReply(f, p))
		return
	}
	// Sources that announced to other trackers at the same time are known by now.
	batch.requests = append(batch.requests, pending.request)
	t.applyDecision(batch, f, pending.request, decision.Flags, 0)
}

// repeatQueries passes the queries that the lost tracker has not answered to their new owners.
// The caller holds t.mutex for writing.
func (t *Table) repeatQueries(lost *tracker) {
	for _, p := range t.listPeers() {
		if len(p.local.queries) == 0 {
			continue
		}
		t.updatePeer(p, func(batch *outputBatch) {
			for _, key := range slices.Sorted(maps.Keys(p.local.queries)) {
				if pending := p.local.queries[key]; pending.owner == lost {
					delete(p.local.queries, key)
					if !pending.isCanceled {
						t.handleRequest(batch, pending.request)
					}
				}
			}
		})
	}
}
