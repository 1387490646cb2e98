package deltaplan

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// LoadWithdrawnDeltas returns an empty map if the file is missing or damaged.
func (p *Planner) LoadWithdrawnDeltas() (map[index.Hash][]index.Hash, error) {
	encoded, err := os.ReadFile(p.WithdrawnDeltasPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var deltasByTarget map[index.Hash][]index.Hash
	if json.Unmarshal(encoded, &deltasByTarget) != nil || deltasByTarget == nil {
		deltasByTarget = map[index.Hash][]index.Hash{}
	}
	return deltasByTarget, nil
}

// SaveWithdrawnDeltas adds the catalog's deltas of withdrawn packages to the file, and removes the packages whose
// withdrawal has ended together with that of their deltas. It precedes each pruning of the catalog.
func (p *Planner) SaveWithdrawnDeltas() error {
	saved, err := p.LoadWithdrawnDeltas()
	if err != nil {
		return err
	}
	roster, deltasByTarget := p.ReadRoster(), maps.Clone(saved)
	maps.DeleteFunc(deltasByTarget, func(target index.Hash, deltaHashes []index.Hash) bool {
		return !roster.IsWithdrawn(target) && !slices.ContainsFunc(deltaHashes, roster.IsWithdrawn)
	})
	current, err := p.mapDeltasOf(roster.Withdrawn)
	if err != nil {
		return err
	}
	for target, deltaHashes := range current {
		for _, deltaHash := range deltaHashes {
			if !slices.Contains(deltasByTarget[target], deltaHash) {
				deltasByTarget[target] = append(deltasByTarget[target], deltaHash)
			}
		}
	}
	if maps.EqualFunc(saved, deltasByTarget, slices.Equal) {
		return nil
	}
	encoded, err := json.Marshal(deltasByTarget)
	if err != nil {
		return err
	}
	return durable.WriteFile(p.WithdrawnDeltasPath, encoded, 0o600)
}

// ListAllDeltasOf returns the hashes of the live, retained and late deltas that rebuild one of targets.
func (p *Planner) ListAllDeltasOf(targets []index.Hash) (hashes []index.Hash, _ error) {
	deltasByTarget, err := p.mapDeltasOf(targets)
	for _, target := range targets {
		hashes = append(hashes, deltasByTarget[target]...)
	}
	return hashes, err
}

// ListDeltasOf returns the segments that are withdrawn with targets, because they contain parts of those files. It
// omits one that the delta of a package that stays has too, such as that of a common changelog.
func (p *Planner) ListDeltasOf(targets []index.Hash) ([]index.Hash, error) {
	hashes, err := p.ListAllDeltasOf(targets)
	if err != nil || len(hashes) == 0 {
		return nil, err
	}
	roster, isWithdrawn := p.ReadRoster(), map[deltapath.ShortHash]bool{}
	for _, target := range slices.Concat(targets, roster.Withdrawn) {
		isWithdrawn[deltapath.Shorten(target)] = true
	}
	// The results are read first, because a publish removes one only after the catalog has it.
	isShared, err := p.findInResults(slices.DeleteFunc(slices.Clone(hashes), roster.IsWithdrawn),
		func(target index.Hash) bool { return !isWithdrawn[deltapath.Shorten(target)] })
	hashes = slices.DeleteFunc(hashes, func(contentHash index.Hash) bool {
		records, lookupErr := p.Catalog.ListRecordsByHash(contentHash)
		err = errors.Join(err, lookupErr)
		return isShared[contentHash] || slices.ContainsFunc(records, func(record catalog.Record) bool {
			name, isDelta := deltapath.Parse(record.Path)
			return isDelta && !isWithdrawn[name.Target]
		})
	})
	return hashes, err
}

// findInResults returns a set with those of segments that a result for a selected target has.
func (p *Planner) findInResults(segments []index.Hash, isSelected func(index.Hash) bool) (map[index.Hash]bool, error) {
	if len(segments) == 0 {
		return nil, nil
	}
	var sizes []int64
	for _, segment := range segments {
		blob, isStored := p.Store.LookupHash(segment)
		if sizes = append(sizes, blob.Size); !isStored {
			sizes = nil
			break
		}
	}
	hashesByTarget, err := p.Builder.HashResults(isSelected, sizes)
	isFound := map[index.Hash]bool{}
	for _, hashes := range hashesByTarget {
		for _, contentHash := range hashes {
			isFound[contentHash] = slices.Contains(segments, contentHash)
		}
	}
	return isFound, err
}

func (p *Planner) mapDeltasOf(targets []index.Hash) (map[index.Hash][]index.Hash, error) {
	// The results are read first, because a publish removes one only after the catalog has it.
	deltasByTarget, err := p.Builder.ListResultHashes(targets)
	if err != nil {
		return nil, err
	}
	pendingTargets, isNumbered := map[string]index.Hash{}, map[string]bool{}
	for _, target := range targets {
		for record, err := range p.Catalog.Records(deltapath.FormatTargetPrefix(target)) {
			switch {
			case err != nil:
				return nil, err
			case deltapath.IsPending(record.Entry):
				pendingTargets[record.Path] = target
			default:
				deltasByTarget[target], isNumbered[record.Path] = append(deltasByTarget[target], record.SHA256), true
			}
		}
	}
	maps.DeleteFunc(pendingTargets, func(path string, _ index.Hash) bool { return isNumbered[path] })
	if len(pendingTargets) == 0 {
		return deltasByTarget, nil
	}
	for path, lateHashes := range p.ListLateHashes(slices.Collect(maps.Keys(pendingTargets))) {
		for _, lateHash := range lateHashes {
			if target := pendingTargets[path]; !slices.Contains(deltasByTarget[target], lateHash) {
				deltasByTarget[target] = append(deltasByTarget[target], lateHash)
			}
		}
	}
	return deltasByTarget, nil
}
