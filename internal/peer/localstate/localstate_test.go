package localstate

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/format/index/indextest"
)

func TestLocalStateIsReadExactlyOrNotAtAll(t *testing.T) {
	swarm, path := indextest.NewSwarm(t, "127.0.0.1:1"), filepath.Join(t.TempDir(), "peer.json")
	head := swarm.NewStateAt(7).Head.Head
	file, err := Open(path, swarm.Swarm, slog.New(slog.DiscardHandler))
	if err == nil {
		err = file.Update(func(state *State) { state.HeldHead, state.ServedGeneration = &head, 5 })
	}
	encoded, readErr := os.ReadFile(path)
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	// Offset -1 leaves the file intact.
	for offset := -1; offset < len(encoded); offset += 17 {
		damaged := []byte(string(encoded))
		if offset >= 0 {
			damaged[offset] ^= 1
		}
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if file, err = Open(path, swarm.Swarm, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatalf("damage at offset %d: %v", offset, err)
		}
		state := file.State()
		isExact := state.HeldHead != nil && state.HeldHead.Hash() == head.Hash() && state.ServedGeneration == 5
		isDefault := state.HeldHead == nil && state.ServedGeneration == 0
		if isExact != (offset < 0) || isExact == isDefault {
			t.Errorf("damage at offset %d: unexpected state %+v", offset, state)
		}
	}
}
