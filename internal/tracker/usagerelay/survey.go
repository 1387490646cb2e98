package usagerelay

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
)

// A tracker knows only a sample of each file's holders. To count them, it asks peers to announce the files again.
const (
	// maxSurveyedCount gives a standard error of at most 0.8% of the peers.
	maxSurveyedCount = 4096
	// surveyDuration is the wait for announces. A peer that stores none of the files sends nothing.
	surveyDuration = 2 * time.Second
)

type survey struct {
	// Immutable.
	groupIndexes map[index.BlobKey][]int
	isSurveyed   map[discovery.PeerID]bool

	mutex sync.Mutex
	// holders is parallel to the surveyed groups.
	holders []map[discovery.PeerID]bool
}

// RecordHeldKeys passes a peer's announce to the survey that is in progress, if any.
func (r *Relay) RecordHeldKeys(holder discovery.PeerID, keys []index.BlobKey) {
	s := r.activeSurvey.Load()
	if s == nil || !s.isSurveyed[holder] {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		for _, groupIndex := range s.groupIndexes[key] {
			s.holders[groupIndex][holder] = true
		}
	}
}

func (r *Relay) surveyPeers(ctx context.Context, groups []*trackerpb.HolderQuery) *trackerpb.UsageAnswer {
	r.surveyMutex.Lock()
	defer r.surveyMutex.Unlock()
	s := &survey{groupIndexes: map[index.BlobKey][]int{}, isSurveyed: map[discovery.PeerID]bool{}}
	for groupIndex, group := range groups {
		s.holders = append(s.holders, map[discovery.PeerID]bool{})
		for key := range discovery.DecodeKeys(group.Keys) {
			if len(s.groupIndexes) < trackerwire.MaxKeyCount {
				s.groupIndexes[key] = append(s.groupIndexes[key], groupIndex)
			}
		}
	}
	var ids []discovery.PeerID
	for peer := range r.config.Peers {
		if !peer.Profile.isServer.Load() {
			ids = append(ids, peer.ID)
		}
	}
	rand.Shuffle(len(ids), func(left, right int) { ids[left], ids[right] = ids[right], ids[left] })
	sample := ids[:min(len(ids), maxSurveyedCount)]
	for _, id := range sample {
		s.isSurveyed[id] = true
	}
	r.activeSurvey.Store(s)
	defer r.activeSurvey.Store(nil)
	question := &trackerpb.ServerMessage{RefillKeys: discovery.EncodeKeys(slices.Sorted(maps.Keys(s.groupIndexes)))}
	for _, id := range sample {
		r.config.Send(id, question)
	}
	notify.WaitForDelay(ctx, surveyDuration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	answer := &trackerpb.UsageAnswer{IsEstimate: len(sample) < len(ids)}
	for _, holders := range s.holders {
		answer.HolderCounts = append(answer.HolderCounts, uint32(len(holders)*len(ids)/max(len(sample), 1)))
	}
	return answer
}
