// Package localstate keeps the settings and the history of one peer in a small checksummed file.
package localstate

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/uploadpolicy"
)

const (
	formatVersion = 1
	// backupSuffix names a second copy, which is read if the first is missing or damaged.
	backupSuffix      = ".backup"
	saveRetryInterval = time.Second
)

// State is what a peer remembers besides its catalog, store and signed state.
type State struct {
	SwarmID index.Hash `json:"swarm_id"`
	// RolloutBucket is below 100. The peer uses the swarm if it is below the rollout percentage.
	RolloutBucket int `json:"rollout_bucket"`
	// HeldHead is nil unless the peer is on hold.
	HeldHead *index.Head `json:"held_head,omitempty"`
	// ServedGeneration is the generation whose InRelease was last served.
	ServedGeneration uint64 `json:"served_generation"`
	// ServedHistory is nil only in the file of an earlier release.
	ServedHistory *ServedHistory `json:"served_history"`
	// MaxStoreSize is the size limit that was last applied to the store, or zero.
	MaxStoreSize int64 `json:"max_store_size,omitempty"`
	// RequestedSections lists the index sections that clients have asked for.
	RequestedSections []string `json:"requested_sections"`
	// LostHashes lists the live contents that have left the store, and are yet to be fetched again.
	LostHashes []index.Hash `json:"lost_hashes,omitempty"`
	// UsedIndexes maps the path of each apt index that clients use to the day of its last request.
	UsedIndexes map[string]int64 `json:"used_indexes"`
	// Contacts lists reachable peers, newest last, for use without a tracker.
	Contacts []discovery.Contact `json:"contacts"`
	// SwarmSize is the last estimate of the number of online peers, or zero.
	SwarmSize int `json:"swarm_size,omitempty"`
	// Uplinks lists the upload rates of recent networks, newest last.
	Uplinks UplinkList `json:"uplinks,omitempty"`
	// UploadUsage counts against the monthly upload limit.
	UploadUsage uploadpolicy.Usage `json:"upload_usage"`
	// HasTLSSource is set once a client with an https source has requested a file of the swarm.
	HasTLSSource bool `json:"has_tls_source,omitempty"`
	// GatewayKey signs the challenges of the apt method.
	GatewayKey ed25519.PrivateKey `json:"gateway_key"`
}

// fileEnvelope is the file format. Checksum is the CRC-32 of State.
type fileEnvelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"`
	State         json.RawMessage `json:"state"`
}

// File keeps a State in memory and on disk. Readers never wait for a write.
type File struct {
	path    string
	logger  *slog.Logger
	current atomic.Pointer[State]
	// mutex serializes updates.
	mutex sync.Mutex
	// hasFailedWrite is set if the files may differ from current. mutex guards it.
	hasFailedWrite bool
	// saveFailed is signaled after each failed write.
	saveFailed chan struct{}
}

var errDamaged = errors.New("the file is damaged")

func readEnvelope(path string) (envelope fileEnvelope, err error) {
	encoded, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(encoded, &envelope) != nil ||
		crc32.ChecksumIEEE(envelope.State) != envelope.Checksum || envelope.FormatVersion == 0) {
		err = errDamaged
	}
	return envelope, err
}

// Open loads the file at path, or its backup if it is missing or damaged. Without either, it uses defaults.
func Open(path string, swarm *index.Swarm, logger *slog.Logger) (*File, error) {
	return OpenWithDefaults(path, swarm, Defaults{}, logger)
}

// Defaults holds what the other files of the state directory record of [State].
type Defaults struct {
	HeldHead *index.Head
	// ServedGeneration also replaces a lower number in a valid file.
	ServedGeneration uint64
	// HasStore is set if an earlier process has stored files, and so may have served any generation.
	HasStore bool
}

func (d Defaults) applyTo(state *State) {
	state.HeldHead = d.HeldHead
	if d.HasStore {
		state.ServedHistory = &ServedHistory{UnknownUpTo: unboundedGeneration}
	}
}

// OpenWithDefaults is like Open, but applies defaults if neither the file nor its backup is valid.
func OpenWithDefaults(path string, swarm *index.Swarm, defaults Defaults, logger *slog.Logger) (*File, error) {
	state := &State{RolloutBucket: rand.IntN(index.FullRollout), UsedIndexes: map[string]int64{}}
	envelope, err := readEnvelope(path)
	if errors.Is(err, errDamaged) || errors.Is(err, fs.ErrNotExist) {
		if backup, backupErr := readEnvelope(path + backupSuffix); backupErr == nil {
			logger.Error("restoring missing or damaged local state from its backup", "path", path)
			envelope, err = backup, nil
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		defaults.applyTo(state)
	case errors.Is(err, errDamaged):
		logger.Error("replacing damaged local state", "path", path, "on_hold", defaults.HeldHead != nil)
		defaults.applyTo(state)
	case err != nil:
		return nil, err
	case envelope.FormatVersion != formatVersion:
		return nil, fmt.Errorf("%s: format version: expected %d, actual %d",
			path, formatVersion, envelope.FormatVersion)
	default:
		if err := json.Unmarshal(envelope.State, state); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if state.SwarmID != swarm.ID() {
			return nil, fmt.Errorf("%s belongs to another swarm than %q with root key %s; use a new state directory",
				path, swarm.Name, swarm.RootKey)
		}
	}
	file := &File{path: path, logger: logger, saveFailed: make(chan struct{}, 1)}
	state.SwarmID = swarm.ID()
	state.mergeServedRecords(defaults.ServedGeneration)
	if len(state.GatewayKey) != ed25519.PrivateKeySize {
		if _, state.GatewayKey, err = ed25519.GenerateKey(nil); err != nil {
			return nil, err
		}
	}
	file.current.Store(&State{})
	file.UpdateOrLog(func(empty *State) { *empty = *state })
	return file, nil
}

// State returns the current state, which the caller must not modify.
func (f *File) State() *State { return f.current.Load() }

// Update durably applies change. After an error the state is unchanged.
func (f *File) Update(change func(*State)) error {
	return f.applyChange(change, false)
}

// UpdateOrLog is like Update, but change takes effect in memory even if the disk is full.
// [File.Run] then saves it later.
func (f *File) UpdateOrLog(change func(*State)) {
	if err := f.applyChange(change, true); err != nil {
		f.logger.Warn("cannot save local state", "error", err)
	}
}

// Run repeats each failed write until it succeeds or ctx is canceled.
func (f *File) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-f.saveFailed:
			notify.WaitForDelay(ctx, saveRetryInterval)
			_ = f.Update(func(*State) {}) // A failure signals saveFailed again.
		}
	}
}

func (f *File) applyChange(change func(*State), keepsUnsaved bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	next := *f.State()
	next.RequestedSections, next.UsedIndexes = slices.Clone(next.RequestedSections), maps.Clone(next.UsedIndexes)
	change(&next)
	if reflect.DeepEqual(&next, f.State()) && (keepsUnsaved || !f.hasFailedWrite) {
		return nil
	}
	err := f.writeState(&next)
	if f.hasFailedWrite = err != nil; f.hasFailedWrite {
		notify.SendSignal(f.saveFailed)
	}
	if err == nil || keepsUnsaved {
		f.current.Store(&next)
	}
	return err
}

func (f *File) writeState(state *State) error {
	encoded, err := json.Marshal(state)
	if err == nil {
		encoded, err = json.Marshal(fileEnvelope{formatVersion, crc32.ChecksumIEEE(encoded), encoded})
	}
	if err != nil {
		return fmt.Errorf("encode %s: %w", f.path, err)
	}
	if err := durable.WriteFile(f.path+backupSuffix, encoded, 0o600); err != nil {
		return err
	}
	return durable.WriteFile(f.path, encoded, 0o600)
}
