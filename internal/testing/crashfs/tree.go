package crashfs

import (
	"maps"
	"slices"
	"syscall"
	"time"
)

const pageSize = 4096

// page is immutable once it is durable.
type page [pageSize]byte

// content is one version of an inode: the pages of a file, or the entries of a directory.
type content struct {
	size    int64
	pages   map[int64]*page
	entries map[string]*inode
}

func newContent() content { return content{pages: map[int64]*page{}, entries: map[string]*inode{}} }

// setSize sets the size, and clears all bytes beyond it.
func (c *content) setSize(size int64) {
	c.size = size
	maps.DeleteFunc(c.pages, func(pageIndex int64, _ *page) bool { return pageIndex*pageSize >= size })
	if last := c.pages[size/pageSize]; last != nil {
		cleared := *last
		clear(cleared[size%pageSize:])
		c.pages[size/pageSize] = &cleared
	}
}

type inode struct {
	number                       uint64
	mode, linkCount              uint32
	accessTime, modificationTime time.Time
	linkTarget                   string
	// visible is what processes read, and durable is what a power loss leaves.
	visible, durable content
	dirtyPages       map[int64]bool
	// pendingChanges are the changes to a directory's entries since its last sync.
	pendingChanges []*pendingChange
}

// writeBack stores the selected dirty pages and marks all of them clean.
func (i *inode) writeBack(isSelected func() bool) {
	for _, pageIndex := range slices.Sorted(maps.Keys(i.dirtyPages)) {
		if dirty := i.visible.pages[pageIndex]; dirty != nil && isSelected() {
			i.durable.pages[pageIndex] = dirty
		} else if dirty == nil && pageIndex*pageSize < i.visible.size && isSelected() {
			delete(i.durable.pages, pageIndex)
		}
	}
	clear(i.dirtyPages)
	if isSelected() {
		i.durable.size = i.visible.size
	}
	i.durable.setSize(i.durable.size)
}

// entryName identifies a directory entry.
type entryName struct {
	directory *inode
	name      string
}

// change is an atomic set of directory updates. A nil inode removes the entry.
type change map[entryName]*inode

// pendingChange is a change that is visible but not durable. It is zero once it is durable or lost.
type pendingChange struct {
	updates change
	// predecessors holds the previous change to each entry of updates.
	predecessors []*pendingChange
}

// tree holds the visible and the durable state of all inodes.
type tree struct {
	root       *inode
	inodeCount uint64
	usedBytes  int64
	// pendingChanges are the changes since the last boot, oldest first, and lastChanges the newest of each entry.
	pendingChanges []*pendingChange
	lastChanges    map[entryName]*pendingChange
}

func selectAll() bool { return true }

func newTree() *tree {
	t := &tree{lastChanges: map[entryName]*pendingChange{}}
	t.root = t.createInode(syscall.S_IFDIR | 0o700)
	t.root.linkCount = 1
	return t
}

func (t *tree) createInode(mode uint32) *inode {
	t.inodeCount++
	return &inode{
		number: t.inodeCount, mode: mode, accessTime: time.Now(), modificationTime: time.Now(),
		visible: newContent(), durable: newContent(), dirtyPages: map[int64]bool{},
	}
}

// updateInode runs update and accounts for the pages that it allocates or frees.
func (t *tree) updateInode(updated *inode, update func()) {
	countBytes := func() int64 {
		return int64(min(updated.linkCount, 1)) * int64(len(updated.visible.pages)) * pageSize
	}
	t.usedBytes -= countBytes()
	update()
	t.usedBytes += countBytes()
}

// writeData returns the number of bytes written before capacity was exhausted.
func (t *tree) writeData(file *inode, data []byte, offset, capacity int64) (writtenCount int) {
	for writtenCount < len(data) {
		pageIndex, written := offset/pageSize, new(page)
		if previous := file.visible.pages[pageIndex]; previous != nil {
			*written = *previous
		} else if t.usedBytes+pageSize > capacity {
			break
		}
		length := copy(written[offset%pageSize:], data[writtenCount:])
		writtenCount, offset = writtenCount+length, offset+int64(length)
		t.updateInode(file, func() { file.visible.pages[pageIndex] = written })
		file.dirtyPages[pageIndex], file.visible.size, file.modificationTime = true, max(
			file.visible.size,
			offset,
		), time.Now()
	}
	return writtenCount
}

// punchHole frees the pages of file from firstIndex up to endIndex.
func (t *tree) punchHole(file *inode, firstIndex, endIndex int64) {
	t.updateInode(file, func() {
		for pageIndex := range file.visible.pages {
			if pageIndex >= firstIndex && pageIndex < endIndex {
				delete(file.visible.pages, pageIndex)
				file.dirtyPages[pageIndex] = true
			}
		}
	})
}

func setEntry(entries map[string]*inode, name string, target *inode) {
	entries[name] = target
	if target == nil {
		delete(entries, name)
	}
}

func (t *tree) applyChange(applied change) {
	pending := &pendingChange{updates: applied}
	for entry, target := range applied {
		if predecessor := t.lastChanges[entry]; predecessor != nil {
			pending.predecessors = append(pending.predecessors, predecessor)
		}
		t.lastChanges[entry] = pending
		entry.directory.pendingChanges = append(entry.directory.pendingChanges, pending)
		if previous := entry.directory.visible.entries[entry.name]; previous != nil {
			t.updateInode(previous, func() { previous.linkCount-- })
		}
		if target != nil {
			t.updateInode(target, func() { target.linkCount++ })
		}
		setEntry(entry.directory.visible.entries, entry.name, target)
	}
	t.pendingChanges = append(t.pendingChanges, pending)
}

// persistChanges makes changes durable, with the earlier changes to each entry that these involve.
func persistChanges(changes ...*pendingChange) {
	for _, pending := range changes {
		persistChanges(pending.predecessors...)
		for entry, target := range pending.updates {
			setEntry(entry.directory.durable.entries, entry.name, target)
		}
		*pending = pendingChange{}
	}
}

// syncDirectory makes the entries of directory durable. Its cost must not depend on other directories,
// whose changes stay pending for good if they are deleted without a sync.
func syncDirectory(directory *inode) {
	persistChanges(directory.pendingChanges...)
	directory.pendingChanges = nil
}

// visitInodes calls visit for parent, and then once for each visible name below it.
func visitInodes(parent *inode, visit func(*inode)) {
	visit(parent)
	for _, name := range slices.Sorted(maps.Keys(parent.visible.entries)) {
		visitInodes(parent.visible.entries[name], visit)
	}
}

func (t *tree) syncAll() {
	persistChanges(t.pendingChanges...)
	visitInodes(t.root, func(visited *inode) { visited.writeBack(selectAll) })
}

// discardUnsynced makes the durable state visible, after it has added each unsynced part for which survives returns
// true.
func (t *tree) discardUnsynced(survives func() bool) {
	for _, pending := range slices.Backward(t.pendingChanges) {
		for range len(pending.updates) {
			if survives() {
				persistChanges(pending)
				break
			}
		}
		*pending = pendingChange{}
	}
	clear(t.lastChanges)
	t.pendingChanges, t.usedBytes = nil, 0
	isRestored := map[*inode]bool{}
	visitInodes(t.root, func(visited *inode) {
		if !isRestored[visited] {
			visited.writeBack(survives)
			visited.visible = content{
				visited.durable.size,
				maps.Clone(visited.durable.pages),
				maps.Clone(visited.durable.entries),
			}
			isRestored[visited], visited.linkCount = true, 0
		}
		t.updateInode(visited, func() { visited.linkCount++ })
	})
}
