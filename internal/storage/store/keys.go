package store

import (
	"cmp"
	"errors"
	"slices"

	"pkgswarm/internal/format/index"
)

// bindKey associates key with an entry and reports whether the association is new.
func (s *Store) bindKey(acquired *entry, key index.BlobKey) bool {
	if key == 0 || slices.Contains(acquired.buildRecord().keys, key) ||
		s.options.HasKeyConflict(replaceKey(acquired.blob, key)) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.Contains(acquired.keys, key) {
		return false
	}
	if len(acquired.keys) == maxKeyCount {
		s.unindexKey(acquired, acquired.keys[0])
		acquired.keys = acquired.keys[1:]
	}
	acquired.keys = append(acquired.keys, key)
	s.entriesByKey[key] = acquired
	return true
}

func (s *Store) unbindKey(acquired *entry, key index.BlobKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unindexKey(acquired, key)
	acquired.keys = slices.DeleteFunc(acquired.keys, func(bound index.BlobKey) bool { return bound == key })
}

// unindexKey removes key from entriesByKey, unless it leads to another entry. The caller holds s.mutex.
func (s *Store) unindexKey(acquired *entry, key index.BlobKey) {
	if s.entriesByKey[key] == acquired {
		delete(s.entriesByKey, key)
	}
}

// BindKeys durably associates each of blobs, if it is complete, with its key. This is no use of the blob.
func (s *Store) BindKeys(blobs []index.Blob) error {
	return s.changeKeys(blobs, func(acquired *entry, key index.BlobKey) { s.bindKey(acquired, key) })
}

// UnbindKeys is the inverse of [Store.BindKeys].
func (s *Store) UnbindKeys(blobs []index.Blob) error { return s.changeKeys(blobs, s.unbindKey) }

func (s *Store) changeKeys(blobs []index.Blob, change func(*entry, index.BlobKey)) (firstErr error) {
	for group := range slices.Chunk(blobs, maxGroupLength) {
		var requests []*commitRequest
		for _, blob := range group {
			acquired, err := s.referenceEntry(replaceKey(blob, 0), modeCompleteOnly)
			if err != nil {
				if !errors.Is(err, ErrMissing) {
					firstErr = cmp.Or(firstErr, IgnoreWithdrawn(err))
				}
				continue
			}
			if change(acquired, blob.Key); acquired.isComplete.Load() {
				requests = append(requests, newRecordRequest(acquired))
				s.enqueueCommits(requests[len(requests)-1])
			}
			s.releaseEntry(acquired, false)
		}
		for _, request := range requests {
			<-request.done
			firstErr = cmp.Or(firstErr, request.err)
		}
	}
	return firstErr
}
