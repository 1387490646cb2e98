package importer

import (
	"sync"

	"pkgswarm/internal/format/index"
)

// minEarlyCommitSize is the size of the imports that start an early commit. It keeps the replicas' passes, each of
// which syncs its pins, long enough to fill their links.
const minEarlyCommitSize = 64 << 20

// earlyCommits makes imports durable while others are read, so that their copies to the replicas can start.
type earlyCommits struct {
	committer sync.WaitGroup

	// mutex guards the fields below.
	mutex        sync.Mutex
	queuedHashes []index.Hash
	queuedSize   int64
	isRunning    bool
	// err is the first failure, after which nothing more is committed.
	err error
}

// queueEarlyCommit ignores content that the catalog knows, which must be committed together with its key.
func (i *Importer) queueEarlyCommit(blob index.Blob) {
	if i.config.OnEarlyCommit == nil {
		return
	}
	if _, isKnown, err := i.config.Catalog.LookupHash(blob.SHA256); isKnown || err != nil {
		return
	}
	early := &i.early
	early.mutex.Lock()
	defer early.mutex.Unlock()
	early.queuedHashes, early.queuedSize = append(early.queuedHashes, blob.SHA256), early.queuedSize+blob.Size
	if !early.isRunning && early.queuedSize >= minEarlyCommitSize {
		early.isRunning = true
		early.committer.Go(i.runEarlyCommits)
	}
}

func (i *Importer) runEarlyCommits() {
	early := &i.early
	early.mutex.Lock()
	defer early.mutex.Unlock()
	for early.queuedSize >= minEarlyCommitSize && early.err == nil {
		hashes := early.queuedHashes
		early.queuedHashes, early.queuedSize = nil, 0
		early.mutex.Unlock()
		err := i.batch.CommitSome(hashes)
		if err == nil {
			i.config.OnEarlyCommit(hashes...)
		}
		early.mutex.Lock()
		early.err = err
	}
	early.isRunning = false
}

// finishEarlyCommits leaves the queued imports to the batch's own commit, and returns the first failure.
func (i *Importer) finishEarlyCommits() error {
	early := &i.early
	early.mutex.Lock()
	early.queuedHashes, early.queuedSize = nil, 0
	early.mutex.Unlock()
	early.committer.Wait()
	err := early.err
	early.err = nil
	return err
}
