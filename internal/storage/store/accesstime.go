package store

import (
	"maps"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
)

// accessTimeQueue holds the uses of blobs that are not on the disk yet, so that no reader waits for a write.
type accessTimeQueue struct {
	mutex     sync.Mutex
	pending   map[index.Hash]int64 // Unix nanoseconds
	isWriting bool
}

// recordUse sets the access time of a complete blob.
func (s *Store) recordUse(contentHash index.Hash) {
	queue := &s.disk.accessTimes
	queue.mutex.Lock()
	wasWriting := queue.isWriting
	if !wasWriting {
		queue.pending, queue.isWriting = map[index.Hash]int64{}, true
	}
	queue.pending[contentHash] = time.Now().UnixNano()
	queue.mutex.Unlock()
	if !wasWriting {
		s.startTask(s.disk.writeAccessTimes)
	}
}

func (d *disk) writeAccessTimes() {
	queue := &d.accessTimes
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for len(queue.pending) > 0 {
		written := maps.Clone(queue.pending)
		queue.mutex.Unlock()
		for contentHash, accessTime := range written {
			// A failure affects only the eviction order.
			_ = os.Chtimes(d.formatBlobPath(contentHash), time.Unix(0, accessTime), time.Time{})
		}
		queue.mutex.Lock()
		maps.DeleteFunc(queue.pending, func(contentHash index.Hash, accessTime int64) bool {
			return written[contentHash] == accessTime
		})
	}
	queue.isWriting = false
}

// readAccessTime returns the last use of a blob in Unix nanoseconds, or zero if its file is missing.
func (d *disk) readAccessTime(contentHash index.Hash) int64 {
	d.accessTimes.mutex.Lock()
	accessTime, isPending := d.accessTimes.pending[contentHash]
	d.accessTimes.mutex.Unlock()
	var status unix.Stat_t
	if unix.Stat(d.formatBlobPath(contentHash), &status) != nil {
		return 0
	}
	if isPending {
		return accessTime
	}
	return status.Atim.Nano()
}
