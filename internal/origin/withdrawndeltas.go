package origin

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// withdrawnDeltasFileName maps the hash of each withdrawn package to those of its deltas. A withdrawal outlasts the
// catalog's records, which are the only other link between them.
const withdrawnDeltasFileName = "withdrawn-deltas.json"

// loadWithdrawnDeltas returns an empty map if the file is missing or damaged.
func (o *origin) loadWithdrawnDeltas() (map[index.Hash][]index.Hash, error) {
	encoded, err := os.ReadFile(o.joinPath(withdrawnDeltasFileName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var deltasByTarget map[index.Hash][]index.Hash
	if json.Unmarshal(encoded, &deltasByTarget) != nil || deltasByTarget == nil {
		deltasByTarget = map[index.Hash][]index.Hash{}
	}
	return deltasByTarget, nil
}

// saveWithdrawnDeltas adds the catalog's deltas of withdrawn packages to the file, and removes the packages whose
// withdrawal has ended together with that of their deltas. The caller holds generationLock.
func (o *origin) saveWithdrawnDeltas() error {
	saved, err := o.loadWithdrawnDeltas()
	if err != nil {
		return err
	}
	roster, deltasByTarget := o.states.Roster(), maps.Clone(saved)
	maps.DeleteFunc(deltasByTarget, func(target index.Hash, deltaHashes []index.Hash) bool {
		return !roster.IsWithdrawn(target) && !slices.ContainsFunc(deltaHashes, roster.IsWithdrawn)
	})
	for _, target := range roster.Withdrawn {
		deltaHashes, err := o.listDeltasOf([]index.Hash{target})
		if err != nil {
			return err
		}
		if len(deltaHashes) > 0 {
			deltasByTarget[target] = appendMissing(deltasByTarget[target], deltaHashes)
		}
	}
	if maps.EqualFunc(saved, deltasByTarget, slices.Equal) {
		return nil
	}
	encoded, err := json.Marshal(deltasByTarget)
	if err != nil {
		return err
	}
	return durable.WriteFile(o.joinPath(withdrawnDeltasFileName), encoded, 0o600)
}
