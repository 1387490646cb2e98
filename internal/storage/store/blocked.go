package store

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// mutationList holds the start times of the disk mutations in progress, oldest first.
type mutationList struct {
	mutex      sync.Mutex
	startTimes list.List
	endedCount int64
}

func (l *mutationList) addMutation() *list.Element {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.startTimes.PushBack(time.Now())
}

func (l *mutationList) removeMutation(mutation *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTimes.Remove(mutation)
	l.endedCount++
}

// MeasureBlockedTime returns the age of the oldest write, sync or rename in progress, or zero if there is none.
func (s *Store) MeasureBlockedTime() time.Duration {
	mutations := &s.disk.mutations
	mutations.mutex.Lock()
	defer mutations.mutex.Unlock()
	if oldest := mutations.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// byteCounter is an [io.Writer] that counts and discards its input.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// CountHashedBytes increases while a verification or a rebuild reads files.
func (s *Store) CountHashedBytes() int64 { return s.disk.hashedBytes.Load() }

// CountMutations returns the number of writes, syncs and renames that have ended.
func (s *Store) CountMutations() int64 {
	mutations := &s.disk.mutations
	mutations.mutex.Lock()
	defer mutations.mutex.Unlock()
	return mutations.endedCount
}
