package gateway

import "sync"

// queue is a FIFO that is safe for concurrent use. Unlike a buffered channel, it takes memory only for its
// present items. The garbage collector would scan the whole buffer of every idle connection.
type queue[Item any] struct {
	mutex sync.Mutex
	items []Item
}

func (q *queue[Item]) pushItem(item Item) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
}

func (q *queue[Item]) popItem() (item Item, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.items) == 0 {
		return item, false
	}
	item, q.items[0] = q.items[0], item
	if q.items = q.items[1:]; len(q.items) == 0 {
		q.items = nil
	}
	return item, true
}

func (q *queue[Item]) countItems() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items)
}
