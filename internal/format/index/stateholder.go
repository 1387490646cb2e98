package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/foreignfile"
)

var (
	// ErrStateNotSaved reports a valid state that could not be written to disk. Its sender is not at fault.
	ErrStateNotSaved = errors.New("signed state not saved")
	// ErrConflictingHead reports a validly signed head that differs from the held one of the same generation.
	ErrConflictingHead = errors.New("two different heads have one generation number")
)

// ForkRemedy tells the publisher how to continue after numbers were used twice.
const ForkRemedy = "the publisher must run 'pkgswarm rotate-key --stolen' and publish"

const (
	// unmergedFileSuffix turns the path of a state file into that of the unmerged rosters.
	unmergedFileSuffix = "-unmerged"
	// maxVisibilityDelay is how long a new state stays invisible while its write is blocked.
	maxVisibilityDelay = 500 * time.Millisecond
	// saveRetryDelay separates the attempts to write a state after a failure.
	saveRetryDelay = time.Second
)

// StateHolder keeps a node's newest signed state in memory and on disk. It is
// safe for concurrent use, and readers never wait for a disk write.
type StateHolder struct {
	swarm *Swarm
	// path is empty if the holder has no file.
	path string

	// current is the visible state.
	current          atomic.Pointer[heldState]
	conflictingState atomic.Pointer[SignedState]
	// mergeMutex guards newest and the writes of current. It is never held during disk I/O.
	mergeMutex sync.Mutex
	newest     *heldState
	// writeMutex serializes disk writes and guards the fields below.
	writeMutex       sync.Mutex
	saved            *heldState
	isRetryScheduled bool
	isClosed         bool
	// rosterCopy is nil if the holder has none.
	rosterCopy *rosterCopy
}

// NewStateHolder returns an empty holder that keeps its state only in memory.
func NewStateHolder(swarm *Swarm) *StateHolder {
	holder := &StateHolder{swarm: swarm, newest: &heldState{roster: swarm.Roster, replaced: make(chan struct{})}}
	holder.current.Store(holder.newest)
	return holder
}

// OpenStateHolder loads the state stored at path, if any. A file that does not
// verify is logged and ignored, because any other node can supply the state again.
func OpenStateHolder(swarm *Swarm, path string) (*StateHolder, error) {
	holder, err := readStates(swarm, path, os.ReadFile)
	if err != nil {
		return nil, err
	}
	holder.path = path
	holder.saved = holder.newest
	return holder, nil
}

// ReadForeignStates is like [OpenStateHolder] for the files of another user. The result writes no file.
func ReadForeignStates(swarm *Swarm, path string) (*StateHolder, error) {
	const maxFileSize = 64 * MaxStateSize
	return readStates(swarm, path, func(path string) ([]byte, error) { return foreignfile.ReadFile(path, maxFileSize) })
}

func readStates(swarm *Swarm, path string, readFile func(path string) ([]byte, error)) (*StateHolder, error) {
	holder := NewStateHolder(swarm)
	encoded, err := readFile(path)
	if err == nil {
		if err := holder.Receive(encoded); err != nil {
			slog.Warn("ignoring invalid signed state", "path", path, "error", err)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read signed state: %w", err)
	}
	if encoded, err := readFile(path + unmergedFileSuffix); err == nil {
		for input := (decoder{data: encoded}); len(input.data) > 0; {
			if err := holder.Receive(input.readBytes("state size", MaxStateSize)); err != nil {
				slog.Warn("ignoring invalid unmerged rosters", "path", path+unmergedFileSuffix, "error", err)
				break
			}
		}
	}
	return holder, nil
}

// OpenRedundantStateHolder is OpenStateHolder with a second copy of the certificate and the roster,
// so that neither a damaged file nor a full disk makes the node forget a withdrawal or a revocation.
func OpenRedundantStateHolder(swarm *Swarm, path string) (*StateHolder, error) {
	holder, err := OpenStateHolder(swarm, path)
	if err != nil {
		return nil, err
	}
	copied := &rosterCopy{path: path + copyFileSuffix}
	holder.rosterCopy = copied
	for _, state := range copied.readStates(swarm) {
		holder.newest = holder.newest.mergeState(swarm, state)
	}
	// Merge writes and exposes the result, and repeats a failed write.
	_ = holder.Merge(nil)
	return holder, nil
}

// Close repeats a failed write once more, and ends the repetitions.
func (h *StateHolder) Close() {
	if err := h.saveNewest(); err != nil {
		slog.Warn("cannot save the signed state", "error", err)
	}
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.isClosed = true
}

// State returns the newest state, or nil if there is none.
func (h *StateHolder) State() *SignedState { return h.current.Load().state }

// Watch returns the newest state, which may be nil, and a channel that is closed when it or Roster changes.
func (h *StateHolder) Watch() (*SignedState, <-chan struct{}) {
	held := h.current.Load()
	return held.state, held.replaced
}

// Roster returns the roster in effect: the newest signed one with the changes of the unmerged
// ones, or else the swarm file's. The caller must not modify its slices or maps.
func (h *StateHolder) Roster() Roster { return h.current.Load().roster }

// EncodeUnmerged returns states whose rosters have changes that the newest roster lacks, because the origin
// that signed it had missed them. Nodes pass them toward the origin, which signs the result of Roster.
func (h *StateHolder) EncodeUnmerged() [][]byte {
	var encodedStates [][]byte
	for _, state := range h.current.Load().unmerged {
		encodedStates = append(encodedStates, state.Encode())
	}
	return encodedStates
}

// ConflictingGeneration returns the generation of the last received head that contradicted the held one.
// It is zero if there was none since the start of the process and under the current certificate.
func (h *StateHolder) ConflictingGeneration() uint64 {
	return h.ConflictingState().Version().Generation
}

// ConflictingState returns the state with the head of ConflictingGeneration, or nil.
func (h *StateHolder) ConflictingState() *SignedState {
	conflicting := h.conflictingState.Load()
	if conflicting.Version().CertificateSerial != h.StateVersion().CertificateSerial {
		return nil
	}
	return conflicting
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
	current := h.State()
	if parts, err := decodeStateParts(encodedState); err == nil && parts.serial < current.Version().CertificateSerial {
		// Under a revoked certificate, only a complete and valid roster can have countersigned withdrawals.
		parts.head = nil
		revoked, _ := h.swarm.VerifyState(parts.encode())
		return h.Merge(revoked)
	}
	state, err := h.swarm.completeUpdate(current, encodedState)
	if err != nil {
		return err
	}
	return h.Merge(state)
}

// Merge adopts the newer parts of state and writes the result durably before it becomes
// visible. If the write fails or exceeds maxVisibilityDelay, the result becomes visible
// nevertheless, so that a full or hung disk cannot suppress a revocation or a head. After a
// failure the error wraps [ErrStateNotSaved], and the write is repeated until it succeeds or Close.
//
// A second head of the held generation is refused with [ErrConflictingHead]. Its roster is merged.
func (h *StateHolder) Merge(state *SignedState) error {
	h.mergeMutex.Lock()
	previous := h.newest.state
	merged := h.newest.mergeState(h.swarm, state)
	h.newest = merged
	h.mergeMutex.Unlock()

	conflictErr := h.checkFork(previous, state)
	defer time.AfterFunc(maxVisibilityDelay, func() { h.exposeState(merged) }).Stop()
	saveErr := h.saveNewest()
	h.exposeState(merged)
	return errors.Join(conflictErr, saveErr)
}

// Save writes what Merge would write, and adopts nothing. After a success the caller must merge state.
func (h *StateHolder) Save(state *SignedState) error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.mergeMutex.Lock()
	merged := h.newest.mergeState(h.swarm, state)
	h.mergeMutex.Unlock()
	return h.writeFiles(merged)
}

// checkFork raises the alert if received contradicts held. A forked head of a later
// generation is not an error, because the swarm can only continue by following it.
func (h *StateHolder) checkFork(held, received *SignedState) error {
	if !AreHeadsForked(held, received) {
		return nil
	}
	generation := received.Head.Generation
	if h.conflictingState.Swap(received).Version() != received.Version() {
		slog.Error("the signing key has used generation or piece numbers twice; "+ForkRemedy,
			"held_generation", held.Head.Generation, "held_head", held.Head.Hash(),
			"received_generation", generation, "received_head", received.Head.Hash())
	}
	if generation != held.Head.Generation {
		return nil
	}
	return fmt.Errorf("%w, %d: %s", ErrConflictingHead, generation, ForkRemedy)
}

func (h *StateHolder) exposeState(held *heldState) {
	h.mergeMutex.Lock()
	defer h.mergeMutex.Unlock()
	if previous := h.current.Load(); previous.revision < held.revision {
		h.current.Store(held)
		close(previous.replaced)
	}
}

func (h *StateHolder) saveNewest() error {
	h.writeMutex.Lock()
	defer h.writeMutex.Unlock()
	h.mergeMutex.Lock()
	newest := h.newest
	h.mergeMutex.Unlock()
	if h.path == "" || h.isClosed {
		return nil
	}
	if h.rosterCopy != nil {
		// The state file alone makes a state durable.
		if err := h.rosterCopy.writeStates(newest); err != nil {
			slog.Debug("copy of the roster not saved", "error", err)
		}
	}
	if newest == h.saved {
		return nil
	}
	if err := h.writeFiles(newest); err != nil {
		if !h.isRetryScheduled {
			h.isRetryScheduled = true
			time.AfterFunc(saveRetryDelay, h.retrySave)
		}
		return fmt.Errorf("%w: %w", ErrStateNotSaved, err)
	}
	h.saved = newest
	return nil
}

func (h *StateHolder) retrySave() {
	h.writeMutex.Lock()
	h.isRetryScheduled = false
	h.writeMutex.Unlock()
	_ = h.saveNewest() // It schedules the next attempt.
}

// writeFiles writes the unmerged rosters first, because the state file may have the only copy of one.
func (h *StateHolder) writeFiles(held *heldState) error {
	// A file of rosters that have since been merged stays, and has no effect when it is loaded.
	if len(held.unmerged) > 0 && !slices.Equal(held.unmerged, h.saved.unmerged) {
		var output encoder
		for _, state := range held.unmerged {
			output.writeBytes(state.Encode())
		}
		if err := durable.WriteFile(h.path+unmergedFileSuffix, output.data, 0o644); err != nil {
			return err
		}
	}
	return durable.WriteFile(h.path, held.state.Encode(), 0o644)
}
