package exchange

import (
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// maxLookupCount exceeds the subscriptions that the scheduler accepts from one neighbor.
	maxLookupCount = 4 * scheduler.MaxDownloads
	// maxCompletionCount exceeds the blobs that can become complete while one look-up waits for the event loop.
	maxCompletionCount = scheduler.MaxDownloads
)

// storeLookup holds the complete blobs among those to which one message subscribes.
// The session's reader looks them up, so that the event loop never waits for the disk.
type storeLookup struct {
	startedAt time.Time
	blobs     map[index.BlobKey]index.Blob
}

// completion is a blob that an earlier storeLookup may have missed.
type completion struct {
	blob       index.Blob
	recordedAt time.Time
}

func (e *Exchange) lookUpSubscriptions(message *sessionpb.Message) *storeLookup {
	if len(message.SubscribedKeys) == 0 {
		return nil
	}
	lookup := &storeLookup{startedAt: time.Now(), blobs: make(map[index.BlobKey]index.Blob)}
	for key := range discovery.DecodeKeys(message.SubscribedKeys[:min(len(message.SubscribedKeys), maxLookupCount)]) {
		blob, isComplete := e.config.Store.LookupComplete(key)
		if isComplete && (e.config.IsRefused == nil || !e.config.IsRefused(blob)) {
			lookup.blobs[key] = blob
		}
	}
	return lookup
}

func (e *Exchange) recordCompletion(blob index.Blob) {
	e.completions.Add(blob.Key, completion{blob, time.Now()})
}

// LookupComplete answers only for the SubscribedKeys of the message that the scheduler is handling.
func (e effects) LookupComplete(key index.BlobKey) (index.Blob, bool) {
	if e.lookup == nil {
		return index.Blob{}, false
	}
	if blob, isFound := e.lookup.blobs[key]; isFound {
		return blob, true
	}
	if recent, isFound := e.completions.Peek(key); isFound && !recent.recordedAt.Before(e.lookup.startedAt) {
		return recent.blob, true
	}
	if e.config.OnMissing != nil {
		e.config.OnMissing(key)
	}
	return index.Blob{}, false
}
