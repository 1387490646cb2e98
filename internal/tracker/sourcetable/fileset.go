package sourcetable

import (
	"slices"
	"sync"

	"pkgswarm/internal/concurrency/syncmap"
	"pkgswarm/internal/format/index"
)

// fileSet holds a bounded number of files. It approximates LRU eviction with the CLOCK algorithm.
type fileSet struct {
	limit int
	// mutex guards list, evictionIndex and the changes of byKey.
	mutex         sync.Mutex
	byKey         syncmap.Map[index.BlobKey, file]
	list          []*file
	evictionIndex int
}

func (s *fileSet) countFiles() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.list)
}

func (s *fileSet) ensureFile(key index.BlobKey) *file {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f := s.byKey.Load(key); f != nil {
		return f
	}
	f := &file{key: key}
	s.byKey.Swap(key, f)
	if len(s.list) < s.limit {
		s.list = append(s.list, f)
		return f
	}
	for {
		s.evictionIndex = (s.evictionIndex + 1) % len(s.list)
		if victim := s.list[s.evictionIndex]; !victim.isReferenced.Swap(false) {
			// A change that is still being made to the victim is evicted with it.
			s.byKey.CompareAndDelete(victim.key, victim)
			s.list[s.evictionIndex] = f
			return f
		}
	}
}

// removeFile moves the last file to fileIndex. The caller holds s.mutex and that of the file.
func (s *fileSet) removeFile(fileIndex int) {
	f, lastIndex := s.list[fileIndex], len(s.list)-1
	f.isRemoved = true
	s.byKey.CompareAndDelete(f.key, f)
	s.list[fileIndex] = s.list[lastIndex]
	s.list = slices.Delete(s.list, lastIndex, lastIndex+1)
}

// lockFile returns the locked file without departed members. An absent file is added if mayAdd is set, or else nil.
func (t *Table) lockFile(key index.BlobKey, mayAdd bool) *file {
	for {
		f := t.files.byKey.Load(key)
		switch {
		case f == nil && !mayAdd:
			return nil
		case f == nil:
			f = t.files.ensureFile(key)
		case !f.isReferenced.Load():
			f.isReferenced.Store(true)
		}
		f.mutex.Lock()
		if !f.isRemoved {
			t.removeDepartedMembers(f)
			return f
		}
		f.mutex.Unlock()
	}
}

func (t *Table) removeDepartedMembers(f *file) {
	checkedCount, departureCount := f.departureCount, t.departureCount.Load()
	if checkedCount == departureCount {
		return
	}
	f.departureCount = departureCount
	hasDeparted := func(m member) bool {
		return t.findLastDeparture(m.tag).Load() > checkedCount && m.peer.hasDeparted.Load()
	}
	f.holders, f.downloaders = slices.DeleteFunc(f.holders, hasDeparted), slices.DeleteFunc(f.downloaders, hasDeparted)
	f.clearSurplus()
	if f.leaseHolder != nil && f.leaseHolder.hasDeparted.Load() {
		f.leaseHolder = nil
	}
}
