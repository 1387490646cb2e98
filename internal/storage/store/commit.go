package store

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/durable"
)

const (
	// maxGroupLength limits the blobs that one transaction removes, and so its memory.
	maxGroupLength = 4096
	// maxCommitGroupLength is the same for a group commit. Keys and piece roots are in random order,
	// so each group rewrites up to one page of their buckets for each blob.
	maxCommitGroupLength = 32768
	// maxGroupedFileSize is the size above which a file is synced and hashed before it joins a group,
	// so that it does not delay the other commits.
	maxGroupedFileSize = 16 << 20
)

// errReplaced reports that a data file was deleted or replaced during its commit.
var errReplaced = errors.New("data file changed during the commit")

// commitRequest asks for the record of an entry to be written and, if hasData is
// set, for its verified partial file to become complete.
type commitRequest struct {
	entry    *entry
	hasData  bool
	isSynced bool // syncAndVerify has run
	epoch    int  // of the verified file
	err      error
	done     chan struct{}
}

func newRecordRequest(recorded *entry) *commitRequest {
	return &commitRequest{entry: recorded, done: make(chan struct{})}
}

// Commit checks the SHA-256 hash of the whole blob and makes it complete and
// durable. Concurrent commits share their syncs. It does nothing if the blob is
// complete. The error wraps [ErrMissing] if a piece is missing. After a failed
// check or sync all pieces are deleted.
func (f *File) Commit() error {
	if f.IsComplete() {
		return nil
	}
	return f.useEntry(func() error { return f.entry.store.commitEntries([]*entry{f.entry}) })
}

// commitEntries makes referenced entries and their keys durable, and returns the first error.
func (s *Store) commitEntries(entries []*entry) error {
	requests := make([]*commitRequest, len(entries))
	var largeRequests []*commitRequest
	for entryIndex, e := range entries {
		request := newRecordRequest(e)
		err := e.accessData(func(path string) error {
			request.hasData, request.epoch = !e.isComplete.Load(), e.epoch
			if e.isRenamed {
				return nil
			}
			return e.flushContent(path)
		})
		if err != nil {
			return e.wrapError(err)
		}
		requests[entryIndex] = request
		if request.hasData && e.blob.Size > maxGroupedFileSize {
			largeRequests = append(largeRequests, request)
		}
	}
	s.syncPartialFiles(largeRequests)
	s.enqueueCommits(requests...)
	var firstErr error
	for _, request := range requests {
		<-request.done
		err := request.entry.wrapError(request.err)
		if errors.Is(request.err, errReplaced) {
			err = s.commitEntries([]*entry{request.entry})
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// enqueueCommits queues requests for referenced entries. There is no timer: a
// group consists of the requests that arrived during the previous group's syncs.
func (s *Store) enqueueCommits(requests ...*commitRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range requests {
		if s.isClosed {
			request.err = ErrClosed
			close(request.done)
			continue
		}
		request.entry.referenceCount++
		s.commitQueue = append(s.commitQueue, request)
		if !s.isCommitting {
			s.isCommitting = true
			s.waitGroup.Go(s.drainCommitQueue)
		}
	}
}

func (s *Store) drainCommitQueue() {
	for {
		s.mutex.Lock()
		requests := s.commitQueue
		s.commitQueue, s.isCommitting = nil, len(requests) > 0
		s.mutex.Unlock()
		if len(requests) == 0 {
			return
		}
		for group := range slices.Chunk(requests, maxCommitGroupLength) {
			s.commitGroup(group)
			for _, request := range group {
				s.releaseEntry(request.entry, false)
				close(request.done)
			}
		}
	}
}

// commitGroup syncs the data files while it writes their records, then renames
// the files into the blob directory and syncs it. A crash before the last step
// leaves partial files, and records without a file, which count as incomplete.
func (s *Store) commitGroup(group []*commitRequest) {
	records := make([]record, len(group))
	var dataRequests []*commitRequest
	for requestIndex, request := range group {
		records[requestIndex] = request.entry.buildRecord()
		if request.hasData && !request.entry.isComplete.Load() {
			dataRequests = append(dataRequests, request)
		}
	}
	recordResult := make(chan error)
	go func() { recordResult <- s.updateRecords(records, writeRecord) }()
	s.syncPartialFiles(dataRequests)
	recordErr := <-recordResult
	for _, request := range group {
		request.err = cmp.Or(request.err, recordErr)
		if recordErr == nil {
			request.entry.hasRecord.Store(true)
			request.entry.releaseReservation()
		}
	}
	if recordErr != nil {
		s.options.Logger.Warn("cannot write blob records", "path", s.database.path, "error", recordErr)
		return
	}
	s.completeFiles(dataRequests)
	for requestIndex, request := range group {
		// Acquire does not record a key that it binds during a commit.
		if request.entry.isComplete.Load() &&
			!slices.Equal(records[requestIndex].keys, request.entry.buildRecord().keys) {
			s.enqueueCommits(newRecordRequest(request.entry))
		}
	}
}

// syncPartialFiles runs syncAndVerify once for each of requests.
func (s *Store) syncPartialFiles(requests []*commitRequest) {
	var workers errgroup.Group
	workers.SetLimit(durable.MaxConcurrentSyncs)
	for _, request := range requests {
		if !request.isSynced {
			workers.Go(func() error {
				request.syncAndVerify()
				return nil
			})
		}
	}
	_ = workers.Wait() // Errors are in the requests.
}

func (r *commitRequest) discardOnError(err error) {
	r.err = err
	if err != nil && !errors.Is(err, errReplaced) {
		r.err = errors.Join(err, r.entry.checkWithdrawn(), r.entry.discardData(r.epoch, err))
	}
}

// changeFile runs change with exclusive access to the verified file, unless the request has failed.
func (r *commitRequest) changeFile(change func(*entry) error) {
	if r.err != nil {
		return
	}
	err := errReplaced
	r.entry.pathMutex.Lock()
	if r.entry.epoch == r.epoch {
		err = change(r.entry)
	}
	r.entry.pathMutex.Unlock()
	r.discardOnError(err)
}

// completeFiles durably moves synced and recorded files into the blob directory.
func (s *Store) completeFiles(requests []*commitRequest) {
	if len(requests) == 0 {
		return
	}
	for _, request := range requests {
		request.changeFile((*entry).renameToBlobDirectory)
	}
	syncErr := s.disk.syncBlobDirectory()
	for _, request := range requests {
		request.changeFile(func(e *entry) error {
			e.changeState(func() { e.isComplete.Store(syncErr == nil) })
			return syncErr
		})
	}
}

func (e *entry) renameToBlobDirectory() error {
	if e.isRenamed {
		return nil
	}
	disk := e.store.disk
	partialPath, blobPath := e.formatPath(), disk.formatBlobPath(e.blob.SHA256)
	if err := disk.renameFile(partialPath, blobPath); err != nil {
		return err
	}
	e.isRenamed = true
	e.store.unmarkUndeleted(e.blob.SHA256) // The rename has replaced the corrupt file.
	// The list is a cache, and Open removes one that stays behind.
	if e.blob.Size > maxRehashSize {
		_ = disk.renameFile(partialPath+pieceHashesSuffix, blobPath+pieceHashesSuffix)
	} else if e.blob.NeedsPieceHashes() {
		_ = disk.removeFile(partialPath + pieceHashesSuffix)
	}
	return nil
}
