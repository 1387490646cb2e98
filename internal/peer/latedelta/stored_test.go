package latedelta

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

func TestSavedResultOfStoredDeltaSurvivesRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, pending := newFixture(t), index.Entry{Path: "pending"}
		f.config.Path = filepath.Join(t.TempDir(), "late-deltas.json")
		// An empty catalog cannot show that the entry is obsolete.
		f.config.Catalog = peertest.OpenCatalog(t).Reader
		blob, _, err := index.HashBlob(strings.NewReader(strings.Repeat("delta", 1<<20)), 5<<20)
		testcheck.RequireNoError(t, err)
		result := index.LateDelta{ID: index.DeriveDeltaID(pending.Path), Segments: index.DeltaSegments{blob}}
		f.documents[result.ID] = f.config.Swarm.SignLateDelta(f.key, result)
		f.FetchResults(t.Context(), []index.Entry{pending})
		expected, _ := f.Resolve(pending)
		testcheck.RequireNoError(t, f.SaveResults())
		for _, isStored := range []bool{true, false} {
			f.config.IsStored = func(index.Hash) bool { return isStored }
			restarted := New(f.config)
			actual, isKnown := restarted.Resolve(pending)
			if isKnown != isStored || restarted.IsLive(blob.SHA256) != isStored ||
				isKnown && actual[0].Blob != expected[0].Blob {
				t.Errorf("stored %t: expected %+v, actual %+v, known %t", isStored, expected[0], actual[0], isKnown)
			}
		}
		testcheck.RequireNoError(t, os.WriteFile(f.config.Path, []byte("{"), 0o600))
		if _, isKnown := New(f.config).Resolve(pending); isKnown {
			t.Error("damaged file: expected no result, actual one")
		}
	})
}
