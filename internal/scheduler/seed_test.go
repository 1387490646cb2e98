package scheduler

import (
	"testing"

	"pkgswarm/internal/wire/sessionpb"
)

func TestEndedSessionLeavesNoSeedTotalForAnUnknownKey(t *testing.T) {
	r := newRecorder()
	r.Seed = true
	r.receive(&sessionpb.Message{SubscribedKeys: []uint64{uint64(missingBlob.Key)}})
	r.RemoveNeighbor(neighborID)
	if len(r.seedTotals) != 0 {
		t.Errorf("seed totals: expected none, actual %v", r.seedTotals)
	}
}
