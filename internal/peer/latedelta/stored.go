package latedelta

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// segmentTable holds the segments of the known results. It calls nothing with its mutex held, so the store may use it
// with any lock.
type segmentTable struct {
	mutex sync.Mutex
	blobs map[index.BlobKey]index.Blob
}

func (t *segmentTable) lookupKey(key index.BlobKey) (index.Blob, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	blob, isFound := t.blobs[key]
	return blob, isFound
}

func (t *segmentTable) addResult(result *index.LateDelta) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, blob := range result.Segments.ListBlobs() {
		t.blobs[blob.Key] = blob
	}
}

// replaceResults is atomic, so a segment that stays is never unprotected.
func (t *segmentTable) replaceResults(deltas map[index.DeltaID]*pendingDelta) {
	replacement := segmentTable{blobs: map[index.BlobKey]index.Blob{}}
	for _, delta := range deltas {
		if delta.result != nil {
			replacement.addResult(delta.result)
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.blobs = replacement.blobs
}

// LocateKey returns the location of a segment of a late delta that this peer has asked for.
func (r *Resolver) LocateKey(key index.BlobKey) (index.Location, bool) {
	blob, isFound := r.segments.lookupKey(key)
	if !isFound {
		return index.Location{}, false
	}
	entry := r.describeSegment(blob)
	return index.Location{Blob: blob, Paths: []string{entry.Path}, Generation: entry.Generation}, true
}

// IsLive reports whether content is a segment of a delta that the current generation lists as pending.
func (r *Resolver) IsLive(contentHash index.Hash) bool {
	blob, isFound := r.segments.lookupKey(index.DeriveLateKey(contentHash))
	return isFound && blob.SHA256 == contentHash
}

// savedResults is the content of the file at [Config.Path], keyed by the path of the pending entry.
type savedResults map[string]index.DeltaSegments

// SaveResults makes the known results durable, so that their stored segments stay usable and protected after a restart
// without a tracker. It writes only if a result is new, so one write covers the deltas of a whole upgrade.
func (r *Resolver) SaveResults() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	r.mutex.Lock()
	resultCount, saved := r.resultCount, savedResults{}
	if resultCount != r.savedResultCount {
		for _, delta := range r.deltas {
			if delta.result != nil && delta.result.Segments.SumSizes() > 0 {
				saved[delta.path] = delta.result.Segments
			}
		}
	}
	r.mutex.Unlock()
	if resultCount == r.savedResultCount {
		return nil
	}
	encoded, err := json.Marshal(saved)
	if err == nil {
		err = durable.WriteFile(r.config.Path, encoded, 0o600)
	}
	if err != nil {
		return fmt.Errorf("save the results of late deltas: %w", err)
	}
	r.savedResultCount = resultCount
	return nil
}

// loadResults adds the saved results whose deltas are stored. The tracker sends the others again, which a restored
// origin may have replaced, and those of a damaged file.
func (r *Resolver) loadResults() {
	var saved savedResults
	encoded, err := os.ReadFile(r.config.Path)
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if err != nil {
		if !errors.Is(err, os.ErrNotExist) {
			r.config.Logger.Warn("saved late deltas are unreadable", "path", r.config.Path, "error", err)
		}
		return
	}
	for path, segments := range saved {
		if id := index.DeriveDeltaID(path); r.config.IsStored(segments[0].SHA256) && r.mayBePending(path) {
			r.deltas[id] = &pendingDelta{id: id, path: path, result: &index.LateDelta{ID: id, Segments: segments}}
		}
	}
	r.segments.replaceResults(r.deltas)
}
