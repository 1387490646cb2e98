package latedelta

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

const roundTripTime = 100 * time.Millisecond

// fixture is a resolver whose tracker answers each query with documents.
type fixture struct {
	*Resolver
	key                       ed25519.PrivateKey
	documents                 map[index.DeltaID][]byte
	isConnected, ignoresQuery bool
	queryCount                int
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{
		key: ed25519.NewKeyFromSeed(make([]byte, 32)), documents: map[index.DeltaID][]byte{}, isConnected: true,
	}
	certificate := index.KeyCertificate{SigningKey: index.DerivePublicKey(f.key)}
	f.Resolver = New(Config{
		Swarm: &index.Swarm{}, Catalog: peertest.NewArchive(t).Catalog.Reader, Logger: slog.New(slog.DiscardHandler),
		ReadState: func() *index.SignedState {
			return &index.SignedState{Certificate: &index.SignedCertificate{KeyCertificate: certificate}}
		},
		SendQuery: func(ids []index.DeltaID, serial uint64) (isConnected bool) {
			if f.queryCount++; len(ids) > trackerwire.MaxLateDeltaCount {
				t.Errorf("IDs in a query: expected at most %d, actual %d", trackerwire.MaxLateDeltaCount, len(ids))
			}
			var documents [][]byte
			for _, id := range ids {
				if f.documents[id] != nil {
					documents = append(documents, f.documents[id])
				}
			}
			if f.isConnected && !f.ignoresQuery {
				time.AfterFunc(roundTripTime, func() { f.HandleResults(documents, serial) })
			}
			return f.isConnected
		},
	})
	return f
}

func (f *fixture) addResult(key ed25519.PrivateKey, pending index.Entry) {
	result := index.LateDelta{ID: index.DeriveDeltaID(pending.Path), Segments: index.DeltaSegments{{Size: 7}}}
	f.documents[result.ID] = f.config.Swarm.SignLateDelta(key, result)
}

func TestFetchResultsTakesOneRoundTripAndAcceptsOnlyTheSigningKey(t *testing.T) {
	for name, test := range map[string]struct {
		prepare          func(*fixture, index.Entry)
		expectedDuration time.Duration
		expectsResult    bool
	}{
		"built": {func(f *fixture, entry index.Entry) {
			f.addResult(f.key, entry)
		}, queryDelay + roundTripTime, true},
		"pending": {func(*fixture, index.Entry) {}, queryDelay + roundTripTime, false},
		"other key": {func(f *fixture, entry index.Entry) {
			f.addResult(ed25519.NewKeyFromSeed(f.key[32:]), entry)
		}, queryDelay + roundTripTime, false},
		"no tracker":     {func(f *fixture, _ index.Entry) { f.isConnected = false }, queryDelay, false},
		"silent tracker": {func(f *fixture, _ index.Entry) { f.ignoresQuery = true }, answerTimeout, false},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f, entry, startTime := newFixture(t), index.Entry{Path: "delta"}, time.Now()
			test.prepare(f, entry)
			f.FetchResults(t.Context(), []index.Entry{entry})
			resolved, isKnown := f.Resolve(entry)
			if time.Since(startTime) != test.expectedDuration || isKnown != test.expectsResult ||
				isKnown && resolved[0].Size != 7 {
				t.Errorf("%s: expected %+v, actual %+v after %v", name, test, resolved, time.Since(startTime))
			}
		})
	}
}

func TestEveryDeltaOfALargeUpgradeIsQueried(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := newFixture(t)
		entries := make([]index.Entry, 2*trackerwire.MaxLateDeltaCount+1)
		for entryIndex := range entries {
			entries[entryIndex].Path = fmt.Sprint(entryIndex)
			f.addResult(f.key, entries[entryIndex])
		}
		f.FetchResults(t.Context(), entries)
		for _, entry := range entries {
			if _, isKnown := f.Resolve(entry); !isKnown {
				t.Fatalf("delta %s: expected a result, actual none after %d queries", entry.Path, f.queryCount)
			}
		}
	})
}

func TestWaitContinuesAtTheNextTracker(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f, entry := newFixture(t), index.Entry{Path: "delta"}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		go func() {
			time.Sleep(time.Minute)
			synctest.Wait()
			f.addResult(f.key, entry)
			f.HandleConnect()
		}()
		f.WaitForAny(ctx, []index.Entry{entry})
		if _, isKnown := f.Resolve(entry); !isKnown || f.queryCount != 2 {
			t.Errorf("expected a result after 2 queries, actual %t after %d", isKnown, f.queryCount)
		}
	})
}

func TestSilentOrAbsentTrackerDoesNotEndTheWait(t *testing.T) {
	const expectedDuration = time.Minute
	for _, isConnected := range []bool{true, false} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f, entry, startTime := newFixture(t), index.Entry{Path: "delta"}, time.Now()
			f.isConnected, f.ignoresQuery = isConnected, true
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			f.WaitForAny(ctx, []index.Entry{entry})
			if _, isKnown := f.Resolve(entry); isKnown || time.Since(startTime) != expectedDuration {
				t.Errorf("connected %t: expected a wait of %v, actual %v with isKnown %t",
					isConnected, expectedDuration, time.Since(startTime), isKnown)
			}
			f.HandleConnect()
			if _, isKnown := f.Resolve(entry); isKnown {
				t.Error("at the next tracker: expected a pending delta, actual an absent one")
			}
		})
	}
}
