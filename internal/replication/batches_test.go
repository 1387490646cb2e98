package replication

import (
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
)

func TestOnlyACompetingUploadHasManySmallBatches(t *testing.T) {
	blobs := slices.Repeat([]index.Blob{{Size: 1 << 20}}, 32)
	for _, test := range []struct {
		mayCompete, hasCompeted bool
		expectedCount           int
	}{{false, false, 2}, {true, false, uploadConcurrency + 2}, {true, true, 32}} {
		queue, count := newBatchQueue(blobs, test.mayCompete), 0
		for len(queue.takeBatch(test.hasCompeted)) > 0 {
			count++
		}
		if count != test.expectedCount {
			t.Errorf("%+v: actual count %d", test, count)
		}
	}
}
