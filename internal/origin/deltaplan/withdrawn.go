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

// ListDeltasOf returns the hashes of the live, retained and late deltas that rebuild one of targets. They contain
// parts of those files, so they are withdrawn with them.
func (p *Planner) ListDeltasOf(targets []index.Hash) (hashes []index.Hash, _ error) {
	deltasByTarget, err := p.mapDeltasOf(targets)
	for _, target := range targets {
		hashes = append(hashes, deltasByTarget[target]...)
	}
	return hashes, err
}

func (p *Planner) mapDeltasOf(targets []index.Hash) (map[index.Hash][]index.Hash, error) {
	// The results are read first, because a publish removes one only after the catalog has it.
	deltasByTarget, err := p.Builder.ListResultHashes(targets)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		for record, err := range p.Catalog.Records(deltapath.FormatTargetPrefix(target)) {
			if err != nil {
				return nil, err
			}
			if !deltapath.IsPending(record.Entry) {
				deltasByTarget[target] = append(deltasByTarget[target], record.SHA256)
			}
		}
	}
	return deltasByTarget, nil
}
