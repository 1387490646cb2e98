package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// relayedListName is the file that holds the hashes of the relayed blobs while the store is closed.
const relayedListName = "relayed"

// AcquireForRelay is [Store.Acquire] for a blob that this node only forwards. Unless the
// blob is already complete or acquired, it is relayed until the next Acquire: it is found
// only by key, and so is never reported complete, and it is evicted even if it is protected.
func (s *Store) AcquireForRelay(blob index.Blob) (*File, error) {
	return s.acquireBlob(blob, modeRelay)
}

func (s *Store) isRelayed(contentHash index.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.relayed[contentHash]
}

func (s *Store) unmarkRelayed(contentHash index.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.relayed, contentHash)
}

func (s *Store) formatRelayedListPath() string {
	return filepath.Join(filepath.Dir(s.database.path), relayedListName)
}

// takeRelayedList reads the list and durably deletes it. After a crash no blob is therefore
// relayed, whereas an outdated list would allow the eviction of a reported blob.
func (s *Store) takeRelayedList() error {
	path := s.formatRelayedListPath()
	encoded, _ := os.ReadFile(path) // A missing or unreadable list is empty.
	// The sync is unconditional: a killed process may have deleted the list without one.
	if err := errors.Join(os.RemoveAll(path), durable.SyncDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	// A damaged element matches no blob.
	for contentHash := range slices.Chunk(encoded, len(index.Hash{})) {
		if len(contentHash) == len(index.Hash{}) {
			s.relayed[index.Hash(contentHash)] = true
		}
	}
	return nil
}

// saveRelayedList writes the list of a closed store. After a failure the blobs stay while they are protected.
func (s *Store) saveRelayedList() {
	var encoded []byte
	s.mutex.Lock()
	for contentHash := range s.relayed {
		// Acquire still succeeds for a blob that has a File or is being loaded.
		if s.entries[contentHash] == nil && s.hashLocks[contentHash] == nil {
			encoded = append(encoded, contentHash[:]...)
		}
	}
	s.mutex.Unlock()
	if len(encoded) == 0 {
		return
	}
	if err := durable.WriteFile(s.formatRelayedListPath(), encoded, 0o600); err != nil {
		s.options.Logger.Warn("cannot save the list of relayed files", "error", err)
	}
}
