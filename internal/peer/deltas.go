package peer

import (
	"iter"
	"path/filepath"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/latedelta"
	"pkgswarm/internal/peer/rebuild"
)

const lateDeltasName = "late-deltas.json"

func (p *peer) newLateDeltaResolver() *latedelta.Resolver {
	return latedelta.New(latedelta.Config{
		Swarm: p.swarm, Catalog: p.catalog.Reader, Logger: p.logger, ReadState: p.states.State,
		Path: filepath.Join(p.config.StateDirectory, lateDeltasName), IsStored: p.store.IsComplete,
		SendQuery: func(ids []index.DeltaID, serial uint64) (isConnected bool) {
			return p.tracker.QueryLateDeltas(ids, serial)
		},
	})
}

func (p *peer) newRebuilder() *rebuild.Rebuilder {
	mode := p.config.Deltas
	if mode == rebuild.ModeAuto && p.config.Prefetch == PrefetchAll {
		// A replica shows a generation only once it has every file, and rebuilds would take longer than downloads.
		mode = rebuild.ModeOff
	}
	listEntries := p.catalog.Entries
	if p.config.Prefetch == PrefetchAll {
		// A replica fetches the files of a generation while that is staged.
		listEntries = func(prefix string) iter.Seq2[index.Entry, error] { return p.switcher.Newest().Entries(prefix) }
	}
	return rebuild.New(rebuild.Config{
		Mode: mode, Store: p.store, Network: p.exchange, ListEntries: listEntries, LateDeltas: p.lateDeltas,
		LookupGeneration: func(contentHash index.Hash) uint64 {
			record, _, _ := p.switcher.Newest().LookupHash(contentHash)
			return record.Generation
		},
		DpkgStatusPath: p.config.DpkgStatusPath, ScratchDirectory: p.config.StateDirectory, Logger: p.logger,
	})
}
