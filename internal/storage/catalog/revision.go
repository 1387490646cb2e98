package catalog

import (
	"encoding/json"
	"fmt"
	"slices"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/boltfile"
)

const schemaVersion = 1

// revision is one immutable state of the catalog. Rows are versioned, so the
// rows of a staged revision are on disk but invisible to the committed one.
type revision struct {
	revisionRecord
	database database
	// head has generation 0 in an empty catalog.
	head index.Head
}

// revisionRecord is the stored form of a revision. Writing it is the commit.
type revisionRecord struct {
	SchemaVersion int `json:"schema_version"`
	// Number increases with each commit. A row that a later revision retired is live.
	Number uint64 `json:"number"`
	// LastRowID is the highest visible row ID.
	LastRowID uint64 `json:"last_row_id"`
	// LoadedSections names the sections of the head whose entries are stored.
	LoadedSections []string `json:"loaded_sections"`
	// SnapshotSections names the loaded sections whose retired list is not yet applied.
	SnapshotSections []string     `json:"snapshot_sections"`
	EncodedHead      []byte       `json:"head"`
	HistoryStart     HistoryStart `json:"history_start"`
	// ReleasedGenerations is in ascending order and ends with the head's generation.
	ReleasedGenerations []releasedGeneration `json:"released_generations"`
	// SupersededRetiredLists were not yet applied when [Catalog.Build] replaced their head.
	SupersededRetiredLists []retiredList `json:"superseded_retired_lists,omitempty"`
	EpochStart             epochStart    `json:"epoch_start,omitzero"`
	// Expiry is the last one that the catalog has applied.
	Expiry index.Expiry `json:"expiry,omitzero"`
}

// HistoryStart describes the first generation that a catalog showed. The catalog does not know
// all entries of earlier ones. It is zero in a catalog that an earlier release created.
type HistoryStart struct {
	Generation      uint64 `json:"generation"`
	NextPieceNumber uint64 `json:"next_piece_number"`
	// IsFirstHead is set if that generation has no parent.
	IsFirstHead bool `json:"is_first_head,omitempty"`
}

// HistoryStart returns the generation at which the catalog was created or rebuilt.
func (r Reader) HistoryStart() HistoryStart { return r.loadRevision().HistoryStart }

// findLoadedSection returns the section called name if its entries are stored.
func (r *revision) findLoadedSection(name string) (index.Section, bool) {
	if !slices.Contains(r.LoadedSections, name) {
		return index.Section{}, false
	}
	return r.head.FindSection(name)
}

// resolveRow returns stored, whose ID is at most LastRowID, as this revision sees it.
func (r *revision) resolveRow(stored row) Record {
	if stored.retiredRevision == 0 || stored.retiredRevision > r.Number {
		return Record{Entry: stored.entry, rowID: stored.id}
	}
	// The retired list of a section that has not changed still has the entries whose retention has ended.
	isExpired := stored.retiredGeneration <= r.Expiry.LastExpiredGeneration
	return Record{
		Entry: stored.entry, Retired: true, RetiredGeneration: stored.retiredGeneration,
		Revoked: isExpired || r.EpochStart.revokesRow(stored), rowID: stored.id,
	}
}

func (tx transaction) saveRevision(saved *revision) error {
	record := saved.revisionRecord
	record.SchemaVersion = schemaVersion
	if saved.head.Generation > 0 {
		record.EncodedHead = index.EncodeHead(saved.head)
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return boltfile.Put(tx.openBucket(metaBucket), []byte(revisionKey), encoded)
}

// loadRevision reads the committed revision into r.
func (r *revision) loadRevision(tx transaction) (err error) {
	if err := json.Unmarshal(boltfile.Get(tx.openBucket(metaBucket), []byte(revisionKey)),
		&r.revisionRecord); err != nil {
		return fmt.Errorf("decode revision: %w", err)
	}
	if r.SchemaVersion != schemaVersion {
		return fmt.Errorf("schema version %d is not supported, expected %d", r.SchemaVersion, schemaVersion)
	}
	if len(r.EncodedHead) > 0 {
		r.head, err = index.DecodeHead(r.EncodedHead)
	}
	return err
}

func (r *revision) newReader() Reader { return Reader{loadRevision: func() *revision { return r }} }
