package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/durable"
)

// ErrStateNotSaved reports a valid state that could not be written to disk. Its sender is not at fault.
var ErrStateNotSaved = errors.New("signed state not saved")

// StateHolder keeps a node's newest signed state in memory and on disk. It is
// safe for concurrent use, and readers never wait for a disk write.
type StateHolder struct {
	swarm *Swarm
	path  string

	current atomic.Pointer[heldState]
	// writeMutex serializes updates and guards savedState.
	writeMutex sync.Mutex
	savedState *SignedState
}

type heldState struct {
	state *SignedState
	// replaced is closed when a newer state replaces this one.
	replaced chan struct{}
}

// OpenStateHolder loads the state stored at path, if any. A file that does not
// verify is logged and ignored, because any other node can supply the state again.
func OpenStateHolder(swarm *Swarm, path string) (*StateHolder, error) {
	holder := &StateHolder{swarm: swarm, path: path}
	encoded, err := os.ReadFile(path)
	if err == nil {
		if holder.savedState, err = swarm.VerifyState(encoded); err != nil {
			slog.Warn("ignoring invalid signed state", "path", path, "error", err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read signed state: %w", err)
	}
	holder.current.Store(&heldState{holder.savedState, make(chan struct{})})
	return holder, nil
}

// State returns the newest state, or nil if there is none.
func (h *StateHolder) State() *SignedState { return h.current.Load().state }

// Watch returns the newest state, which may be nil, and a channel that is closed when it is replaced.
func (h *StateHolder) Watch() (*SignedState, <-chan struct{}) {
	held := h.current.Load()
	return held.state, held.replaced
}

// Roster returns the newest signed roster, or else the swarm file's. The caller must not modify its slices.
func (h *StateHolder) Roster() Roster {
	if state := h.State(); state != nil {
		return state.Roster.Roster
	}
	return h.swarm.Roster
}

// StateVersion returns the version of the newest state.
func (h *StateHolder) StateVersion() StateVersion { return h.State().Version() }

// Version returns the encoded version of the newest state.
func (h *StateHolder) Version() []byte { return h.StateVersion().Encode() }

// EncodeNewer returns the parts that a node at remoteVersion lacks. It returns
// nil if there are none or remoteVersion is malformed.
func (h *StateHolder) EncodeNewer(remoteVersion []byte) []byte {
	version, err := DecodeStateVersion(remoteVersion)
	if err != nil {
		return nil
	}
	return h.State().EncodeNewer(version)
}

// Receive verifies a complete or partial state and merges it as Merge does. An
// outdated state is not an error.
func (h *StateHolder) Receive(encodedState []byte) error {
	state, err := h.swarm.VerifyUpdate(h.State(), encodedState)
	if err != nil {
		return err
	}
	return h.Merge(state)
}

// Merge adopts the newer parts of state and writes the result durably before it
// becomes visible. If the write fails, the result becomes visible nevertheless,
// so that a full disk cannot suppress a revocation; the error then wraps
// [ErrStateNotSaved], and the next call repeats the write.
func (h *StateHolder) Merge(state *SignedState) error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	previous := h.current.Load()
	merged := MergeStates(previous.state, state)
	err := h.saveState(merged)
	if merged != previous.state {
		h.current.Store(&heldState{merged, make(chan struct{})})
		close(previous.replaced)
	}
	return err
}

func (h *StateHolder) saveState(state *SignedState) error {
	if state == h.savedState {
		return nil
	}
	if err := durable.WriteFile(h.path, state.Encode(), 0o644); err != nil {
		return fmt.Errorf("%w: %w", ErrStateNotSaved, err)
	}
	h.savedState = state
	return nil
}
