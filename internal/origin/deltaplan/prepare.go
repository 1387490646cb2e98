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

// PrepareDeltas builds the deltas of packages that are not yet published, from their published predecessors.
// Those from siblings follow the publish.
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
	deltaSizes, targetSizes := make([]int64, len(packagePaths)), make([]int64, len(packagePaths))
	var group errgroup.Group
	group.SetLimit(p.ThreadCount)
	for pathIndex, packagePath := range packagePaths {
		group.Go(func() (err error) {
			var deltaSize, targetSize int64
			directory := filepath.Dir(packagePath)
			err = monitor.Run(ctx, directory, archiveaccess.NeverYield, func(ctx context.Context) (err error) {
				deltaSize, targetSize, err = p.prepareDelta(ctx, inventory, packagePath)
				return err
			})
			if err != nil {
				return fmt.Errorf("prepare the delta of %s: %w", packagePath, err)
			}
			deltaSizes[pathIndex], targetSizes[pathIndex] = deltaSize, targetSize
			return nil
		})
	}
	err = group.Wait()
	for pathIndex, deltaSize := range deltaSizes {
		if deltaSize > 0 {
			summary.AddDelta(deltaSize, targetSizes[pathIndex])
		}
	}
	return summary, err
}

// prepareDelta returns a deltaSize of zero if the package is to be downloaded whole.
func (p *Planner) prepareDelta(
	ctx context.Context, inventory *deltabuild.Inventory, packagePath string,
) (deltaSize, targetSize int64, _ error) {
	info, err := os.Stat(packagePath)
	if err != nil || !info.Mode().IsRegular() {
		return 0, 0, cmp.Or(err, errors.New("not a regular file"))
	}
	file, err := os.Open(packagePath)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	pairs := inventory.ListPairs(index.Entry{Path: packagePath})
	if len(pairs) == 0 {
		return 0, 0, nil
	}
	target, _, err := index.HashBlob(archiveaccess.NewReader(ctx, file), info.Size())
	if err != nil {
		return 0, 0, err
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
			return 0, target.Size, err
		}
	}
	return deltaSize, target.Size, ctx.Err()
}
