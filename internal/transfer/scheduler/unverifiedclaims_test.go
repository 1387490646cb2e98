package scheduler

import (
	"math"
	"testing"

	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/testing/testcheck"
)

func TestNewNeighborCannotClaimTheHighestPriority(t *testing.T) {
	r := newRecorder()
	r.receive(&sessionpb.Message{Urgency: math.MaxUint32})
	actual := r.neighbors.get(neighborID).upgradePriority.read(r.now)
	testcheck.ExpectKnownIssue(t, actual == 0, "priority of a neighbor that has not waited: actual %v", actual)
}
