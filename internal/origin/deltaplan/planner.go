// Package deltaplan keeps the package deltas of a generation consistent with its packages and the withdrawals.
package deltaplan

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// Planner connects a [deltabuild.Builder] to the catalog.
type Planner struct {
	Builder *deltabuild.Builder
	Catalog *catalog.Catalog
	Store   *store.Store
	// ThreadCount is zero if deltas are disabled.
	ThreadCount         int
	RetainedGenerations uint64
	// PrefetchWait is the time for which a prefetch waits for a pending delta.
	PrefetchWait time.Duration
	// WithdrawnDeltasPath names the file that maps the hash of each withdrawn package to those of its deltas.
	// A withdrawal outlasts the catalog's records, which are the only other link between them.
	WithdrawnDeltasPath string
	ReadRoster          func() index.Roster
	// ListLateHashes returns the hashes that any origin has published for each of the pending entries at paths.
	ListLateHashes func(paths []string) map[string][]index.Hash
	// FetchHolderCounts estimates how many peers have each key.
	FetchHolderCounts func(context.Context, []index.BlobKey) map[index.BlobKey]int
	Logger            *slog.Logger

	// lastListings holds the listings of the last publish, so that the next one need not read the replaced indexes.
	lastListings atomic.Pointer[map[string]archive.Listing]
}

// Plan holds the deltas that one change set needs.
type Plan struct {
	planner   *Planner
	changes   *changeset.Set
	inventory *deltabuild.Inventory
	// pairs have no published delta.
	pairs []deltabuild.Pair
	// unusablePaths are those of the live deltas that cannot stay.
	unusablePaths []string
}

// PendingDelta is a delta that a generation lists without its content.
type PendingDelta struct {
	Path string
	// Pair is zero if the origin no longer builds the delta.
	deltabuild.Pair
}

// AddedDelta is a delta of Size bytes that a generation adds.
type AddedDelta struct {
	deltabuild.Pair
	Size int64
}

// Outcome describes the missing deltas of a [Plan] after [Plan.AddFinished].
type Outcome struct {
	Added   []AddedDelta
	Pending []PendingDelta
	// WithdrawnHashes maps the path of a package that is not withdrawn to the hashes of its omitted deltas, which are.
	WithdrawnHashes map[string][]index.Hash
	// isPlainOnly is keyed by the paths of Pending.
	isPlainOnly map[string]bool
}

// StartBuilds queues the deltas that the catalog's generation lacks after changes.
func (p *Planner) StartBuilds(ctx context.Context, changes *changeset.Set) (*Plan, error) {
	inventory, unusablePaths, err := p.readInventory(changes)
	if err != nil {
		return nil, err
	}
	if listings := changes.Listings; listings != nil {
		p.lastListings.Store(&listings)
	}
	return &Plan{p, changes, inventory, p.queueDeltas(ctx, inventory), unusablePaths}, nil
}

// readInventory describes the generation that changes would create. It also returns the paths of the live deltas
// that cannot stay, because they are withdrawn or lost, or because deltas are disabled.
func (p *Planner) readInventory(
	changes *changeset.Set,
) (inventory *deltabuild.Inventory, unusablePaths []string, _ error) {
	roster := p.ReadRoster()
	inventory = &deltabuild.Inventory{MinGeneration: p.Catalog.FindLastExpiredGeneration(p.RetainedGenerations-1) + 1}
	inventory.ReadEpoch = p.Builder.ReadEpoch
	lastListings := p.lastListings.Load()
	inventory.ListIndexChanges = sync.OnceValue(func() []deltabuild.IndexChange {
		return p.listIndexChanges(lastListings, changes.Listings)
	})
	isDisplaced := map[string]bool{}
	for _, removedPath := range changes.RemovedPaths {
		isDisplaced[removedPath] = true
	}
	listsPlainForms := false
	addFile := func(file deltabuild.Package) {
		inventory.AddPackage(file)
		listsPlainForms = listsPlainForms || file.IsLive && strings.HasSuffix(file.Path, "/"+aptconfig.PlainListName)
	}
	for _, entry := range changes.Entries {
		isDisplaced[entry.Path] = true
		addFile(deltabuild.Package{Entry: entry, IsLive: true})
	}
	for record, err := range p.Catalog.Records("") {
		switch {
		case err != nil:
			return nil, nil, err
		case !deltapath.IsDelta(record.Path):
			if p.ThreadCount > 0 && !roster.IsWithdrawn(record.SHA256) {
				addFile(deltabuild.Package{
					Entry: record.Entry, IsLive: !record.Retired && !isDisplaced[record.Path],
					RetiredGeneration: record.RetiredGeneration,
				})
			}
		case record.Retired:
		case deltapath.IsPending(record.Entry):
			inventory.Pending = append(inventory.Pending, record.Entry)
		case p.ThreadCount > 0 && p.Store.IsComplete(record.SHA256):
			inventory.Deltas = append(inventory.Deltas, record.Entry)
		default:
			unusablePaths = append(unusablePaths, record.Path)
		}
	}
	p.Builder.ListsPlainForms.Store(listsPlainForms)
	// A delta is built again as a whole.
	isUnusable := map[string]bool{}
	for _, unusablePath := range unusablePaths {
		firstPath, _ := deltapath.CutSegment(unusablePath)
		isUnusable[firstPath] = true
	}
	inventory.Deltas = slices.DeleteFunc(inventory.Deltas, func(entry index.Entry) bool {
		firstPath, _ := deltapath.CutSegment(entry.Path)
		if isUnusable[firstPath] {
			unusablePaths = append(unusablePaths, entry.Path)
		}
		return isUnusable[firstPath]
	})
	return inventory, unusablePaths, nil
}

// queueDeltas returns the pairs that inventory lacks, and queues those without a result: first the ones whose base
// has the most holders, and among equals the smallest.
func (p *Planner) queueDeltas(ctx context.Context, inventory *deltabuild.Inventory) []deltabuild.Pair {
	if p.ThreadCount == 0 {
		return nil
	}
	pairs := inventory.ListMissingPairs()
	if err := p.Builder.RemoveExpired(pairs); err != nil {
		p.Logger.Warn("unused deltas are not deleted", "error", err)
	}
	queue := p.Builder.ListUnbuilt(pairs)
	var holderCounts map[index.BlobKey]int
	if len(queue) > 1 {
		var baseKeys []index.BlobKey
		for _, pair := range queue {
			baseKeys = append(baseKeys, pair.Base.Key)
		}
		holderCounts = p.FetchHolderCounts(ctx, baseKeys)
	}
	slices.SortFunc(queue, func(a, b deltabuild.Pair) int { return cmp.Compare(a.Target.Size, b.Target.Size) })
	p.Builder.SetQueue(queue, func(pair deltabuild.Pair) int { return holderCounts[pair.Base.Key] })
	return pairs
}

// RequeueCorrupt verifies the results that the plan needs, and queues a build for each corrupt one.
func (p *Plan) RequeueCorrupt() {
	for _, pair := range p.pairs {
		// AddFinished reports any other error.
		_, _ = p.planner.Builder.ImportResult(pair, deltabuild.HashContent)
	}
}

// ListPending returns the pending deltas of the catalog's generation.
func (p *Plan) ListPending() (pending []PendingDelta) {
	pairs := p.inventory.MatchPending()
	for _, entry := range p.inventory.Pending {
		pending = append(pending, PendingDelta{Path: entry.Path, Pair: pairs[entry.Path]})
	}
	return pending
}

// pairResult is a finished delta, a pending one without segments, or else the reason for its absence.
type pairResult struct {
	deltabuild.Result
	err error
	// isPlainOnly is set only for a pending delta.
	isPlainOnly bool
}

// importResults describes each of p.pairs.
func (p *Plan) importResults(ctx context.Context, importContent deltabuild.ImportFunc) ([]pairResult, error) {
	builder, results := p.planner.Builder, make([]pairResult, len(p.pairs))
	// A build that ends after this line is imported or stays pending.
	isPending := builder.ListPending()
	return results, parallel.ForEachLimited(ctx, runtime.GOMAXPROCS(0), p.pairs,
		func(_ context.Context, pairIndex int, pair deltabuild.Pair) error {
			result, err := builder.ImportResult(pair, importContent)
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				p.planner.Logger.Warn("a package has no delta", "path", pair.Target.Path, "error", err)
			}
			isPlainOnly := false
			if errors.Is(err, deltabuild.ErrCorruptResult) || errors.Is(err, os.ErrNotExist) && isPending[pair.ID()] {
				result, isPlainOnly = deltabuild.Result{}, builder.IsPlainOnly(pair)
				result.First, err = builder.DescribeDelta(pair, delta.FormatVersion)
			}
			results[pairIndex] = pairResult{result, err, isPlainOnly}
			return nil
		})
}

// AddFinished passes the built deltas to importContent and adds them to the change set, lists the unfinished ones
// as pending, and removes the obsolete ones. A delta that fails is omitted.
func (p *Plan) AddFinished(ctx context.Context, importContent deltabuild.ImportFunc) (Outcome, error) {
	outcome := Outcome{WithdrawnHashes: map[string][]index.Hash{}, isPlainOnly: map[string]bool{}}
	results, err := p.importResults(ctx, importContent)
	if err != nil {
		return outcome, err
	}
	builtDeltas, roster := map[string]AddedDelta{}, p.planner.ReadRoster()
	var pendingEntries []index.Entry
	var pendingPairs []deltabuild.Pair
	for pairIndex, pair := range p.pairs {
		result := results[pairIndex]
		entries := result.ListEntries()
		var withdrawnHashes []index.Hash
		for _, entry := range entries {
			if roster.IsWithdrawn(entry.SHA256) {
				withdrawnHashes = append(withdrawnHashes, entry.SHA256)
			}
		}
		switch {
		case result.err != nil || roster.IsWithdrawn(pair.Target.SHA256):
		case len(entries) == 0:
			pendingEntries, pendingPairs = append(pendingEntries, result.First), append(pendingPairs, pair)
			outcome.Pending = append(outcome.Pending, PendingDelta{Path: result.First.Path, Pair: pair})
			outcome.isPlainOnly[result.First.Path] = result.isPlainOnly
		case len(withdrawnHashes) > 0:
			outcome.WithdrawnHashes[pair.Target.Path] = append(outcome.WithdrawnHashes[pair.Target.Path],
				withdrawnHashes...)
		default:
			p.inventory.Deltas = append(p.inventory.Deltas, entries...)
			builtDeltas[result.First.Path] = AddedDelta{pair, result.Segments.SumSizes()}
		}
	}
	// A late delta may be obsolete before a generation has it.
	added, isObsolete := &changeset.Set{RemovedPaths: slices.Clone(p.unusablePaths)}, map[string]bool{}
	for _, obsoletePath := range p.inventory.ListObsoletePaths(pendingPairs) {
		isObsolete[obsoletePath] = true
	}
	for _, entry := range p.inventory.Deltas {
		if isNew := entry.Generation == 0; isNew && !isObsolete[entry.Path] {
			added.Entries = append(added.Entries, entry)
		} else if !isNew && isObsolete[entry.Path] {
			added.RemovedPaths = append(added.RemovedPaths, entry.Path)
		}
	}
	for firstPath, built := range builtDeltas {
		if !isObsolete[firstPath] {
			outcome.Added = append(outcome.Added, built)
			if !built.IsAlternative {
				p.changes.Summary.AddDelta(built.Size, built.Target.Size)
			}
		}
	}
	if err := p.planner.Catalog.View(added.ApplyHistory); err != nil {
		return outcome, err
	}
	if err := p.replacePendingEntries(added, pendingEntries, importContent); err != nil {
		return outcome, err
	}
	p.changes.AddDeltas(added)
	return outcome, nil
}

// replacePendingEntries makes changes list exactly entries as pending. Those that are already listed keep their time.
func (p *Plan) replacePendingEntries(
	changes *changeset.Set, entries []index.Entry, importContent deltabuild.ImportFunc,
) error {
	isListed := map[string]bool{}
	for _, entry := range p.inventory.Pending {
		isListed[entry.Path] = true
	}
	if len(entries) > 0 {
		emptyBlob, err := importContent(strings.NewReader(""), 0)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.Blob = emptyBlob; !isListed[entry.Path] {
				changes.Entries = append(changes.Entries, entry)
			}
			delete(isListed, entry.Path)
		}
	}
	changes.RemovedPaths = slices.AppendSeq(changes.RemovedPaths, maps.Keys(isListed))
	return nil
}

// SetPendingTimes completes the pending deltas that changes adds to a head of headTime. A prefetch stores the
// published form, so it does not wait for a delta that yields only the plain one.
func (p *Planner) SetPendingTimes(changes *changeset.Set, outcome Outcome, headTime time.Time) {
	for entryIndex, entry := range changes.Entries {
		if deltapath.IsPending(entry) {
			wait := p.PrefetchWait
			if outcome.isPlainOnly[entry.Path] {
				wait = 0
			}
			changes.Entries[entryIndex].ModTime = headTime.Truncate(time.Second).Add(wait)
		}
	}
}
