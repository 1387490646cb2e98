package exchange

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
)

func TestHolderOfOneCorruptFileIsNotBanned(t *testing.T) {
	for _, size := range []int{2 << 20, 32 << 20} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			warmup, damaged, intact := storetest.GenerateBlob(
				1,
				32<<20,
			), storetest.GenerateBlob(
				10_000,
				size,
			), storetest.GenerateBlob(
				20_000,
				100,
			)
			holder, receiver := startNode(t, false, "", warmup, damaged, intact), startNode(t, false, "")
			// High rates allow long queues, and the holder has earned no credit at the receiver.
			intermediate := startNode(t, false, "")
			intermediate.AddSession(intermediate.dialNode(t, holder))
			intermediate.fetchAndCompare(t, warmup)
			receiver.AddSession(receiver.dialNode(t, intermediate))
			receiver.fetchAndCompare(t, warmup)

			file, _ := holder.config.Store.AcquireHash(damaged.SHA256)
			content, err := os.ReadFile(file.Path())
			testcheck.RequireNoError(t, err)
			clear(content[:size])
			testcheck.RequireNoError(t, os.WriteFile(file.Path(), content, 0o600))
			file.Release()

			receiver.AddSession(receiver.dialNode(t, holder))
			var fetch sync.WaitGroup
			fetch.Go(func() { receiver.fetchAndCompare(t, damaged) })
			testcheck.WaitUntil(
				t,
				"the holder deletes the corrupt file",
				func() bool { return !holder.config.Store.IsComplete(damaged.SHA256) },
			)
			receiver.AddSession(receiver.dialNode(t, startNode(t, false, "", damaged)))
			fetch.Wait()
			if receiver.bans.countBanned() > 0 {
				t.Fatal("expected no ban of the holder")
			}
			receiver.fetchAndCompare(t, intact)
		})
	}
}
