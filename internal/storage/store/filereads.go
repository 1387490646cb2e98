package store

import "sync"

// maxFileReadCount limits the concurrent reads of one file, so that a file whose reads block leaves slots to others.
const maxFileReadCount = maxOpenFiles / 8

// fileReadLimiter enforces maxFileReadCount. Its zero value is ready for use.
type fileReadLimiter struct {
	mutex sync.Mutex
	// files has an element for each path with a running or waiting read.
	files map[string]*fileReads
}

type fileReads struct {
	slots chan struct{}
	// readCount is guarded by fileReadLimiter.mutex.
	readCount int
}

func (l *fileReadLimiter) acquireSlot(path string) (release func()) {
	l.mutex.Lock()
	if l.files == nil {
		l.files = map[string]*fileReads{}
	}
	reads := l.files[path]
	if reads == nil {
		reads = &fileReads{slots: make(chan struct{}, maxFileReadCount)}
		l.files[path] = reads
	}
	reads.readCount++
	l.mutex.Unlock()
	reads.slots <- struct{}{}
	return func() {
		<-reads.slots
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if reads.readCount--; reads.readCount == 0 {
			delete(l.files, path)
		}
	}
}
