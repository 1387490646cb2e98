// Package deltaplan keeps the package deltas of a generation consistent with its packages and the withdrawals.
package deltaplan

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// Planner connects a [deltabuild.Builder] to the catalog. It has no state of its own.
type Planner struct {
	Builder *deltabuild.Builder
	Catalog *catalog.Catalog
	Store   *store.Store
	// ThreadCount is zero if deltas are disabled.
	ThreadCount         int
	RetainedGenerations uint64
	// WithdrawnDeltasPath names the file that maps the hash of each withdrawn package to those of its deltas.
	// A withdrawal outlasts the catalog's records, which are the only other link between them.
	WithdrawnDeltasPath string
	ReadRoster          func() index.Roster
	// FetchHolderCounts estimates how many peers have each key.
	FetchHolderCounts func(context.Context, []index.BlobKey) map[index.BlobKey]int
	Logger            *slog.Logger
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

// Outcome describes the missing deltas of a [Plan] after [Plan.AddFinished].
type Outcome struct {
	Added, Pending []deltabuild.Pair
	// WithdrawnHashes maps the path of a package that is not withdrawn to the hash of its omitted delta, which is.
	WithdrawnHashes map[string]index.Hash
}

// StartBuilds queues the deltas that the catalog's generation lacks after changes.
func (p *Planner) StartBuilds(ctx context.Context, changes *changeset.Set) (*Plan, error) {
	inventory, unusablePaths, err := p.readInventory(changes)
	if err != nil {
		return nil, err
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
	isDisplaced := map[string]bool{}
	for _, removedPath := range changes.RemovedPaths {
		isDisplaced[removedPath] = true
	}
	for _, entry := range changes.Entries {
		isDisplaced[entry.Path] = true
		inventory.AddPackage(deltabuild.Package{Entry: entry, IsLive: true})
	}
	for record, err := range p.Catalog.Records("") {
		switch {
		case err != nil:
			return nil, nil, err
		case !deltapath.IsDelta(record.Path):
			if p.ThreadCount > 0 && !roster.IsWithdrawn(record.SHA256) {
				isLive := !record.Retired && !isDisplaced[record.Path]
				inventory.AddPackage(deltabuild.Package{Entry: record.Entry, IsLive: isLive})
			}
		case record.Retired:
		case p.ThreadCount > 0 && p.Store.IsComplete(record.SHA256):
			inventory.Deltas = append(inventory.Deltas, record.Entry)
		default:
			unusablePaths = append(unusablePaths, record.Path)
		}
	}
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
	slices.SortFunc(queue, func(a, b deltabuild.Pair) int {
		return cmp.Or(holderCounts[b.Base.Key]-holderCounts[a.Base.Key], cmp.Compare(a.Target.Size, b.Target.Size))
	})
	p.Builder.SetQueue(queue)
	return pairs
}

// AddFinished passes the built deltas to importContent and adds them to the change set, and removes the obsolete ones.
// A delta that fails is omitted.
func (p *Plan) AddFinished(importContent func(io.Reader, int64) (index.Blob, error)) (Outcome, error) {
	outcome := Outcome{Pending: p.planner.Builder.ListUnbuilt(p.pairs), WithdrawnHashes: map[string]index.Hash{}}
	added := &changeset.Set{}
	for _, pair := range p.pairs {
		entry, err := p.planner.Builder.ImportResult(pair, importContent)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			p.planner.Logger.Warn("a package has no delta", "path", pair.Target.Path, "error", err)
		}
		switch roster := p.planner.ReadRoster(); {
		case errors.Is(err, deltabuild.ErrCorruptResult):
			outcome.Pending = append(outcome.Pending, pair)
		case err != nil || roster.IsWithdrawn(pair.Target.SHA256):
		case roster.IsWithdrawn(entry.SHA256):
			outcome.WithdrawnHashes[pair.Target.Path] = entry.SHA256
		default:
			added.Entries = append(added.Entries, entry)
			p.changes.Summary.AddDelta(entry.Size, pair.Target.Size)
			outcome.Added = append(outcome.Added, pair)
		}
	}
	p.inventory.Deltas = append(p.inventory.Deltas, added.Entries...)
	if err := p.planner.Catalog.View(added.ApplyHistory); err != nil {
		return outcome, err
	}
	added.RemovedPaths = append(p.unusablePaths, p.inventory.ListObsoletePaths(outcome.Pending)...)
	p.changes.AddDeltas(added)
	return outcome, nil
}
