package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
)

// resolveTarget returns the hash that target spells, or that of the live or retained file at the path target.
func (o *origin) resolveTarget(target string) (index.Hash, error) {
	if contentHash, err := index.ParseHash(target); err == nil {
		return contentHash, nil
	}
	// A package has the same content in every generation.
	if !debian.HasPackageExtension(target) && !o.waitForCatalog() {
		return index.Hash{}, fmt.Errorf("%q may have changed, because this origin has only generation %d of %d; "+
			"name the content by its SHA-256 hash", target, o.catalog.Generation(), o.states.StateVersion().Generation)
	}
	record, found, err := o.catalog.Lookup(path.Clean(target))
	if err == nil && !found {
		err = fmt.Errorf("%q is neither a SHA-256 hash nor the path of a live or retained file", target)
	}
	return record.SHA256, err
}

// waitForCatalog reports whether the catalog reaches the newest known generation within stateExchangeTimeout.
func (o *origin) waitForCatalog() bool {
	const pollInterval = 20 * time.Millisecond
	generation, deadline := o.states.StateVersion().Generation, time.Now().Add(stateExchangeTimeout)
	for o.catalog.Generation() < generation && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
	return o.catalog.Generation() >= generation
}

// lookupPaths returns a path for each of hashes that a live or retained file has.
func (o *origin) lookupPaths(hashes []index.Hash) map[index.Hash]string {
	paths := map[index.Hash]string{}
	for _, contentHash := range hashes {
		if record, found, _ := o.catalog.LookupHash(contentHash); found {
			paths[contentHash] = record.Path
		}
	}
	return paths
}

// resolveWithdrawals sets result.Withdrawn to the hashes that targets name, and then those of their deltas.
func (o *origin) resolveWithdrawals(targets []string, result *RosterResult) error {
	for _, target := range targets {
		contentHash, err := o.resolveTarget(target)
		if err != nil {
			return err
		}
		if _, found, _ := o.catalog.LookupHash(contentHash); !found {
			if blob, isStored := o.store.LookupHash(contentHash); isStored && !blob.Key.IsNumbered() {
				return fmt.Errorf("hash %s belongs to the swarm's index, which cannot be withdrawn", contentHash)
			}
			result.Warnings = append(result.Warnings, fmt.Sprintf("no live or retained file has hash %s", contentHash))
		}
		if contentHash == sha256.Sum256(nil) {
			return fmt.Errorf("%q is empty; withdrawing it would withdraw every empty file", target)
		}
		result.Withdrawn = append(result.Withdrawn, contentHash)
	}
	deltaHashes, err := o.deltaPlanner.ListDeltasOf(result.Withdrawn)
	result.Withdrawn = appendMissing(result.Withdrawn, deltaHashes)
	return err
}

// resolveUndoneWithdrawals sets result.Restored to the hashes that targets name, and then those of their deltas.
func (o *origin) resolveUndoneWithdrawals(targets []string, result *RosterResult) error {
	remedy := "publish again if the archive still has it"
	if o.follower != nil {
		remedy = "the next check adds it if the upstream still has it"
	}
	for _, target := range targets {
		contentHash, err := o.resolveTarget(target)
		if err != nil {
			return err
		}
		if record, found, _ := o.catalog.LookupHash(contentHash); !found || record.Retired {
			result.Warnings = append(result.Warnings,
				fmt.Sprintf("the current generation omits %q; %s", target, remedy))
		}
		result.Restored = append(result.Restored, contentHash)
	}
	deltaHashes, err := o.deltaPlanner.ListAllDeltasOf(result.Restored)
	// The catalog is read first, because a collection saves a delta's hash before it prunes the record.
	deltasByTarget, loadErr := o.deltaPlanner.LoadWithdrawnDeltas()
	if loadErr != nil {
		result.Warnings = append(result.Warnings, fmt.Sprintf("deltas past retention stay withdrawn: %v", loadErr))
	}
	for _, target := range result.Restored {
		deltaHashes = append(deltaHashes, deltasByTarget[target]...)
	}
	isServed := func(deltaHash index.Hash) bool { return !o.states.Roster().IsWithdrawn(deltaHash) }
	result.Restored = appendMissing(result.Restored, slices.DeleteFunc(deltaHashes, isServed))
	return err
}

// checkPastRetention refuses the expiry of a withdrawal that still has an effect at the origin.
func (o *origin) checkPastRetention(hashes []index.Hash) error {
	published, generation := o.log.Content(), o.states.StateVersion().Generation
	isLogCurrent := generation == 0 ||
		len(published.Generations) > 0 && published.Generations[0].Generation >= generation
	if len(hashes) > 0 && (!isLogCurrent || o.catalog.LacksRetired()) {
		return errors.New("this origin does not know the archive's current and retained files; " +
			"publish before a withdrawal expires")
	}
	for _, contentHash := range hashes {
		if record, found, err := o.catalog.LookupHash(contentHash); err != nil || found {
			return cmp.Or(err, fmt.Errorf(
				"the withdrawal of %s cannot expire while %s is live or retained; --undo serves the file again",
				contentHash, record.Path))
		}
		if omittedPath, found := published.OmittedPaths[contentHash]; found {
			return newArchivedContentError(contentHash, omittedPath)
		}
	}
	return nil
}

// checkAbsentFromArchive refuses the expiry of content that has returned to the archive since the last publish.
func (o *origin) checkAbsentFromArchive(ctx context.Context, hashes []index.Hash) error {
	directory := o.archive.SelectPath()
	if len(hashes) == 0 || directory == "" || o.follower != nil {
		return nil
	}
	isPublished := func(filePath string, size int64) bool {
		record, found, _ := o.catalog.Lookup(filePath)
		return found && !record.Retired && record.Size == size
	}
	return o.archive.Monitor.Try(ctx, directory, func(ctx context.Context) error {
		paths, err := archive.HashFiles(ctx, directory, isPublished)
		if err != nil {
			return fmt.Errorf("a withdrawal expires only if the archive is readable: %w", err)
		}
		for _, contentHash := range hashes {
			if filePath, found := paths[contentHash]; found {
				return newArchivedContentError(contentHash, filePath)
			}
		}
		return nil
	})
}

func newArchivedContentError(contentHash index.Hash, filePath string) error {
	return fmt.Errorf("the withdrawal of %s cannot expire while the archive has %s; "+
		"remove it, publish and synchronize the mirrors", contentHash, filePath)
}
