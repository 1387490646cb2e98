package deltaplan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/deltabuild"
)

var errDeltasDisabled = errors.New("the origin builds no deltas, because --delta-threads is 0")

// PrepareDeltas builds the deltas of packages that are not yet published, from their published predecessors,
// and those between the siblings among them.
func (p *Planner) PrepareDeltas(
	ctx context.Context, monitor *archiveaccess.Monitor, packagePaths []string,
) (summary changeset.DeltaSummary, _ error) {
	if p.ThreadCount == 0 {
		return summary, errDeltasDisabled
	}
	inventory, _, err := p.readInventory(&changeset.Set{})
	if err != nil {
		return summary, err
	}
	deltaSizes, targets := make([]int64, len(packagePaths)), make([]index.Entry, len(packagePaths))
	var group errgroup.Group
	group.SetLimit(p.ThreadCount)
	for pathIndex, packagePath := range packagePaths {
		group.Go(func() (err error) {
			var deltaSize int64
			var target index.Blob
			directory := filepath.Dir(packagePath)
			err = monitor.Run(ctx, directory, archiveaccess.NeverYield, func(ctx context.Context) (err error) {
				deltaSize, target, err = p.prepareDelta(ctx, inventory, packagePath)
				return err
			})
			if err != nil {
				return fmt.Errorf("prepare the delta of %s: %w", packagePath, err)
			}
			deltaSizes[pathIndex], targets[pathIndex] = deltaSize, index.Entry{Path: packagePath, Blob: target}
			return nil
		})
	}
	err = group.Wait()
	for pathIndex, deltaSize := range deltaSizes {
		if deltaSize > 0 {
			summary.AddDelta(deltaSize, targets[pathIndex].Size)
		}
	}
	for _, pair := range deltabuild.ListSiblingPairs(targets) {
		// The publish repeats a build that fails here.
		group.Go(func() error { _ = p.prepareSibling(ctx, monitor, pair); return nil })
	}
	_ = group.Wait() // It returns err again.
	return summary, err
}

// prepareSibling builds the delta of pair, whose paths are those of the uploaded files.
func (p *Planner) prepareSibling(ctx context.Context, monitor *archiveaccess.Monitor, pair deltabuild.Pair) error {
	return monitor.Run(ctx, filepath.Dir(pair.Target.Path), archiveaccess.NeverYield, func(ctx context.Context) error {
		target, err := os.Open(pair.Target.Path)
		if err != nil {
			return err
		}
		defer target.Close()
		defer archiveaccess.Suspend(ctx)()
		_, err = p.Builder.BuildFrom(ctx, pair, pair.Base.Path, target)
		return err
	})
}

// prepareDelta returns a deltaSize of zero if the package is to be downloaded whole.
func (p *Planner) prepareDelta(
	ctx context.Context, inventory *deltabuild.Inventory, packagePath string,
) (deltaSize int64, target index.Blob, _ error) {
	info, err := os.Stat(packagePath)
	if err != nil || !info.Mode().IsRegular() {
		return 0, target, cmp.Or(err, errors.New("not a regular file"))
	}
	file, err := os.Open(packagePath)
	if err != nil {
		return 0, target, err
	}
	defer file.Close()
	pairs := inventory.ListPairs(index.Entry{Path: packagePath})
	if len(pairs) == 0 || p.Builder.CheckTarget(file, info.Size()) != nil {
		return 0, target, nil
	}
	target, _, err = index.HashBlob(archiveaccess.NewReader(ctx, file), info.Size())
	if err != nil {
		return 0, target, err
	}
	defer archiveaccess.Suspend(ctx)()
	for _, pair := range pairs {
		pair.Target.Blob = target
		size, err := p.Builder.Build(ctx, pair, file)
		if !pair.IsAlternative {
			deltaSize = size
		}
		// The publish builds an alternative that fails here.
		if !pair.IsAlternative && (err != nil || size == 0) {
			return 0, target, err
		}
	}
	return deltaSize, target, ctx.Err()
}
