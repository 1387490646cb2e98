package mirror

import (
	"testing"
	"time"
)

func TestMissOfARetiredFileAppliesOnlyToRetiredFiles(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		mirror := f.startMirrors(f.startServer(f).url, f)[0]
		missing, first, second := f.publishBlob(100), f.publishBlob(100), f.publishBlob(100)
		missing.location.IsRetired, first.location.IsRetired, second.location.IsRetired = true, true, true
		first.location.Generation--
		f.files.Delete(missing.location.Paths[0])
		for range minRetiredMissCount {
			checkError(t, missing.fetchAll(Mirrors), ErrNotFound)
		}
		checkError(t, f.publishBlob(100).fetchAll(Mirrors), nil)
		checkError(t, first.fetchAll(Mirrors), ErrNotFound)
		checkCount(t, "requests", mirror.requestCount.Load(), minRetiredMissCount+1)

		// After the delivery of a retired file, a miss excludes no other one.
		time.Sleep(staleDuration)
		checkError(t, first.fetchAll(Mirrors), nil)
		checkError(t, missing.fetchAll(Mirrors), ErrNotFound)
		checkError(t, second.fetchAll(Mirrors), nil)
	})
}
