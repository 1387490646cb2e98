package peer

import "pkgswarm/internal/peer/rebuild"

func (p *peer) newRebuilder() *rebuild.Rebuilder {
	mode := p.config.Deltas
	if mode == rebuild.ModeAuto && p.config.Prefetch == PrefetchAll {
		// A replica shows a generation only once it has every file, and rebuilds would take longer than downloads.
		mode = rebuild.ModeOff
	}
	return rebuild.New(rebuild.Config{
		Mode: mode, Store: p.store, Network: p.exchange, ListEntries: p.catalog.Entries,
		DpkgStatusPath: p.config.DpkgStatusPath, ScratchDirectory: p.config.StateDirectory, Logger: p.logger,
	})
}
