// Package importer copies the new content of a publish into the origin's store, and encodes the patches of its apt
// indexes.
package importer

import (
	"errors"
	"io"
	"log/slog"
	"sync"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// Catalog finds published entries.
type Catalog interface {
	Lookup(filePath string) (catalog.Record, bool, error)
	LookupHash(contentHash index.Hash) (catalog.Record, bool, error)
}

// Config configures an [Importer].
type Config struct {
	Store   *store.Store
	Catalog Catalog
	// TemporaryDirectory holds the patches that are being encoded.
	TemporaryDirectory string
	// IsDryRun is set to hash content without storing it.
	IsDryRun bool
	// TrustsStore is set if a replica can repair a damaged copy. Lookup then reads no stored file, and checks
	// that one exists only after a Release.
	TrustsStore bool
	// OnNewContent is called concurrently for each import that the store lacked.
	OnNewContent func(index.Hash)
	// OnEarlyCommit, unless nil, makes the importer commit new content while it imports more, and receives its hashes.
	OnEarlyCommit func(...index.Hash)
	Logger        *slog.Logger
}

// Importer holds the imports of one publish until [Importer.Release]. Withdrawn content is hashed but not stored.
// Lookup, Import and Open may run concurrently with each other, but not with another method.
type Importer struct {
	config    Config
	withdrawn map[index.Hash]bool
	batch     *store.Batch
	// uncommittedHashes is the set of contents that were imported since the last CommitImports.
	uncommittedHashes sync.Map
	// loadSnapshot describes the store at the first lookup. It is nil after a Release.
	loadSnapshot func() *store.Snapshot
	// verifications maps a hash to the function that returns the result of its one verification.
	verifications sync.Map
	early         earlyCommits
}

// New returns an importer that omits the withdrawn hashes.
func New(config Config, withdrawn []index.Hash) *Importer {
	created := &Importer{config: config, batch: config.Store.NewBatch()}
	created.batch.ExpectsReads = config.OnEarlyCommit != nil // The copies to the replicas read every import.
	created.loadSnapshot = sync.OnceValue(config.Store.TakeSnapshot)
	created.SetWithdrawn(withdrawn)
	return created
}

// SetWithdrawn replaces the hashes that i omits.
func (i *Importer) SetWithdrawn(withdrawn []index.Hash) {
	i.withdrawn = make(map[index.Hash]bool, len(withdrawn))
	for _, contentHash := range withdrawn {
		i.withdrawn[contentHash] = true
	}
}

// IsWithdrawn reports whether i omits the content that has contentHash.
func (i *Importer) IsWithdrawn(contentHash index.Hash) bool { return i.withdrawn[contentHash] }

// Lookup describes the content that has contentHash, unless it needs an import.
func (i *Importer) Lookup(contentHash index.Hash) (index.Blob, bool) {
	if i.withdrawn[contentHash] {
		return index.Blob{SHA256: contentHash}, true
	}
	if i.config.TrustsStore && i.loadSnapshot != nil {
		// Content that the snapshot lacks may be an import that no replica has yet.
		if blob, found := i.loadSnapshot().LookupHash(contentHash); found {
			return blob, true
		}
	}
	blob, found := i.config.Store.LookupHash(contentHash)
	blob.Key = 0
	// The hash cache describes the archive's file, and says nothing about the stored copy.
	return blob, found && (i.config.IsDryRun || i.isTrusted(contentHash) || i.isIntact(contentHash))
}

// isTrusted reports whether the content is published, so that a complete replica has it.
func (i *Importer) isTrusted(contentHash index.Hash) bool {
	if !i.config.TrustsStore {
		return false
	}
	_, isPublished, _ := i.config.Catalog.LookupHash(contentHash)
	return isPublished
}

// isIntact reads the stored copy from the disk, once for all its paths. The store deletes a corrupt one.
func (i *Importer) isIntact(contentHash index.Hash) bool {
	verify, _ := i.verifications.LoadOrStore(contentHash,
		sync.OnceValue(func() error { return i.config.Store.VerifyContent(contentHash) }))
	return verify.(func() error)() == nil && i.config.Store.IsComplete(contentHash)
}

// Import reads size bytes of content and describes them.
func (i *Importer) Import(content io.Reader, size int64) (index.Blob, error) {
	if i.config.IsDryRun {
		blob, _, err := index.HashBlob(content, size)
		return blob, err
	}
	blob, err := i.batch.Import(content, size)
	if errors.Is(err, store.ErrWithdrawn) && i.withdrawn[blob.SHA256] {
		return blob, nil
	}
	if err == nil {
		i.uncommittedHashes.Store(blob.SHA256, nil)
		if !i.config.Store.IsComplete(blob.SHA256) {
			i.config.OnNewContent(blob.SHA256)
			i.queueEarlyCommit(blob)
		}
	}
	return blob, err
}

// ImportIndexObject imports an object of the swarm's index, which [Importer.CommitKeys] makes durable.
func (i *Importer) ImportIndexObject(content io.Reader, size int64) error {
	blob, err := i.batch.Import(content, size)
	if err == nil && !i.config.Store.IsComplete(blob.SHA256) {
		i.config.OnNewContent(blob.SHA256)
	}
	return err
}

// Open returns the content that has contentHash, if it is stored.
func (i *Importer) Open(contentHash index.Hash) (io.ReadCloser, bool) {
	content, err := i.config.Store.OpenContent(contentHash)
	return content, err == nil
}

// CommitImports makes the imported content durable, with the keys that the catalog already has for it.
// It returns the hashes of the imports since the last call.
func (i *Importer) CommitImports() (hashes []index.Hash, _ error) {
	var keyedBlobs []index.Blob
	for contentHash := range i.uncommittedHashes.Range {
		hashes = append(hashes, contentHash.(index.Hash))
		record, found, err := i.config.Catalog.LookupHash(contentHash.(index.Hash))
		if err != nil {
			return nil, err
		}
		if found {
			keyedBlobs = append(keyedBlobs, record.Blob)
		}
	}
	i.uncommittedHashes.Clear()
	return hashes, i.CommitKeys(keyedBlobs)
}

// CommitKeys makes the imported content and the keys of keyedBlobs durable.
func (i *Importer) CommitKeys(keyedBlobs []index.Blob) error {
	if err := i.finishEarlyCommits(); err != nil {
		return err
	}
	return i.batch.Commit(keyedBlobs...)
}

// Release lets a collection delete the unpublished imports. i can import again afterward.
func (i *Importer) Release() {
	_ = i.finishEarlyCommits() // The imports are abandoned.
	i.batch.Release()
	i.loadSnapshot = nil
	i.uncommittedHashes.Clear()
}
