package restore

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/mirror"
)

// fixture is an origin whose sources have no content until a test adds it.
type fixture struct {
	*Restorer
	*origintest.Storage
	t                                *testing.T
	swarm                            *indextest.Swarm
	archiveDirectory                 string
	mirrorDirectory, secondDirectory string
	// peerRequests receives the paths that the restorer asks the peers for.
	peerRequests []string
}

// newFixture has a mirror, and two replicas of which only the second, in secondDirectory, has files.
func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{
		Storage: origintest.OpenStorage(t, store.Options{}), t: t, swarm: indextest.NewSwarm(t),
		archiveDirectory: t.TempDir(), mirrorDirectory: t.TempDir(), secondDirectory: t.TempDir(),
	}
	serveDirectory := func(directory string) string {
		server := httptest.NewServer(http.FileServer(http.Dir(directory)))
		t.Cleanup(server.Close)
		return server.URL
	}
	logger, monitor := slog.New(slog.DiscardHandler), &archiveaccess.Monitor{}
	servers := mirror.NewPool(mirror.Options{Logger: logger})
	t.Cleanup(func() { servers.Close(); monitor.Close() })
	replicaURLs := []string{serveDirectory(t.TempDir()), serveDirectory(f.secondDirectory)}
	servers.SetServers([]string{serveDirectory(f.mirrorDirectory)}, replicaURLs)
	for _, replicaURL := range replicaURLs {
		f.swarm.Roster.Replicas = append(f.swarm.Roster.Replicas, index.Replica{
			Address: strings.TrimPrefix(replicaURL, "http://"), PublicKey: index.DerivePublicKey(index.GenerateKey()),
		})
	}
	f.Restorer = New(Config{
		Store: f.Store, Catalog: f.Catalog, States: index.NewStateHolder(f.swarm.Swarm), Logger: logger,
		Requests: make(chan struct{}, 1), TemporaryDirectory: t.TempDir(), Servers: servers,
		ArchiveMonitor: monitor, SelectArchivePath: func() string { return f.archiveDirectory },
		FetchFromPeers: func(_ context.Context, missing []index.Location) error {
			for _, location := range missing {
				f.peerRequests = append(f.peerRequests, location.Paths[0])
			}
			return nil
		},
		FetchFromTrackers: func(context.Context, index.Blob, io.Writer) error { return store.ErrMissing },
		ListIndexObjects:  func(context.Context) []index.Location { return nil },
		LoadRetiredLists:  func(context.Context) error { return nil },
		OnPass:            func(context.Context) {},
	})
	return f
}

func (f *fixture) writeFile(directory, filePath, content string) {
	f.t.Helper()
	filePath = filepath.Join(directory, filePath)
	testcheck.RequireNoError(f.t, os.MkdirAll(filepath.Dir(filePath), 0o755))
	testcheck.RequireNoError(f.t, os.WriteFile(filePath, []byte(content), 0o644))
}

func (f *fixture) addToReplica(content string) {
	f.writeFile(f.secondDirectory, index.FormatObjectPath(origintest.HashContent(content)), content)
}

func (f *fixture) loseContents(contents ...string) {
	f.t.Helper()
	for _, content := range contents {
		testcheck.RequireNoError(f.t, f.Store.Remove(origintest.HashContent(content)))
	}
}

func (f *fixture) requireLostPaths(expected ...string) {
	f.t.Helper()
	if actual := f.LostFiles(); actual.Count != len(expected) || !slices.Equal(actual.Paths, expected) {
		f.t.Fatalf("expected the lost files %q, actual %+v", expected, actual)
	}
}

func TestEachSourceRestoresWhatItHasAndTheRestIsNamed(t *testing.T) {
	f := newFixture(t)
	f.CommitGeneration(map[string]string{"archived": "1", "mirrored": "2", "retired": "4"})
	// A mirror that lacks a file is not asked for the others of that generation.
	f.CommitGeneration(map[string]string{"nowhere": "3", "retired": ""})
	f.loseContents("1", "2", "3", "4")
	f.writeFile(f.archiveDirectory, "archived", "1")
	f.writeFile(f.archiveDirectory, "nowhere", "x")
	f.writeFile(f.mirrorDirectory, "mirrored", "2")
	f.addToReplica("4")
	testcheck.RequireNoError(t, f.restoreContents(t.Context()))
	f.requireLostPaths("nowhere")
	if expected := []string{"nowhere"}; !slices.Equal(f.peerRequests, expected) {
		t.Errorf("expected the peers to be asked for %q, actual %q", expected, f.peerRequests)
	}
}

func TestMissingFileIsPendingUntilEverySourceWasAsked(t *testing.T) {
	f := newFixture(t)
	f.CommitGeneration(map[string]string{"a": "lost"})
	f.loseContents("lost")
	lostHash := origintest.HashContent("lost")
	if !f.ReportMissing(lostHash) || len(f.config.Requests) != 1 {
		t.Fatal("expected a new loss to be pending and to request a pass")
	}
	<-f.config.Requests
	testcheck.RequireNoError(t, f.restoreContents(t.Context()))
	if f.ReportMissing(lostHash) || f.ReportMissing(origintest.HashContent("unknown")) || len(f.config.Requests) != 0 {
		t.Error("expected neither a known loss nor unknown content to be pending or to request a pass")
	}
}

func TestWithdrawnFileIsRestoredOnlyAfterTheUndo(t *testing.T) {
	f := newFixture(t)
	f.CommitGeneration(map[string]string{"a": "withdrawn"})
	f.loseContents("withdrawn")
	f.writeFile(f.archiveDirectory, "a", "withdrawn")
	contentHash := origintest.HashContent("withdrawn")
	f.swarm.Roster.SetWithdrawal(contentHash, "")
	testcheck.RequireNoError(t, f.config.States.Merge(f.swarm.NewState(nil)))
	testcheck.RequireNoError(t, f.restoreContents(t.Context()))
	if f.requireLostPaths(); f.Store.IsComplete(contentHash) {
		t.Fatal("expected a withdrawn file to stay deleted")
	}
	f.swarm.Roster.RemoveWithdrawal(contentHash)
	f.swarm.Roster.Sequence++
	testcheck.RequireNoError(t, f.config.States.Merge(f.swarm.NewState(nil)))
	if f.RestoreAfterUndo(t.Context(), []index.Hash{contentHash}); !f.Store.IsComplete(contentHash) {
		t.Error("expected the file after the undo")
	}
}

func TestRestoreFromReplicasFetchesOnlyWhatAReplicaHas(t *testing.T) {
	f := newFixture(t)
	f.CommitGeneration(map[string]string{"archived": "1", "replicated": "2"})
	f.loseContents("1", "2")
	f.writeFile(f.archiveDirectory, "archived", "1")
	f.addToReplica("2")
	missing, err := f.FindMissing(t.Context())
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, f.RestoreFromReplicas(t.Context(), missing))
	testcheck.RequireNoError(t, f.RefreshLostFiles(t.Context()))
	f.requireLostPaths("archived")
}
