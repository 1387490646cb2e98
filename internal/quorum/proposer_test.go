package quorum

import (
	"sync"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// observedStore calls afterReceive for each state that a voter's response carries.
type observedStore struct {
	stateStore
	afterReceive func()
}

func (s observedStore) Receive(encodedState []byte) error {
	defer s.afterReceive()
	return s.stateStore.Receive(encodedState)
}

func TestHeadThatIsReleasedDuringARecoveryIsNotReportedAsLost(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	publishing, recovering := cluster.newOrigin(), cluster.newOrigin()
	publishing.publishHead()
	// The vote has been read. A later response can bring a newer state than that vote.
	var expected *index.SignedState
	recovering.client.states = observedStore{recovering.states, sync.OnceFunc(func() {
		expected = recovering.states.mergeState(publishing.publishHead())
	})}
	recovery, err := recovering.Recover(t.Context())
	testcheck.RequireNoError(t, err)
	if !recovery.IsReplicated || len(recovery.Objects) != 1 || recovery.State.Version() != expected.Version() {
		t.Errorf("expected %+v with its index, actual %+v with IsReplicated %t and %d objects",
			expected.Version(), recovery.State.Version(), recovery.IsReplicated, len(recovery.Objects))
	}
}
