package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pkgswarm/internal/format/index"
)

// maxLocationPathCount is the limit on the archive paths in one location.
const maxLocationPathCount = 4

// Record is an entry together with its status in one generation.
type Record struct {
	index.Entry
	// Retired is set if the entry is no longer part of the generation.
	Retired bool
	// RetiredGeneration is the first generation that this catalog showed without the entry.
	RetiredGeneration uint64
	// Revoked is set if the entry was retired before or by the start of the current epoch, so that a stolen key may
	// have signed it, or by an expiry of [Catalog.ReadExpiry].
	// It keeps its content referenced, but no query by path returns it.
	Revoked bool
	rowID   uint64
}

// isLiveIn reports whether generation lies between the content's first publish and the entry's retirement.
func (r Record) isLiveIn(generation uint64) bool {
	return generation > 0 && r.Generation <= generation && (!r.Retired || generation < r.RetiredGeneration)
}

// Reader queries a generation. Each call sees one consistent state.
type Reader struct {
	loadRevision func() *revision
	// pinned is the transaction of the enclosing View, if any.
	pinned *transaction
}

// Head returns the generation's head, which the caller must not modify. For an
// empty catalog it returns the zero head and false.
func (r Reader) Head() (index.Head, bool) {
	head := r.loadRevision().head
	return head, head.Generation > 0
}

// Generation returns the generation's number, or zero for an empty catalog.
func (r Reader) Generation() uint64 { return r.loadRevision().head.Generation }

// LoadedSections returns the names of the head's sections whose entries are stored.
func (r Reader) LoadedSections() []string { return slices.Clone(r.loadRevision().LoadedSections) }

// View calls use with a reader that stays on one generation, whatever is committed
// meanwhile. That reader is valid on the calling goroutine until use returns. An
// open view prevents the reuse of free pages, so use should not wait for the network.
func (r Reader) View(use func(Reader) error) (err error) {
	if r.pinned != nil {
		return use(r)
	}
	viewed, tx, err := r.beginTransaction()
	if err != nil {
		return err
	}
	defer func() {
		if rollbackErr := tx.Rollback(); rollbackErr != nil {
			err = errors.Join(err, rollbackErr)
		}
	}()
	return use(Reader{loadRevision: func() *revision { return viewed }, pinned: &tx})
}

// beginTransaction returns a read transaction that holds every row of the returned revision.
func (r Reader) beginTransaction() (*revision, transaction, error) {
	for {
		viewed := r.loadRevision()
		begun, err := viewed.database.Begin(false)
		tx := transaction{begun}
		if err != nil || viewed == r.loadRevision() {
			return viewed, tx, err
		}
		// A commit intervened, so rows of viewed may have been pruned before tx began.
		if err := tx.Rollback(); err != nil {
			return nil, tx, fmt.Errorf("end read transaction: %w", err)
		}
	}
}

func (r Reader) read(operation func(*revision, transaction) error) error {
	return r.View(func(view Reader) error {
		viewed := view.loadRevision()
		return viewed.database.RunGuarded(func() error { return operation(viewed, *view.pinned) })
	})
}

// visitRecords applies transaction.visitRows to the reader's generation.
func (r Reader) visitRecords(bucketName string, prefix []byte, visit func(Record) bool) error {
	return r.read(func(viewed *revision, tx transaction) error {
		return tx.visitRows(bucketName, prefix, viewed.LastRowID, func(stored row) bool {
			return visit(viewed.resolveRow(stored))
		})
	})
}

// findRecord returns a live record that satisfies isMatch, or else the one retired last.
func (r Reader) findRecord(bucketName string, prefix []byte, isMatch func(Record) bool) (Record, bool, error) {
	var best Record
	var isFound bool
	err := r.visitRecords(bucketName, prefix, func(record Record) bool {
		if isMatch(record) && (!record.Retired || record.RetiredGeneration > best.RetiredGeneration) {
			best, isFound = record, true
		}
		return !isFound || best.Retired
	})
	return best, isFound && err == nil, err
}

// Lookup returns the live entry at path, or else the one retired last.
func (r Reader) Lookup(path string) (Record, bool, error) {
	return r.findRecord(pathBucket, formatPathPrefix(path), func(record Record) bool {
		return record.Path == path && !record.Revoked
	})
}

// LookupKey returns a live entry whose first piece number is key, or else the one retired last.
func (r Reader) LookupKey(key index.BlobKey) (Record, bool, error) {
	return r.findRecord(blobBucket, formatInteger(uint64(key)), func(record Record) bool { return record.Key == key })
}

// LookupHash returns a live entry whose content has contentHash, or else the one retired last.
func (r Reader) LookupHash(contentHash index.Hash) (Record, bool, error) {
	return r.findRecord(blobBucket, formatHashPrefix(contentHash), func(record Record) bool {
		return record.SHA256 == contentHash
	})
}

func formatHashPrefix(contentHash index.Hash) []byte {
	return formatInteger(uint64(index.DeriveUnnumberedKey(contentHash)))
}

// IsLive reports whether contentHash belongs to a live entry, to one of its
// patches, or to an object that the head names. It returns true if the catalog
// cannot be read, so that an error never causes an eviction.
func (r Reader) IsLive(contentHash index.Hash) bool {
	return r.hasReference(contentHash, func(record Record) bool { return !record.Retired })
}

// IsLiveIn is like IsLive for the entries of an earlier generation that are not yet pruned.
func (r Reader) IsLiveIn(contentHash index.Hash, generation uint64) bool {
	return r.hasReference(contentHash, func(record Record) bool { return record.isLiveIn(generation) })
}

// IsReferenced is like IsLive but includes every retired entry that is not yet pruned.
func (r Reader) IsReferenced(contentHash index.Hash) bool {
	return r.hasReference(contentHash, func(Record) bool { return true })
}

func (r Reader) hasReference(contentHash index.Hash, isIncluded func(Record) bool) bool {
	if slices.ContainsFunc(r.loadRevision().head.Sections, func(section index.Section) bool {
		return slices.Contains([]index.Hash{
			section.Snapshot.SHA256, section.Delta.SHA256, section.History.SHA256, section.Retired.SHA256,
		}, contentHash)
	}) {
		return true
	}
	_, isFound, err := r.findRecord(blobBucket, formatHashPrefix(contentHash), func(record Record) bool {
		return isIncluded(record) && slices.ContainsFunc(listBlobs(record.Entry), func(blob index.Blob) bool {
			return blob.SHA256 == contentHash
		})
	})
	return err != nil || isFound
}

// LocateKey returns the location of the file (live or retired), patch, or object of the head that has key.
// For a file, the paths are its live ones, then its retired ones, and last the object path.
func (r Reader) LocateKey(key index.BlobKey) (index.Location, bool, error) {
	var live, retired index.Location
	err := r.visitRecords(blobBucket, formatInteger(uint64(key)), func(record Record) bool {
		for _, patch := range record.Patches {
			if patch.Key == key {
				// Later entries repeat a patch, so the generation that published it is unknown.
				live.Blob = patch.Blob
				if patch.Target == record.SHA256 {
					live.Generation = record.Generation
				}
				return false
			}
		}
		if record.Key == key && record.Retired {
			addLocationPath(&retired, record)
		} else if record.Key == key {
			addLocationPath(&live, record)
		}
		return len(live.Paths) < maxLocationPathCount
	})
	if err != nil {
		return index.Location{}, false, err
	}
	location := live
	if live.Key == 0 {
		location = retired
	} else if retired.Blob == live.Blob {
		isListed := func(path string) bool { return slices.Contains(live.Paths, path) }
		paths := slices.Concat(live.Paths, slices.DeleteFunc(retired.Paths, isListed))
		location.Paths = paths[:min(len(paths), maxLocationPathCount)]
	}
	if location.Key != 0 {
		location.MayHaveLaterPath = len(live.Paths)+len(retired.Paths) > 1
		location.Paths = append(location.Paths, index.FormatObjectPath(location.SHA256))
		return location, true, nil
	}
	for _, object := range r.loadRevision().head.Objects() {
		if object.Key == key {
			return object, true, nil
		}
	}
	return index.Location{}, false, nil
}

// addLocationPath adds the path of record unless location is full or describes other content. A path that ends with
// the hash comes first.
func addLocationPath(location *index.Location, record Record) {
	if location.Key == 0 {
		*location = index.Location{Blob: record.Blob, Generation: record.Generation, IsRetired: record.Retired}
	}
	if location.Blob != record.Blob || len(location.Paths) == maxLocationPathCount ||
		slices.Contains(location.Paths, record.Path) {
		return
	}
	position := len(location.Paths)
	if strings.HasSuffix(record.Path, record.SHA256.String()) {
		position = 0
	}
	location.Paths = slices.Insert(location.Paths, position, record.Path)
}
