package index_test

import (
	"bytes"
	"testing"

	"pkgswarm/internal/format/index/indextest"
)

func TestDamagedStateIsNotForeign(t *testing.T) {
	swarm, otherSwarm := indextest.NewSwarm(t, "127.0.0.1:1"), indextest.NewSwarm(t, "127.0.0.1:1")
	known, encoded := swarm.NewStateAt(1), swarm.NewStateAt(2).Encode()
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 1
		if swarm.IsForeignState(damaged, known) || swarm.IsForeignState(encoded[:offset], known) {
			t.Errorf("IsForeignState with damage at offset %d: expected false, actual true", offset)
		}
	}
	if foreign := otherSwarm.NewStateAt(2).Encode(); !swarm.IsForeignState(foreign, known) ||
		!swarm.IsForeignState(foreign, nil) {
		t.Error("IsForeignState for another swarm: expected true, actual false")
	}
}
