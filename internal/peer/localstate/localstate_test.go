package localstate

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
)

func TestUnreadableUplinksKeepTheOtherFields(t *testing.T) {
	for _, uplinks := range []string{`7`, `[{"network":"x"}]`, `[{"rate":"fast"}]`} {
		var state State
		err := json.Unmarshal([]byte(`{"uplinks":`+uplinks+`,"served_generation":5}`), &state)
		if err != nil || state.Uplinks != nil || state.ServedGeneration != 5 {
			t.Errorf("uplinks %s: expected none and generation 5, actual %+v, error %v", uplinks, state, err)
		}
	}
}

func TestLocalStateIsReadExactlyAfterDamage(t *testing.T) {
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
		if !isExact {
			t.Errorf("damage at offset %d: unexpected state %+v", offset, state)
		}
		// Without its backup, a damaged file is not read at all.
		onlyPath := filepath.Join(t.TempDir(), "peer.json")
		if err := os.WriteFile(onlyPath, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if file, err = Open(onlyPath, swarm.Swarm, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatalf("damage at offset %d: %v", offset, err)
		}
		if state = file.State(); (state.HeldHead == nil && state.ServedGeneration == 0) != (offset >= 0) {
			t.Errorf("damage at offset %d without a backup: unexpected state %+v", offset, state)
		}
	}
}

func TestUpdateSavesAChangeThatOnlyTookEffectInMemory(t *testing.T) {
	swarm, directory := indextest.NewSwarm(t, "127.0.0.1:1"), t.TempDir()
	path := filepath.Join(directory, "peer.json")
	file, err := Open(path, swarm.Swarm, slog.New(slog.DiscardHandler))
	testcheck.RequireNoError(t, err)
	change := func(state *State) { state.ServedGeneration = 5 }
	testcheck.RequireNoError(t, os.Rename(directory, directory+".moved"))
	file.UpdateOrLog(change)
	testcheck.RequireNoError(t, os.Rename(directory+".moved", directory))
	testcheck.RequireNoError(t, file.Update(change))
	file, err = Open(path, swarm.Swarm, slog.New(slog.DiscardHandler))
	testcheck.RequireNoError(t, err)
	if actual := file.State().ServedGeneration; actual != 5 {
		t.Errorf("served generation: expected 5, actual %d", actual)
	}
}
