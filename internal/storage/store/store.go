// Package store keeps blobs on disk, one plain file for each SHA-256 hash.
//
// A blob is complete if the database has its record and the blob directory has
// a file of the recorded size. A file enters that directory only after it is
// verified and synced. Every read verifies the data again. The database is
// rebuilt from the files if it is lost. docs/internals/storage.md gives the write order.
//
// All methods are safe for concurrent use.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

var (
	// ErrNoSpace reports that a blob does not fit the limits or the disk, even after eviction.
	ErrNoSpace = errors.New("no space in the store")
	// ErrWithdrawn reports content that was passed to [Store.Withdraw].
	ErrWithdrawn = errors.New("content is withdrawn")
	// ErrCorrupt reports stored data that failed verification. All pieces of the blob were deleted.
	ErrCorrupt = errors.New("stored data is corrupt")
	// ErrMissing reports a blob, piece or piece hash list that is not stored.
	ErrMissing = errors.New("data is not stored")
	// ErrAcquired reports a blob that cannot be removed because it is acquired.
	ErrAcquired = errors.New("blob is in use")
	// ErrClosed reports a call after [Store.Close] or [File.Release].
	ErrClosed = errors.New("store or file is closed")
)

// Options configures a store. The zero value sets no limit and evicts no complete blob.
type Options struct {
	// MaxSize limits the bytes of complete, partial and reserved blobs. Zero means no limit.
	// Its last eighth is left to [Store.AcquireMetadata]. Only [Store.AcquireRequired] exceeds it.
	MaxSize int64
	// MinFreeSpace is the number of bytes that new blobs leave free on the file system.
	MinFreeSpace int64
	// IsProtected reports whether a complete blob must be kept. Nil protects all.
	// Acquire, Import, Trim and Collect call it, so it must not call them or wait
	// for a lock that their caller holds.
	IsProtected func(index.Hash) bool
	// OnRemove is called, with no lock held, once for each key of a complete blob
	// that was evicted, removed, withdrawn or found corrupt.
	OnRemove func(index.Blob)
	// OnRemoveRelayed, if not nil, replaces OnRemove for the removal of an intact relayed blob.
	OnRemoveRelayed func(index.Blob)
	// RemoveLinks, if not nil, deletes the hard links that would keep the space of a blob that is
	// about to be removed. It must not acquire or remove a blob.
	RemoveLinks func(index.Hash)
	// OnRestore, if not nil, receives a blob that OnRemove reported after a read error, and that is readable again.
	OnRestore func(index.Blob)
	// OnRebuild, if not nil, is called after the database was rebuilt. Its records then lack their keys.
	OnRebuild func()
	// HasKeyConflict, if not nil, reports whether the key of a blob belongs to other content, as it can after
	// a fork. Such a key is not associated with the blob. The rules of IsProtected apply.
	HasKeyConflict func(index.Blob) bool
	// DefersCreation lets Open succeed if the directories or a new database do not fit on the disk.
	// Without a database the store has no blob, and each use tries to create it.
	DefersCreation bool
	// Logger defaults to [slog.Default].
	Logger *slog.Logger

	// InterceptOperation wraps every disk mutation, for fault injection.
	InterceptOperation Interceptor
}

func (o *Options) setDefaults() {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	if o.IsProtected == nil {
		o.IsProtected = protectEverything
	}
	if o.OnRemove == nil {
		o.OnRemove = func(index.Blob) {}
	}
	if o.RemoveLinks == nil {
		o.RemoveLinks = func(index.Hash) {}
	}
	if o.OnRestore == nil {
		o.OnRestore = func(index.Blob) {}
	}
	if o.OnRebuild == nil {
		o.OnRebuild = func() {}
	}
	if o.HasKeyConflict == nil {
		o.HasKeyConflict = func(index.Blob) bool { return false }
	}
}

// Store is a content-addressed blob store in one directory.
type Store struct {
	// Immutable after Open.
	options   Options
	disk      *disk
	database  *database
	lifetime  context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup

	// reservedBytes counts acquired blobs without a record, and idle partial files.
	reservedBytes atomic.Int64
	// unwrittenBytes counts the reserved bytes that the file system still reports as free.
	unwrittenBytes atomic.Int64
	writeBehind    writeBehind
	eviction       evictionState
	refusals       refusalState
	rebuildMutex   sync.Mutex
	// rebuildCount is the number of unfinished rebuilds. rebuildChanges is notified when one ends.
	rebuildCount   atomic.Int64
	rebuildChanges notify.Broadcast
	// quarantineMutex serializes the reads of quarantined files, which may be on a failing disk.
	quarantineMutex sync.Mutex
	// withdrawalFailureCount is positive while retryWithdrawals runs.
	withdrawalFailureCount atomic.Int64
	// corruptionObservers has a *func(index.Blob) key for each running Verify, which notifyCorruption calls.
	corruptionObservers sync.Map
	// undeletedHashes is the set of contents whose complete file had the wrong hash and could not be deleted.
	undeletedHashes sync.Map

	// mutex guards the fields below. It is never held during I/O.
	mutex        sync.Mutex
	entries      map[index.Hash]*entry
	entriesByKey map[index.BlobKey]*entry
	hashLocks    map[index.Hash]chan struct{} // hashes being loaded, unloaded or removed
	idlePartials map[index.Hash]idlePartial
	withdrawn    map[index.Hash]bool
	relayed      map[index.Hash]bool // see [Store.AcquireForRelay]
	relayMarkers map[index.Hash]bool // see [Store.PersistRelayed]
	commitQueue  []*commitRequest
	isCommitting bool
	isClosed     bool
	// suspendingBytes is the total size of the incomplete blobs that are between entries and idlePartials.
	suspendingBytes int64

	// relayMarkerMutex orders the changes of marker files. It is locked before mutex.
	relayMarkerMutex sync.Mutex
}

// Open opens or creates the store in directory. It reads the database once, and no complete blob.
func Open(directory string, options Options) (*Store, error) {
	if options.MaxSize < 0 || options.MinFreeSpace < 0 {
		return nil, fmt.Errorf("open store %s: MaxSize %d and MinFreeSpace %d must not be negative",
			directory, options.MaxSize, options.MinFreeSpace)
	}
	options.setDefaults()
	s := &Store{
		options:      options,
		disk:         newDisk(directory, options.InterceptOperation),
		entries:      map[index.Hash]*entry{},
		entriesByKey: map[index.BlobKey]*entry{},
		hashLocks:    map[index.Hash]chan struct{}{},
		idlePartials: map[index.Hash]idlePartial{},
		withdrawn:    map[index.Hash]bool{},
		relayed:      map[index.Hash]bool{},
		relayMarkers: map[index.Hash]bool{},
	}
	s.options.IsProtected = func(contentHash index.Hash) bool {
		return !s.isRelayed(contentHash) && options.IsProtected(contentHash)
	}
	s.database = &database{path: filepath.Join(directory, databaseName), onReset: s.startRebuild}
	err := s.disk.createDirectories()
	lacksDirectory := options.DefersCreation && matchesAny(err, unix.ENOSPC, unix.EDQUOT)
	if err != nil && !lacksDirectory {
		return nil, fmt.Errorf("open store: %w", err)
	}
	needsRebuild, err := s.database.openFile(options)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	// A killed process may have renamed files without syncing the directory.
	errs := []error{s.disk.syncBlobDirectory(), s.loadIdlePartials(), s.takeRelayedList(), s.loadRelayMarkers()}
	errs = slices.DeleteFunc(errs, func(err error) bool { return lacksDirectory && errors.Is(err, fs.ErrNotExist) })
	if err := errors.Join(errs...); err != nil {
		return nil, errors.Join(fmt.Errorf("open store: %w", err), s.Close())
	}
	if needsRebuild {
		s.startRebuild()
	}
	return s, nil
}

// Close finishes the queued commits and closes the database. Partial files stay for a later resume.
func (s *Store) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.mutex.Unlock()
	s.cancel()
	s.waitGroup.Wait()
	if !wasClosed {
		s.saveRelayedList()
	}
	return s.database.close()
}

// startTask runs task on a goroutine that Close waits for. After Close it does nothing.
func (s *Store) startTask(task func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.waitGroup.Go(task)
	}
}

// LookupComplete returns the complete blob that has key. It never waits for an fsync.
func (s *Store) LookupComplete(key index.BlobKey) (index.Blob, bool) {
	s.mutex.Lock()
	acquired := s.entriesByKey[key]
	s.mutex.Unlock()
	if acquired != nil {
		return replaceKey(acquired.blob, key), acquired.isComplete.Load()
	}
	blob, isFound := s.database.lookupKey(key)
	return replaceKey(blob, key), isFound && s.hasUsableFile(blob)
}

// hasUsableFile reports whether blob has a file of its size that is not known to be corrupt.
func (s *Store) hasUsableFile(blob index.Blob) bool {
	// The set is read first, because retryCorruptDeletion removes a hash from it after the file.
	_, isUndeleted := s.undeletedHashes.Load(blob.SHA256)
	return !isUndeleted && s.disk.hasCompleteFile(blob)
}

// IsComplete reports whether the content that has contentHash is complete, durable and not relayed.
func (s *Store) IsComplete(contentHash index.Hash) bool {
	_, isComplete := s.LookupHash(contentHash)
	return isComplete
}

// LookupHash returns the complete blob that has contentHash, with its newest
// recorded key, or with key zero if it has none. It does not find a relayed blob.
func (s *Store) LookupHash(contentHash index.Hash) (index.Blob, bool) {
	// A concurrent eviction removes the mark, and a concurrent relay adds it.
	wasRelayed := s.isRelayed(contentHash)
	blob, isComplete := s.lookupStored(contentHash)
	return blob, isComplete && !wasRelayed && !s.isRelayed(contentHash)
}

func (s *Store) lookupStored(contentHash index.Hash) (index.Blob, bool) {
	stored, isFound := s.database.lookupHash(contentHash)
	isComplete := isFound && s.hasUsableFile(stored.blob)
	// The entry is read last: during a commit the file is visible before it is durable.
	s.mutex.Lock()
	acquired, isWithdrawn := s.entries[contentHash], s.withdrawn[contentHash]
	s.mutex.Unlock()
	if isWithdrawn { // Its deletion may be blocked, or may have failed.
		return index.Blob{}, false
	}
	if acquired != nil && !isFound {
		return acquired.blob, acquired.isComplete.Load() && s.disk.hasCompleteFile(acquired.blob)
	}
	blobs := stored.listBlobs()
	return blobs[len(blobs)-1], isComplete && (acquired == nil || acquired.isComplete.Load())
}

// LookupPieceHashes returns the verified piece hash list of the complete blob whose PieceRoot is pieceRoot.
func (s *Store) LookupPieceHashes(pieceRoot index.Hash) ([]byte, bool) {
	stored, isFound := s.database.lookupPieceRoot(pieceRoot)
	if !isFound {
		return nil, false
	}
	file, isFound := s.AcquireHash(stored.blob.SHA256)
	if !isFound {
		return nil, false
	}
	defer file.Release()
	pieceHashes := file.PieceHashes()
	return pieceHashes, pieceHashes != nil
}

// Blobs iterates over the complete blobs in hash order, once for each key. The
// loop body may call the store. Blobs added or removed meanwhile may be omitted.
func (s *Store) Blobs() iter.Seq[index.Blob] { return s.BlobsExcept(protectNothing) }

// BlobsExcept is like [Store.Blobs], but omits the contents that satisfy isOmitted, and does not check their files.
func (s *Store) BlobsExcept(isOmitted func(index.Hash) bool) iter.Seq[index.Blob] {
	return func(yield func(index.Blob) bool) {
		for stored := range s.database.iterateRecords() {
			if isOmitted(stored.blob.SHA256) {
				continue
			}
			if _, isComplete := s.lookupStored(stored.blob.SHA256); !isComplete {
				continue
			}
			for _, blob := range stored.listBlobs() {
				if !yield(blob) {
					return
				}
			}
		}
	}
}

// UsedBytes returns the size that counts against Options.MaxSize.
func (s *Store) UsedBytes() int64 { return s.database.recordedBytes.Load() + s.reservedBytes.Load() }

// notifyRemoved calls Options.OnRemove for each key of records.
func (s *Store) notifyRemoved(records ...record) {
	for _, removed := range records {
		for _, blob := range removed.listBlobs() {
			if removed.wasRelayed && s.options.OnRemoveRelayed != nil {
				s.options.OnRemoveRelayed(blob)
			} else {
				s.options.OnRemove(blob)
			}
		}
	}
}

func replaceKey(blob index.Blob, key index.BlobKey) index.Blob {
	blob.Key = key
	return blob
}
