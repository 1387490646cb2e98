package delta

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// ThreadBudget counts the threads that rebuild, so that parts use only idle ones for their groups of kernel modules.
// It never delays a part. It is safe for concurrent use, and a nil budget has no idle threads.
type ThreadBudget struct {
	limit, busyCount atomic.Int32
}

// NewThreadBudget returns a budget of threadCount threads.
func NewThreadBudget(threadCount int) *ThreadBudget {
	b := &ThreadBudget{}
	b.SetLimit(threadCount)
	return b
}

// SetLimit changes the number of threads. A group that has started keeps its thread.
func (b *ThreadBudget) SetLimit(threadCount int) { b.limit.Store(int32(threadCount)) }

// addBusy changes the number of busy threads, and reports whether it is then within the limit.
func (b *ThreadBudget) addBusy(change int32) bool {
	return b != nil && b.busyCount.Add(change) <= b.limit.Load()
}

// forEach calls visit with each index below count until the first error, on the calling thread and on idle ones.
func (b *ThreadBudget) forEach(count int, visit func(index int) error) error {
	var mutex sync.Mutex
	var firstError error
	var helpers sync.WaitGroup
	nextIndex := 0
	// takeIndex records err, and returns the next index if there is one.
	takeIndex := func(err error, continues bool) (int, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if firstError = cmp.Or(firstError, err); firstError != nil || nextIndex == count || !continues {
			return 0, false
		}
		nextIndex++
		return nextIndex - 1, true
	}
	for index, hasIndex := takeIndex(nil, true); hasIndex; index, hasIndex = takeIndex(visit(index), true) {
		for helperCount := count - 1 - index; helperCount > 0; helperCount-- {
			if !b.addBusy(1) {
				b.addBusy(-1)
				break
			}
			helpers.Go(func() {
				defer b.addBusy(-1)
				for index, hasIndex := takeIndex(nil, true); hasIndex; {
					err := visit(index)
					index, hasIndex = takeIndex(err, b.addBusy(0))
				}
			})
		}
	}
	helpers.Wait()
	return firstError
}
