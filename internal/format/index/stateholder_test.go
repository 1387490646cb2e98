package index_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
)

func openHolder(t *testing.T, swarm *indextest.Swarm, path string, expectedGeneration uint64) *index.StateHolder {
	t.Helper()
	holder, err := index.OpenStateHolder(swarm.Swarm, path)
	if err != nil {
		t.Fatal(err)
	}
	if generation := holder.StateVersion().Generation; generation != expectedGeneration {
		t.Fatalf("expected generation %d, actual %d", expectedGeneration, generation)
	}
	return holder
}

func TestHolderKeepsNewestStateAndNotifies(t *testing.T) {
	const lastGeneration = 20
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "state")
	holder := openHolder(t, swarm, path, 0)
	initialVersion := holder.Version()
	var senders sync.WaitGroup
	for generation := range uint64(lastGeneration) {
		encoded := swarm.NewStateAt(generation + 1).Encode()
		senders.Go(func() {
			if err := holder.Receive(encoded); err != nil {
				t.Error(err)
			}
		})
	}
	for state, replaced := holder.Watch(); state.Version().Generation < lastGeneration; state, replaced = holder.Watch() {
		<-replaced
	}
	senders.Wait()
	holder = openHolder(t, swarm, path, lastGeneration)
	if holder.EncodeNewer(initialVersion) == nil || holder.EncodeNewer(holder.Version()) != nil {
		t.Error("expected an update for the initial version only")
	}
}

func TestHolderRepeatsFailedWriteAndIgnoresCorruptFile(t *testing.T) {
	swarm, path := indextest.NewSwarm(t), filepath.Join(t.TempDir(), "missing", "state")
	holder, encoded := openHolder(t, swarm, path, 0), swarm.NewStateAt(3).Encode()
	if err := holder.Receive(encoded); !errors.Is(err, index.ErrStateNotSaved) || holder.State() == nil {
		t.Fatalf("expected %v and an adopted state, actual %v and %v", index.ErrStateNotSaved, err, holder.State())
	}
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), holder.Receive(encoded)); err != nil {
		t.Fatal(err)
	}
	openHolder(t, swarm, path, 3)
	if err := os.Truncate(path, 100); err != nil {
		t.Fatal(err)
	}
	if originURL := openHolder(t, swarm, path, 0).Roster().OriginURL; originURL != swarm.Roster.OriginURL {
		t.Errorf("expected origin %s, actual %s", swarm.Roster.OriginURL, originURL)
	}
}
