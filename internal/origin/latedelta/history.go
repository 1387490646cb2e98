package latedelta

import (
	"context"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/trackerclient"
)

// historyTimeout limits the time for which a withdrawal waits for a tracker.
const historyTimeout = time.Second

// ListPublishedHashes returns the segments that the trackers know for each of the pending entries at paths. An earlier
// origin may have published results that this one's disk lacks. Once a majority of the trackers has answered for
// a path, it is not asked again: the builder has every later result.
func (p *Publisher) ListPublishedHashes(paths []string) map[string][]index.Hash {
	p.historyMutex.Lock()
	defer p.historyMutex.Unlock()
	hashes, missingPaths := map[string][]index.Hash{}, map[index.DeltaID]string{}
	var ids []index.DeltaID
	for _, path := range paths {
		var isKnown bool
		if hashes[path], isKnown = p.publishedHashes[path]; !isKnown {
			id := index.DeriveDeltaID(path)
			ids, missingPaths[id] = append(ids, id), path
		}
	}
	for chunk := range slices.Chunk(ids, trackerwire.MaxLateDeltaCount) {
		results, hasMajority := p.fetchResults(chunk)
		for _, result := range results {
			path, isAsked := missingPaths[result.ID]
			for _, blob := range result.Segments.ListBlobs() {
				if isAsked && !slices.Contains(hashes[path], blob.SHA256) {
					hashes[path] = append(hashes[path], blob.SHA256)
				}
			}
		}
		for _, id := range chunk {
			if path := missingPaths[id]; hasMajority {
				p.publishedHashes[path] = hashes[path]
			}
		}
	}
	return hashes
}

// fetchResults returns the results for ids that have this origin's signature, from every tracker that answers.
func (p *Publisher) fetchResults(ids []index.DeltaID) (results []index.LateDelta, hasMajority bool) {
	identity, err := transport.NewIdentityFromKey(p.config.Key)
	if err != nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), historyTimeout)
	defer cancel()
	trackers, answerCount := p.config.ReadRoster().Trackers, 0
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, tracker := range trackers {
		requests.Go(func() {
			documents, err := trackerclient.FetchBuiltLateDeltas(ctx, identity, tracker, ids)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				answerCount++
			}
			for _, document := range documents {
				result, err := p.config.Swarm.VerifyLateDelta(index.DerivePublicKey(p.config.Key), document)
				if err == nil {
					results = append(results, result)
				}
			}
		})
	}
	requests.Wait()
	return results, answerCount > len(trackers)/2
}
