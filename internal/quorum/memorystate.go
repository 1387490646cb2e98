package quorum

import (
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
)

// memoryState is the stateStore of a proposer, whose owner decides what to store.
type memoryState struct {
	swarm *index.Swarm
	// onState may be nil.
	onState func(encodedState []byte) error

	mutex sync.Mutex
	state *index.SignedState
	// removedTrackers have left the roster, and may not know it.
	removedTrackers []index.Tracker
	// removalTime is when a merge last removed a tracker.
	removalTime time.Time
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
	previous := m.state.Roster
	m.state = index.MergeStates(m.state, state)
	if m.state.Roster != previous && m.recordRemovals(previous.Trackers) {
		m.removalTime = time.Now()
	}
	return m.state
}

// recordRemovals reports whether the roster lacks any of previousTrackers. The caller holds mutex.
func (m *memoryState) recordRemovals(previousTrackers []index.Tracker) bool {
	isListed := func(tracker index.Tracker) bool { return slices.Contains(m.state.Roster.Trackers, tracker) }
	removed := slices.DeleteFunc(slices.Clone(previousTrackers), isListed)
	m.removedTrackers = append(slices.DeleteFunc(m.removedTrackers, isListed), removed...)
	m.removedTrackers = m.removedTrackers[max(0, len(m.removedTrackers)-index.MaxTrackerCount):]
	return len(removed) > 0
}

func (m *memoryState) listRemovals() (removedTrackers []index.Tracker, removalTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.removedTrackers), m.removalTime
}

// confirmRemoval records that tracker has received a roster without itself.
func (m *memoryState) confirmRemoval(tracker index.Tracker) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removedTrackers = slices.DeleteFunc(m.removedTrackers, func(other index.Tracker) bool { return other == tracker })
}
