package quorum

import (
	"sync"

	"pkgswarm/internal/format/index"
)

// memoryState is the stateStore of a proposer, whose owner decides what to store.
type memoryState struct {
	swarm *index.Swarm
	// onState may be nil.
	onState func(encodedState []byte) error

	mutex sync.Mutex
	state *index.SignedState
}

func (m *memoryState) State() *index.SignedState { return m.mergeState(nil) }

func (m *memoryState) Roster() index.Roster { return m.State().Roster.Roster }

func (m *memoryState) Receive(encodedState []byte) error {
	if m.onState != nil {
		if err := m.onState(encodedState); err != nil {
			return err
		}
	}
	state, err := m.swarm.VerifyUpdate(m.State(), encodedState)
	m.mergeState(state)
	return err
}

// mergeState adopts the newer parts of state, which may be nil, and returns the result.
func (m *memoryState) mergeState(state *index.SignedState) *index.SignedState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state = index.MergeStates(m.state, state)
	return m.state
}
