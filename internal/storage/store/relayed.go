package store

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// relayedListName is the file that holds the hashes of the relayed blobs while the store is closed.
const relayedListName = "relayed"

// relayMarkerDirectoryName holds an empty file, named by its hash, for each blob that stays relayed after a crash.
const relayMarkerDirectoryName = "relay-markers"

// relayMarkerSuffix follows the hash, which alone names only files with the content.
const relayMarkerSuffix = ".marker"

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

// SumRelayedAndPartialBytes returns the total size of the relayed blobs that are complete or acquired, and the
// disk usage of all idle partial files. Those have no relay mark, so each may be from an abandoned relay.
// A partial file counts with its blob's size until its release has flushed it.
func (s *Store) SumRelayedAndPartialBytes() (byteCount int64) {
	var idleHashes []index.Hash
	s.mutex.Lock()
	byteCount = s.suspendingBytes
	for _, partial := range s.idlePartials {
		byteCount += partial.diskUsage
	}
	for contentHash := range s.relayed {
		if acquired := s.entries[contentHash]; acquired != nil {
			byteCount += acquired.blob.Size
		} else {
			idleHashes = append(idleHashes, contentHash)
		}
	}
	s.mutex.Unlock()
	for _, contentHash := range idleHashes {
		if blob, isComplete := s.lookupStored(contentHash); isComplete {
			byteCount += blob.Size
		}
	}
	return byteCount
}

// PersistRelayed makes the blob of file, if it is relayed, stay so after a crash. That costs a sync when the blob
// becomes an ordinary one or is deleted. After a failure or a power loss, the blob may be an ordinary one.
func (s *Store) PersistRelayed(file *File) {
	contentHash := file.Blob().SHA256
	s.relayMarkerMutex.Lock()
	defer s.relayMarkerMutex.Unlock()
	s.mutex.Lock()
	isRelayed := s.relayed[contentHash]
	if isRelayed {
		s.relayMarkers[contentHash] = true
	}
	s.mutex.Unlock()
	if isRelayed && os.MkdirAll(s.formatRelayMarkerDirectory(), 0o700) == nil {
		markerPath := filepath.Join(s.formatRelayMarkerDirectory(), contentHash.String()+relayMarkerSuffix)
		_ = os.WriteFile(markerPath, nil, 0o600)
	}
}

// unmarkRelayed makes a blob an ordinary one. After an error it stays relayed.
func (s *Store) unmarkRelayed(contentHash index.Hash) error {
	s.mutex.Lock()
	hasMarker := s.relayMarkers[contentHash]
	if !hasMarker {
		delete(s.relayed, contentHash)
	}
	s.mutex.Unlock()
	if !hasMarker {
		return nil
	}
	s.relayMarkerMutex.Lock()
	defer s.relayMarkerMutex.Unlock()
	directory := s.formatRelayMarkerDirectory()
	markerPath := filepath.Join(directory, contentHash.String()+relayMarkerSuffix)
	err := cmp.Or(os.RemoveAll(markerPath), durable.SyncDirectory(directory))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.relayed, contentHash)
	delete(s.relayMarkers, contentHash)
	return nil
}

func (s *Store) formatRelayMarkerDirectory() string {
	return filepath.Join(filepath.Dir(s.database.path), relayMarkerDirectoryName)
}

// loadRelayMarkers reads the markers of [Store.PersistRelayed], and deletes those of blobs that have no file.
func (s *Store) loadRelayMarkers() error {
	directory := s.formatRelayMarkerDirectory()
	markers, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, marker := range markers {
		contentHash, isHash := parseFileName(strings.TrimSuffix(marker.Name(), relayMarkerSuffix))
		if _, statErr := os.Stat(s.disk.formatBlobPath(contentHash)); isHash && statErr == nil {
			s.relayed[contentHash], s.relayMarkers[contentHash] = true, true
		} else {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, marker.Name())))
		}
	}
	// A killed process may have deleted a marker without a sync.
	return errors.Join(err, durable.SyncDirectory(directory))
}

func (s *Store) formatRelayedListPath() string {
	return filepath.Join(filepath.Dir(s.database.path), relayedListName)
}

// takeRelayedList reads the list and durably deletes it. After a crash only a marker keeps a blob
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
