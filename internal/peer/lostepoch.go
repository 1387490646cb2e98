package peer

import (
	"fmt"

	"pkgswarm/internal/format/index"
)

// findGenerationOfLostEpoch returns the peer's generation if it is beyond the epoch of the newest signing key, else 0.
// That key was made by servers that had lost a rotation, and can sign no head that the peer could advance to.
func (p *peer) findGenerationOfLostEpoch() uint64 {
	generation, state := p.catalog.Generation(), p.states.State()
	if state == nil || index.ComputeEpoch(generation) <= state.Certificate.Epoch {
		return 0
	}
	return generation
}

// checkEpoch returns an error if no server can confirm the peer's generation, unless the peer is on hold.
func (p *peer) checkEpoch() error {
	if generation := p.findGenerationOfLostEpoch(); generation != 0 && !p.isOnHold() {
		return fmt.Errorf("generation %d is beyond the epoch of the swarm's signing key: the publisher must run "+
			"'pkgswarm rotate-key --offline --stolen' and publish", generation)
	}
	return nil
}
