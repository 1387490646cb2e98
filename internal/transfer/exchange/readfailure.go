package exchange

import (
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

const (
	// A session ends once its failed reads exceed its successful ones by
	// maxReadFailures, which is below the rejections for which a neighbor bans.
	maxReadFailures = 16
	// readRetryDelay is the time for which a blob is not offered after a failed read.
	readRetryDelay = 5 * time.Second
)

// handleReadFailure suspends the offers of a blob that could not be read for s. The failure
// may be temporary, such as a lack of file descriptors, so they resume if the store still has the blob.
func (e *Exchange) handleReadFailure(s *session, key index.BlobKey) {
	e.Forget(index.Blob{Key: key})
	if _, isComplete := e.config.Store.LookupComplete(key); isComplete && s.readFailureCount.Add(1) > maxReadFailures {
		s.close()
	}
	if _, isPending := e.unreadableKeys.LoadOrStore(key, true); isPending {
		return
	}
	e.workers.Go(func() {
		notify.WaitForDelay(e.ctx, readRetryDelay)
		e.unreadableKeys.Delete(key)
		if blob, isComplete := e.config.Store.LookupComplete(key); isComplete {
			e.AddComplete(blob)
		}
	})
}
