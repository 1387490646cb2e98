package crashfs

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	sectorSize    = 512
	maxNameLength = 255
)

// node serves the FUSE requests for one inode during one boot. The kernel has
// already checked permissions, types and the existence of names.
type node struct {
	fs.Inode
	fileSystem *FileSystem
	inode      *inode
	bootCount  int
}

// serveRequest runs handle under the lock, unless the power is off.
func (n *node) serveRequest(handle func() syscall.Errno) (errno syscall.Errno) {
	n.fileSystem.hangLock.RLock()
	defer n.fileSystem.hangLock.RUnlock()
	n.fileSystem.runLocked(func() {
		if errno = syscall.EIO; !n.fileSystem.isPoweredOff && n.bootCount == n.fileSystem.bootCount {
			errno = handle()
		}
	})
	return errno
}

// serveStep is serveRequest for a step on the child called name, or on the node itself if name is empty.
func (n *node) serveStep(operation Operation, name string, handle func(*tree) syscall.Errno) syscall.Errno {
	step := Step{operation, name}
	for parentName, parent := n.Parent(); parent != nil; parentName, parent = parent.Parent() {
		if step.Path != "" {
			parentName += "/"
		}
		step.Path = parentName + step.Path
	}
	return n.serveRequest(func() syscall.Errno {
		fault := None
		if n.fileSystem.injector != nil {
			fault = n.fileSystem.injector(step)
		}
		if fault == None {
			return handle(n.fileSystem.tree)
		}
		n.fileSystem.isPoweredOff = fault == PowerLoss
		if operation == SyncFile && fault != PowerLoss {
			clear(n.inode.dirtyPages)
		}
		return faultErrors[fault]
	})
}

func (i *inode) fillAttributes(attributes *fuse.Attr) {
	*attributes = fuse.Attr{
		Ino: i.number, Mode: i.mode, Nlink: i.linkCount, Size: uint64(i.visible.size),
		Blocks: uint64(len(i.visible.pages)) * pageSize / sectorSize, Blksize: pageSize,
	}
	attributes.SetTimes(&i.accessTime, &i.modificationTime, &i.modificationTime)
}

func (n *node) wrapChild(ctx context.Context, child *inode, out *fuse.EntryOut) *fs.Inode {
	child.fillAttributes(&out.Attr)
	return n.NewInode(
		ctx,
		&node{fileSystem: n.fileSystem, inode: child, bootCount: n.bootCount},
		fs.StableAttr{Mode: child.mode, Ino: child.number},
	)
}

// addEntry gives name to the inode that resolveTarget returns.
func (n *node) addEntry(
	ctx context.Context,
	name string,
	out *fuse.EntryOut,
	resolveTarget func(*tree) *inode,
) (child *fs.Inode, errno syscall.Errno) {
	errno = n.serveStep(Create, name, func(t *tree) syscall.Errno {
		target := resolveTarget(t)
		t.applyChange(change{{n.inode, name}: target})
		child = n.wrapChild(ctx, target, out)
		return 0
	})
	return child, errno
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (child *fs.Inode, errno syscall.Errno) {
	errno = n.serveRequest(func() syscall.Errno {
		target := n.inode.visible.entries[name]
		if target == nil {
			return syscall.ENOENT
		}
		child = n.wrapChild(ctx, target, out)
		return 0
	})
	return child, errno
}

func (n *node) Readdir(context.Context) (fs.DirStream, syscall.Errno) {
	var entries []fuse.DirEntry
	errno := n.serveRequest(func() syscall.Errno {
		for name, child := range n.inode.visible.entries {
			entries = append(entries, fuse.DirEntry{Name: name, Mode: child.mode, Ino: child.number})
		}
		return 0
	})
	return fs.NewListDirStream(entries), errno
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	return n.serveRequest(func() syscall.Errno {
		n.inode.fillAttributes(&out.Attr)
		return 0
	})
}

// Setattr makes modes and times durable at once.
func (n *node) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	setAttributes := func() syscall.Errno {
		if mode, isSet := in.GetMode(); isSet {
			n.inode.mode = n.inode.mode&syscall.S_IFMT | mode
		}
		if accessTime, isSet := in.GetATime(); isSet {
			n.inode.accessTime = accessTime
		}
		if modificationTime, isSet := in.GetMTime(); isSet {
			n.inode.modificationTime = modificationTime
		}
		n.inode.fillAttributes(&out.Attr)
		return 0
	}
	size, isResized := in.GetSize()
	if !isResized {
		return n.serveRequest(setAttributes)
	}
	return n.serveStep(Truncate, "", func(t *tree) syscall.Errno {
		t.updateInode(n.inode, func() { n.inode.visible.setSize(int64(size)) })
		n.inode.dirtyPages[int64(size)/pageSize], n.inode.modificationTime = true, time.Now()
		return setAttributes()
	})
}

func (n *node) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	return n.serveRequest(func() syscall.Errno {
		capacity := n.fileSystem.capacity
		freeCount := uint64(max(0, capacity-n.fileSystem.tree.usedBytes) / pageSize)
		*out = fuse.StatfsOut{
			Blocks:  uint64(capacity / pageSize),
			Bfree:   freeCount,
			Bavail:  freeCount,
			Bsize:   pageSize,
			Frsize:  pageSize,
			NameLen: maxNameLength,
		}
		return 0
	})
}

func (n *node) Mknod(ctx context.Context, name string, mode, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, out, func(t *tree) *inode { return t.createInode(mode) })
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.Mknod(ctx, name, mode|syscall.S_IFDIR, 0, out)
}

func (n *node) Create(
	ctx context.Context,
	name string,
	_, mode uint32,
	out *fuse.EntryOut,
) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, errno := n.Mknod(ctx, name, mode|syscall.S_IFREG, 0, out)
	return child, nil, fuse.FOPEN_KEEP_CACHE, errno
}

func (n *node) Link(
	ctx context.Context,
	target fs.InodeEmbedder,
	name string,
	out *fuse.EntryOut,
) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, out, func(*tree) *inode { return target.(*node).inode })
}

func (n *node) Symlink(ctx context.Context, target, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.addEntry(ctx, name, out, func(t *tree) *inode {
		link := t.createInode(syscall.S_IFLNK | 0o777)
		link.linkTarget = target
		return link
	})
}

func (n *node) Readlink(context.Context) ([]byte, syscall.Errno) {
	return []byte(n.inode.linkTarget), 0
}

func (n *node) Unlink(_ context.Context, name string) syscall.Errno {
	return n.serveStep(Remove, name, func(t *tree) syscall.Errno {
		if n.hasGrandchildren(name) {
			return syscall.ENOTEMPTY
		}
		t.applyChange(change{{n.inode, name}: nil})
		return 0
	})
}

func (n *node) hasGrandchildren(name string) bool {
	child := n.inode.visible.entries[name]
	return child != nil && len(child.visible.entries) > 0
}

func (n *node) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *node) Rename(
	_ context.Context,
	name string,
	newParent fs.InodeEmbedder,
	newName string,
	flags uint32,
) syscall.Errno {
	destination := newParent.(*node)
	return destination.serveStep(Rename, newName, func(t *tree) syscall.Errno {
		var exchanged *inode
		if flags&unix.RENAME_EXCHANGE != 0 {
			exchanged = destination.inode.visible.entries[newName]
		} else if destination.hasGrandchildren(newName) {
			return syscall.ENOTEMPTY
		}
		t.applyChange(change{{n.inode, name}: exchanged, {destination.inode, newName}: n.inode.visible.entries[name]})
		return 0
	})
}

func (n *node) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_KEEP_CACHE, n.serveRequest(func() syscall.Errno { return 0 })
}

// Flush tells the kernel to send no further request when a file is closed.
func (n *node) Flush(context.Context, fs.FileHandle) syscall.Errno { return syscall.ENOSYS }

func (n *node) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	errno := n.serveRequest(func() syscall.Errno {
		buffer = buffer[:max(0, min(int64(len(buffer)), n.inode.visible.size-offset))]
		for remaining := buffer; len(remaining) > 0; {
			source := n.inode.visible.pages[offset/pageSize]
			if source == nil {
				source = new(page)
			}
			length := copy(remaining, source[offset%pageSize:])
			remaining, offset = remaining[length:], offset+int64(length)
		}
		return 0
	})
	return fuse.ReadResultData(buffer), errno
}

func (n *node) Write(
	_ context.Context,
	_ fs.FileHandle,
	data []byte,
	offset int64,
) (writtenCount uint32, errno syscall.Errno) {
	errno = n.serveStep(Write, "", func(t *tree) syscall.Errno {
		if writtenCount = uint32(t.writeData(n.inode, data, offset, n.fileSystem.capacity)); writtenCount == 0 {
			return syscall.ENOSPC
		}
		return 0
	})
	return writtenCount, errno
}

// Allocate supports only holes of whole pages.
func (n *node) Allocate(_ context.Context, _ fs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	if mode != unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE || offset%pageSize != 0 || size%pageSize != 0 {
		return syscall.EOPNOTSUPP
	}
	return n.serveStep(PunchHole, "", func(t *tree) syscall.Errno {
		t.punchHole(n.inode, int64(offset/pageSize), int64((offset+size)/pageSize))
		return 0
	})
}

func (n *node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	if n.IsDir() {
		return n.serveStep(SyncDirectory, "", func(*tree) syscall.Errno {
			syncDirectory(n.inode)
			return 0
		})
	}
	return n.serveStep(SyncFile, "", func(*tree) syscall.Errno {
		n.inode.writeBack(selectAll)
		return 0
	})
}
