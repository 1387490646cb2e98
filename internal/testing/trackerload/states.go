package trackerload

import (
	"sync"

	"pkgswarm/internal/format/index"
)

// stateCache verifies each distinct signed state once for all peers.
type stateCache struct {
	swarm *index.Swarm

	mutex    sync.Mutex
	newest   *index.SignedState
	versions map[string]index.StateVersion
}

// findVersion returns the version of a peer that has received encoded. It is zero if that is invalid.
func (c *stateCache) findVersion(encoded []byte) index.StateVersion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.versions[string(encoded)]; !isKnown {
		if state, err := c.swarm.VerifyUpdate(c.newest, encoded); err == nil {
			c.newest, c.versions[string(encoded)] = state, state.Version()
		}
	}
	return c.versions[string(encoded)]
}
