package generation

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

// publishRelease adds a generation with enough constant files that its deltas are smaller than its snapshot.
func (f *fixture) publishRelease(releaseContent string) *index.SignedState {
	contents := map[string]string{releasePath: releaseContent, indexPath: "constant"}
	for fileIndex := range 50 {
		contents[fmt.Sprint("pool/", fileIndex)] = fmt.Sprint(fileIndex)
	}
	return f.archive.Publish(contents)
}

func (f *fixture) announceState(state *index.SignedState) {
	testcheck.RequireNoError(f.t, f.config.States.Merge(state))
	f.NotifyChange()
	synctest.Wait()
}

func TestLaggingPeerFetchesItsIndexesBeforeTheHistoryUnlessTheyCouldEvict(t *testing.T) {
	const maxStoreSize = 1 << 20
	for releaseSize, isExpected := range map[int]bool{100: true, maxStoreSize / 2: false} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSwitcher(t, false, store.Options{MaxSize: maxStoreSize})
			f.announceState(f.publishRelease("first"))
			f.publishRelease("second")
			state := f.publishRelease(strings.Repeat("x", releaseSize))
			f.unavailableHashes.Store(state.Head.Sections[0].History.SHA256, true)
			f.announceState(state)

			f.requireGeneration(1)
			if isStored := f.config.Store.IsComplete(f.archive.FindEntry(releasePath).SHA256); isStored != isExpected {
				t.Errorf("index of %d bytes is stored: expected %t, actual %t", releaseSize, isExpected, isStored)
			}
		})
	}
}

func TestEarlyFetchDelaysNoCommitAndContinuesUntilCanceled(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSwitcher(t, false, store.Options{})
		state := f.publishRelease("first")
		f.unavailableHashes.Store(f.archive.FindEntry(releasePath).SHA256, true)
		f.announceState(state)
		f.requireGeneration(1)
		for _, expectedCount := range []int64{1, 0} {
			if actualCount := f.downloadCount.Load(); actualCount != expectedCount {
				t.Errorf("running downloads: expected %d, actual %d", expectedCount, actualCount)
			}
			f.CancelEarlyFetch(releasePath)
			synctest.Wait()
		}
	})
}
