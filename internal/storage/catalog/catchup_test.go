package catalog

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// createLaggingPeer returns an origin with two sections and a peer that is lag generations behind.
func createLaggingPeer(t *testing.T, lag int) (*publisher, *Catalog, index.Head) {
	origin, peer := newPublisher(t, createCatalog(t)), createCatalog(t)
	head := origin.publishChanges(append(origin.createEntries("", 300), origin.createEntries("amd64", 300)...))
	origin.updatePeer(peer, nil)
	for range lag {
		head = origin.publishChanges(append(origin.createEntries("", 1), origin.createEntries("amd64", 20)...))
		origin.collectObjects()
	}
	return origin, peer, head
}

func TestCatchUpCostsAtMostAsMuchAsJoining(t *testing.T) {
	t.Parallel()
	// With lag 28 only section "" has deltas that are smaller than its snapshot.
	for lag, expectedFetchCount := range map[int]int{
		0: 0, 1: 2, 7: 2 * (7 + 1), 28: 28 + 1 + 1, index.MaxHistoryLength + 2: 2,
	} {
		origin, peer, _ := createLaggingPeer(t, lag)
		joinCost := origin.updatePeer(createCatalog(t), nil)
		if cost := origin.updatePeer(peer, nil); cost > joinCost || len(origin.fetched) != expectedFetchCount {
			t.Errorf("lag %d: expected %d objects of at most %d bytes, actual %d of %d",
				lag, expectedFetchCount, joinCost, len(origin.fetched), cost)
		}
		requireEntries(t, peer.Reader, listEntries(t, origin.Reader))
	}
}

func TestCatchUpFetchesAllDeltasConcurrently(t *testing.T) {
	t.Parallel()
	const lag = 5
	origin, peer, head := createLaggingPeer(t, lag)
	var barrier sync.WaitGroup
	barrier.Add(lag * len(head.Sections))
	incoming, err := peer.CatchUp(t.Context(), head, nil,
		func(ctx context.Context, object index.Location) (io.ReadCloser, error) {
			if !slices.ContainsFunc(head.Sections, func(section index.Section) bool {
				return section.History == object.Blob
			}) {
				barrier.Done()
				barrier.Wait()
			}
			return origin.fetchObject(ctx, object)
		})
	testcheck.RequireNoError(t, err)
	requireEntries(t, incoming.Reader, listEntries(t, origin.Reader))
}

func TestCatchUpSurvivesLossOfAnyDeltaOrHistory(t *testing.T) {
	t.Parallel()
	const lag = 3
	for objectIndex := range 2 * (lag + 2) {
		origin, peer, head := createLaggingPeer(t, lag)
		objects, err := ListObjects(t.Context(), head, origin.fetchObject)
		testcheck.RequireNoError(t, err)
		delete(origin.objects, objects[objectIndex].SHA256)
		origin.updatePeer(peer, nil)
		requireEntries(t, peer.Reader, listEntries(t, origin.Reader))
	}
}

func TestFailedCatchUpKeepsCurrentGeneration(t *testing.T) {
	t.Parallel()
	origin, peer, head := createLaggingPeer(t, 1)
	expected := listEntries(t, peer.Reader)
	deltaHash := head.Sections[1].Delta.SHA256
	delta := origin.objects[deltaHash]
	for offset := range delta {
		origin.objects[deltaHash] = bytes.Clone(delta)
		origin.objects[deltaHash][offset] ^= 1
		if _, err := peer.CatchUp(t.Context(), head, nil, origin.fetchObject); err == nil {
			t.Fatalf("corruption at offset %d: expected an error", offset)
		}
	}
	clear(origin.objects)
	_, err := peer.CatchUp(t.Context(), head, nil, origin.fetchObject)
	testcheck.RequireError(t, err, errUnavailable)
	requireEntries(t, peer.Reader, expected)
}

func TestCatchUpRefusesOlderAndConflictingHeads(t *testing.T) {
	t.Parallel()
	origin, peer, conflictingHead := createLaggingPeer(t, 1)
	olderHead, _ := peer.Head()
	origin.updatePeer(peer, nil)
	peer = reopenCatalog(t, peer)
	conflictingHead.NextPieceNumber++
	for _, head := range []index.Head{olderHead, conflictingHead} {
		_, err := peer.CatchUp(t.Context(), head, nil, origin.fetchObject)
		testcheck.RequireError(t, err, ErrStaleHead)
		if peer.NeedsCatchUp(head, nil) {
			t.Errorf("generation %d: expected NeedsCatchUp to be false", head.Generation)
		}
	}
}

func TestCatchUpReplacesForkedGenerationWithSnapshot(t *testing.T) {
	t.Parallel()
	origin, _, _ := createLaggingPeer(t, 3)
	fork, peer := newPublisher(t, createCatalog(t)), createCatalog(t)
	fork.publishChanges([]index.Entry{fork.createEntry("forked", "")})
	fork.updatePeer(peer, nil)
	origin.updatePeer(peer, nil)
	requireEntries(t, peer.Reader, listEntries(t, origin.Reader))
}

func TestAddingSectionFetchesOnlyItsSnapshot(t *testing.T) {
	t.Parallel()
	origin, _, head := createLaggingPeer(t, 2)
	peer := createCatalog(t)
	selectNone := func(string) bool { return false }
	origin.updatePeer(peer, selectNone)
	if peer.NeedsCatchUp(head, selectNone) || !peer.NeedsCatchUp(head, nil) {
		t.Fatal("expected NeedsCatchUp only for the wider filter")
	}
	if cost := origin.updatePeer(peer, nil); cost != head.Sections[1].Snapshot.Size {
		t.Errorf("expected %d fetched bytes, actual %d", head.Sections[1].Snapshot.Size, cost)
	}
	requireEntries(t, peer.Reader, listEntries(t, origin.Reader))
}

// countdownContext is canceled from a given call of Err on. Each transaction makes one call.
type countdownContext struct {
	context.Context
	remainingCallCount atomic.Int64
}

func (c *countdownContext) Err() error {
	if c.remainingCallCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

func TestRestartAfterAnyStagingTransactionKeepsCurrentGeneration(t *testing.T) {
	t.Parallel()
	origin, peer, _ := createLaggingPeer(t, 0)
	expected := listEntries(t, peer.Reader)
	entries := origin.createEntries("amd64", 2*rowBatchSize+1)
	head := origin.publishChanges(entries)
	for callCount, isStaged := int64(0), false; !isStaged; callCount++ {
		ctx := &countdownContext{Context: context.WithoutCancel(t.Context())}
		ctx.remainingCallCount.Store(callCount)
		_, err := peer.CatchUp(ctx, head, nil, origin.fetchObject)
		if isStaged = err == nil && callCount > 0; !isStaged {
			testcheck.RequireError(t, err, context.Canceled)
		}
		peer = reopenCatalog(t, peer)
		requireEntries(t, peer.Reader, expected)
	}
	origin.updatePeer(peer, nil)
	requireEntries(t, peer.Reader, listEntries(t, origin.Reader))
	for _, entry := range entries {
		if record, _, err := peer.LookupHash(entry.SHA256); !record.Equal(entry) {
			t.Fatalf("expected %+v, actual %+v, error %v", entry, record, err)
		}
	}
}
