package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/index"
)

// BuildRequest describes the next generation as changes to the current one.
type BuildRequest struct {
	Generation      uint64
	NextPieceNumber uint64
	Time            time.Time
	// LostParent, if not nil, is a head above the current one whose index is unavailable. The new head is its child,
	// and the changes still apply to the current generation.
	LostParent *index.Head
	// Entries are added or replace the live entry at their path. Order is irrelevant.
	// An entry that equals the live one is ignored.
	Entries []index.Entry
	// RemovedPaths are retired. A path that is not live is ignored.
	RemovedPaths []string
	// TrustsPreviousEpoch makes the first generation of an epoch keep every retired entry. Otherwise it keeps only
	// those of the generations that this catalog built, and those that satisfy IsPublished.
	TrustsPreviousEpoch bool
	// IsPublished, if not nil, tells whether the publisher has another record of publishing an entry.
	IsPublished func(index.Entry) bool
	// IsStored, if not nil, tells whether an object of the current head is available. A section that lacks one is
	// written again.
	IsStored func(index.Hash) bool
	// Fetch opens the current head's histories. If one is unavailable, a new one is started.
	Fetch FetchFunc
	// Put stores a new index object. content is valid only during the call.
	Put func(object index.Blob, pieceHashes []byte, content *io.SectionReader) error
}

// Build stages the next generation and passes its index objects
// to request.Put. The result's Head is ready to be signed. The catalog must have
// every section loaded.
func (c *Catalog) Build(ctx context.Context, request BuildRequest) (*Incoming, error) {
	return c.stageIncoming(ctx, func() (*revision, error) {
		builder := &builder{BuildRequest: request, base: c.current.Load(), temporaryPath: c.path + ".object"}
		builder.expiry = c.readExpiry()
		return builder.stageGeneration(ctx)
	})
}

// changeReference is an [index.Change] without a copy of its entry, because a first generation changes every file.
type changeReference struct {
	*index.Entry
	Removed bool
}

type builder struct {
	BuildRequest
	base          *revision
	temporaryPath string
	expiry        index.Expiry
}

// skipsExpiry reports whether a withdrawal has expired in generations that base lacks. Any entry of base may be its
// file, so none stays as a retired one.
func (b *builder) skipsExpiry() bool {
	if !b.base.precedesExpiry(b.expiry) {
		return false
	}
	if b.expiry.LastExpiredGeneration == 0 { // Release 0.3.0 has signed only its time.
		return b.LostParent != nil && b.LostParent.Generation > b.base.head.Generation
	}
	return b.base.head.Generation < b.expiry.LastExpiredGeneration
}

func (b *builder) stageGeneration(ctx context.Context) (*revision, error) {
	head, err := b.createHead()
	if err != nil {
		return nil, err
	}
	changesBySection, err := b.groupChanges()
	if err != nil {
		return nil, err
	}
	if err := b.addDroppedSections(changesBySection); err != nil {
		return nil, err
	}
	stager, err := newStager(ctx, b.base, head)
	if err != nil {
		return nil, err
	}
	next := stager.next
	if b.LostParent != nil {
		next.HistoryStart = HistoryStart{Generation: head.Generation, NextPieceNumber: head.NextPieceNumber}
	}
	stager.applyExpiry(b.expiry)
	if b.skipsExpiry() {
		stager.revokeRetired()
	}
	for _, name := range slices.Sorted(maps.Keys(changesBySection)) {
		if err := stager.addDelta(ctx, iterateChanges(changesBySection[name])); err != nil {
			return nil, err
		}
	}
	lastBuiltRowID, err := b.keepRetiredRecords(ctx, stager, changesBySection)
	if err != nil {
		return nil, err
	}
	// A build skips no generation, so only its head is new.
	clear(stager.learnedGenerations)
	if err := stager.finishRevision(ctx); err != nil {
		return nil, err
	}
	builtRows := rowIDRange{First: b.base.LastRowID + 1, Last: lastBuiltRowID}
	next.ReleasedGenerations[len(next.ReleasedGenerations)-1].BuiltRows = builtRows
	for _, name := range slices.Sorted(maps.Keys(changesBySection)) {
		section, err := b.buildSection(ctx, name, changesBySection[name], next.newReader())
		if err != nil {
			return nil, fmt.Errorf("build section %q of generation %d: %w", name, b.Generation, err)
		}
		if section.Snapshot.Size > 0 {
			next.head.Sections = append(next.head.Sections, section)
			next.LoadedSections = append(next.LoadedSections, name)
		}
	}
	// Decoding checks the head's limits and gives Time the precision that peers see.
	next.head, err = index.DecodeHead(index.EncodeHead(next.head))
	return next, err
}

// keepRetiredRecords carries the retired entries over to the next revision, and into a new epoch only the trusted
// ones. It returns the ID of the last staged row that this catalog has published.
func (b *builder) keepRetiredRecords(
	ctx context.Context, stager *stager, changesBySection map[string][]changeReference,
) (lastBuiltRowID uint64, err error) {
	if b.skipsExpiry() {
		err = stager.flushChanges(ctx, 0)
		return stager.next.LastRowID, err
	}
	startsEpoch := b.base.precedesEpochOf(stager.next.head)
	if !startsEpoch || b.TrustsPreviousEpoch {
		// The new retired lists omit the entries of those that are not yet applied.
		stager.next.SupersededRetiredLists = b.base.listUnappliedLists()
	}
	isOwn := func(record Record) bool {
		return b.base.isBuiltRecord(record) || b.IsPublished != nil && b.IsPublished(record.Entry)
	}
	if startsEpoch {
		err = stager.keepRecords(ctx, changesBySection, isOwn)
	} else {
		err = stager.flushChanges(ctx, 0)
	}
	lastBuiltRowID = stager.next.LastRowID
	if err == nil && startsEpoch && b.TrustsPreviousEpoch {
		isForeign := func(record Record) bool { return !isOwn(record) }
		err = stager.keepRecords(ctx, changesBySection, isForeign)
	}
	return lastBuiltRowID, err
}

// createHead returns the next head without its sections.
func (b *builder) createHead() (index.Head, error) {
	parent := *cmp.Or(b.LostParent, &b.base.head)
	head := index.Head{Generation: b.Generation, NextPieceNumber: b.NextPieceNumber, Time: b.Time}
	if parent.Generation > 0 {
		head.Parent = parent.Hash()
	}
	switch {
	case b.base.database.IsDamaged():
		return head, fmt.Errorf("catalog: %w", ErrCorrupt)
	case head.Generation <= parent.Generation:
		return head, fmt.Errorf("%w: generation %d is not above %d", ErrStaleHead, head.Generation, parent.Generation)
	case head.NextPieceNumber < parent.NextPieceNumber:
		return head, fmt.Errorf("next piece number %d is below the current %d",
			head.NextPieceNumber, parent.NextPieceNumber)
	case len(b.base.LoadedSections) < len(b.base.head.Sections):
		return head, fmt.Errorf("catalog has only sections %q of %d", b.base.LoadedSections, len(b.base.head.Sections))
	}
	return head, nil
}

// groupChanges returns the effective changes, sorted by path, of every current or new section.
func (b *builder) groupChanges() (map[string][]changeReference, error) {
	changesBySection := make(map[string][]changeReference)
	for _, name := range b.base.LoadedSections {
		changesBySection[name] = nil
	}
	requested, err := b.sortChanges()
	if err != nil {
		return nil, err
	}
	return changesBySection, b.base.newReader().View(func(view Reader) error {
		for _, change := range requested {
			stored, isFound, err := view.Lookup(change.Path)
			if err != nil {
				return err
			}
			isLive := isFound && !stored.Retired
			if isLive && (change.Removed || stored.Section != change.Section) {
				changesBySection[stored.Section] = append(changesBySection[stored.Section],
					changeReference{Entry: new(stored.Entry), Removed: true})
			}
			if !change.Removed && (!isLive || !stored.Equal(*change.Entry)) {
				changesBySection[change.Section] = append(changesBySection[change.Section], change)
			}
		}
		return nil
	})
}

// addDroppedSections adds the sections that have retired entries but are not in the head, as release 0.2 left them.
func (b *builder) addDroppedSections(changesBySection map[string][]changeReference) error {
	isDropped := func(name []byte) bool {
		_, isListed := changesBySection[string(name)]
		return !isListed
	}
	for record, err := range b.base.newReader().scanRecords("", isDropped) {
		if err != nil {
			return err
		}
		if len(changesBySection) < index.MaxSectionCount {
			changesBySection[record.Section] = nil
		}
	}
	return nil
}

// sortChanges validates the requested changes and returns them in path order.
func (b *builder) sortChanges() ([]changeReference, error) {
	changes := make([]changeReference, 0, len(b.Entries)+len(b.RemovedPaths))
	for entryIndex, entry := range b.Entries {
		if err := entry.Validate(); err != nil {
			return nil, err
		}
		changes = append(changes, changeReference{Entry: &b.Entries[entryIndex]})
	}
	for _, path := range b.RemovedPaths {
		changes = append(changes, changeReference{Entry: &index.Entry{Path: path}, Removed: true})
	}
	slices.SortFunc(changes, func(a, b changeReference) int { return strings.Compare(a.Path, b.Path) })
	for changeIndex := 1; changeIndex < len(changes); changeIndex++ {
		if path := changes[changeIndex].Path; path == changes[changeIndex-1].Path {
			return nil, fmt.Errorf("%s is changed twice in generation %d", path, b.Generation)
		}
	}
	return changes, nil
}

// buildSection writes the objects of one section. It returns the zero section if next has neither a live nor a
// retired entry in it.
func (b *builder) buildSection(
	ctx context.Context, name string, changes []changeReference, next Reader,
) (index.Section, error) {
	previous, hasPrevious := b.base.head.FindSection(name)
	// A new epoch continues no object of an earlier one, and the child of a lost head none of an earlier head.
	nextHead, _ := next.Head()
	hasPrevious = hasPrevious && !b.base.precedesEpochOf(nextHead) && b.LostParent == nil
	snapshot, retired := next.scanSection(name), next.scanRetired(name)
	if isEmpty(snapshot) && isEmpty(retired) {
		return index.Section{}, nil
	}
	if len(changes) == 0 && hasPrevious {
		if !b.hasLostObject(previous) {
			return previous, nil
		}
		// No tracker could commit a head that names the lost object.
		hasPrevious = false
	}
	section := index.Section{Name: name, Generation: b.Generation}
	var err error
	section.Snapshot, err = b.putObject(index.MaxBlobSize, func(output io.Writer) error {
		return index.WriteChanges(output, snapshot)
	})
	if err == nil && !isEmpty(retired) {
		section.Retired, err = b.putObject(index.MaxBlobSize, func(output io.Writer) error {
			return index.WriteChanges(output, retired)
		})
	}
	if err != nil || !hasPrevious {
		return section, err
	}
	delta, err := b.putObject(section.Snapshot.Size-1, func(output io.Writer) error {
		return index.WriteChanges(output, iterateChanges(changes))
	})
	if err != nil || delta.Size == 0 {
		return section, err
	}
	section.Delta = index.Delta{Base: previous.Snapshot.Key, BaseGeneration: previous.Generation, Blob: delta}
	history := b.extendHistory(ctx, previous, section.Snapshot.Size-delta.Size)
	if len(history) == 0 {
		return section, nil
	}
	section.HistoryGeneration = history[0].BaseGeneration
	section.History, err = b.putObject(index.MaxHistorySize, func(output io.Writer) error {
		_, err := output.Write(index.EncodeHistory(history))
		return err
	})
	return section, err
}

// hasLostObject reports whether the publisher lacks an object that section names.
func (b *builder) hasLostObject(section index.Section) bool {
	head := index.Head{Sections: []index.Section{section}}
	return b.IsStored != nil && slices.ContainsFunc(head.Objects(), func(object index.Location) bool {
		return !b.IsStored(object.SHA256)
	})
}

// extendHistory returns the newest deltas up to previous.Delta that, together with
// the history that lists them, fit in sizeLimit bytes.
func (b *builder) extendHistory(ctx context.Context, previous index.Section, sizeLimit int64) []index.Delta {
	if previous.Delta.Size == 0 {
		return nil
	}
	history, err := fetchHistory(ctx, previous, b.Fetch)
	if err != nil {
		slog.Warn("starting a new delta history", "section", previous.Name, "error", err)
	}
	history = append(history, previous.Delta)
	var deltaSize int64
	for _, delta := range history {
		deltaSize += delta.Size
	}
	for len(history) > index.MaxHistoryLength ||
		(len(history) > 0 && deltaSize+int64(len(index.EncodeHistory(history))) > sizeLimit) {
		deltaSize -= history[0].Size
		history = history[1:]
	}
	return history
}

// putObject passes the output of write to Put. If the output exceeds sizeLimit, it
// stores nothing and returns the zero blob.
func (b *builder) putObject(sizeLimit int64, write func(io.Writer) error) (blob index.Blob, err error) {
	file, err := os.Create(b.temporaryPath)
	if err != nil {
		return index.Blob{}, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(b.temporaryPath)) }()
	if err := write(file); err != nil {
		return index.Blob{}, err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil || size > sizeLimit {
		return index.Blob{}, err
	}
	blob, pieceHashes, err := index.HashBlob(io.NewSectionReader(file, 0, size), size)
	if err != nil {
		return index.Blob{}, err
	}
	blob.Key = index.DeriveUnnumberedKey(blob.SHA256)
	return blob, b.Put(blob, pieceHashes, io.NewSectionReader(file, 0, size))
}

func iterateChanges(changes []changeReference) iter.Seq2[index.Change, error] {
	return func(yield func(index.Change, error) bool) {
		for _, change := range changes {
			if !yield(index.Change{Entry: *change.Entry, Removed: change.Removed}, nil) {
				return
			}
		}
	}
}

// isEmpty reports whether changes yields neither a change nor an error.
func isEmpty(changes iter.Seq2[index.Change, error]) bool {
	next, stop := iter.Pull2(changes)
	defer stop()
	_, err, hasChange := next()
	return err == nil && !hasChange
}
