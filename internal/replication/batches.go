package replication

import (
	"sync"

	"pkgswarm/internal/format/index"
)

const (
	// A replica gets its files in batches, each with one round of syncs.
	uploadConcurrency = 8
	maxBatchFileCount = 128
	maxBatchSize      = 16 << 20
	// An upload that may compete for the origin's link has smaller batches, so that another replica can fetch most of
	// them before it ends.
	minBatchCount = 32
	minBatchSize  = 1 << 20
)

// batchQueue divides the blobs of one upload. It is safe for concurrent use.
type batchQueue struct {
	smallSize int64

	mutex      sync.Mutex
	blobs      []index.Blob
	batchCount int
}

// newBatchQueue returns a queue whose batches are never small unless mayCompete is set.
func newBatchQueue(blobs []index.Blob, mayCompete bool) *batchQueue {
	queue := &batchQueue{smallSize: maxBatchSize, blobs: blobs}
	if mayCompete {
		queue.smallSize = min(max(sumSizes(blobs)/minBatchCount, minBatchSize), maxBatchSize)
	}
	return queue
}

// takeBatch returns no blob at the end. The first batch of each connection is small, and later ones with hasCompeted.
func (q *batchQueue) takeBatch(hasCompeted bool) (batch []index.Blob) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size := int64(maxBatchSize)
	if q.batchCount++; q.batchCount <= uploadConcurrency || hasCompeted {
		size = q.smallSize
	}
	batch, q.blobs = cutBatch(q.blobs, size)
	return batch
}

// cutBatch returns the first batch of blobs, and the rest. A blob above batchSize has a batch of its own.
func cutBatch(blobs []index.Blob, batchSize int64) (batch, rest []index.Blob) {
	count, size := 0, int64(0)
	for ; count < min(len(blobs), maxBatchFileCount) && (count == 0 || size+blobs[count].Size <= batchSize); count++ {
		size += blobs[count].Size
	}
	return blobs[:count:count], blobs[count:]
}

func splitIntoBatches(blobs []index.Blob) (batches [][]index.Blob) {
	for len(blobs) > 0 {
		var batch []index.Blob
		batch, blobs = cutBatch(blobs, maxBatchSize)
		batches = append(batches, batch)
	}
	return batches
}

func sumSizes(blobs []index.Blob) (size int64) {
	for _, blob := range blobs {
		size += blob.Size
	}
	return size
}
