// Package crashfs is an in-memory FUSE file system for tests. It simulates power
// loss, failing syncs and a full disk under unmodified processes.
//
// It guarantees only what POSIX does: fsync on a file makes its data durable but
// not its name, and fsync on a directory makes its entries durable but not their
// data. A rename is atomic. As in Linux, a failed fsync marks the pages clean, so
// that a second fsync succeeds without storing them. A hole is durable like a write.
package crashfs

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// DefaultCapacity is the size of a new file system in bytes.
const DefaultCapacity = 64 << 30

// Operation is a kind of write step.
type Operation string

// The write steps.
const (
	Create        Operation = "create"
	Write         Operation = "write"
	Truncate      Operation = "truncate"
	PunchHole     Operation = "punch-hole"
	Rename        Operation = "rename"
	Remove        Operation = "remove"
	SyncFile      Operation = "sync-file"
	SyncDirectory Operation = "sync-directory"
)

// Step is one request that changes the file system or makes changes durable.
type Step struct {
	Operation Operation
	// Path is relative to the mount point. For a rename it is the new path.
	Path string
}

// Fault is the outcome that an [Injector] selects for a step.
type Fault string

// The faults.
const (
	None Fault = ""
	// PowerLoss has the effect of [FileSystem.CutPower] before the step.
	PowerLoss Fault = "power-loss"
	// IOError fails the step with EIO.
	IOError Fault = "io-error"
	// NoSpace fails the step with ENOSPC.
	NoSpace Fault = "no-space"
)

var faultErrors = map[Fault]syscall.Errno{PowerLoss: syscall.EIO, IOError: syscall.EIO, NoSpace: syscall.ENOSPC}

// Injector selects the fault of each step. Calls are serialized, and must not use the file system.
type Injector func(Step) Fault

// FailSyncs is an [Injector] that fails every fsync with EIO.
func FailSyncs(step Step) Fault {
	if step.Operation == SyncFile || step.Operation == SyncDirectory {
		return IOError
	}
	return None
}

// FileSystem is a mounted file system. Reboot and Close must not overlap; the
// other methods are safe for concurrent use.
type FileSystem struct {
	mountPoint string

	// hangLock is held exclusively while the file system hangs.
	hangLock sync.RWMutex

	// mutex guards the fields below and every inode.
	mutex        sync.Mutex
	tree         *tree
	injector     Injector
	capacity     int64
	isPoweredOff bool
	// bootCount distinguishes the current mount from detached ones.
	bootCount int
}

// CheckSupport returns the reason why this process cannot mount a file system, or nil.
func CheckSupport() error {
	directory, err := os.MkdirTemp("", "crashfs-")
	if err != nil {
		return err
	}
	defer os.Remove(directory)
	fileSystem, err := Mount(directory)
	if err != nil {
		return fmt.Errorf("FUSE needs /dev/fuse and root: %w", err)
	}
	return fileSystem.Close()
}

// Mount mounts an empty file system on mountPoint, which it creates if necessary.
func Mount(mountPoint string) (*FileSystem, error) {
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return nil, err
	}
	f := &FileSystem{mountPoint: mountPoint, tree: newTree(), capacity: DefaultCapacity}
	return f, f.startServer()
}

func (f *FileSystem) startServer() error {
	// Every change passes through the kernel, so its caches stay valid until the next boot.
	cacheTimeout := time.Hour
	_, err := fs.Mount(f.mountPoint, &node{fileSystem: f, inode: f.tree.root, bootCount: f.bootCount}, &fs.Options{
		EntryTimeout:    &cacheTimeout,
		AttrTimeout:     &cacheTimeout,
		NegativeTimeout: &cacheTimeout,
		NullPermissions: true,
		MountOptions: fuse.MountOptions{
			Name:               "crashfs",
			DirectMountStrict:  true,
			DisableXAttrs:      true,
			DisableReadDirPlus: true,
		},
	})
	if err != nil {
		return fmt.Errorf("mount %s: %w", f.mountPoint, err)
	}
	return nil
}

// Close unmounts the file system. Its server ends when the last open file is closed.
func (f *FileSystem) Close() error {
	return os.NewSyscallError("unmount "+f.mountPoint, syscall.Unmount(f.mountPoint, syscall.MNT_DETACH))
}

// SetInjector replaces the injector. Nil injects no faults.
func (f *FileSystem) SetInjector(injector Injector) { f.runLocked(func() { f.injector = injector }) }

// SetCapacity sets the size in bytes beyond which writes fail with ENOSPC.
func (f *FileSystem) SetCapacity(capacity int64) { f.runLocked(func() { f.capacity = capacity }) }

// UsedBytes returns the size of the pages of all files that have a name.
func (f *FileSystem) UsedBytes() (usedBytes int64) {
	f.runLocked(func() { usedBytes = f.tree.usedBytes })
	return usedBytes
}

// SyncAll makes every earlier step durable. The kernel forwards neither sync nor syncfs to FUSE.
func (f *FileSystem) SyncAll() { f.runLocked(f.tree.syncAll) }

// Hang blocks every request until resume is called, which may happen more than once. Reads from the
// kernel's cache still succeed. A process that waits for a request cannot be killed.
func (f *FileSystem) Hang() (resume func()) {
	f.hangLock.Lock()
	return sync.OnceFunc(f.hangLock.Unlock)
}

// CutPower makes every request fail with EIO until [FileSystem.Reboot].
func (f *FileSystem) CutPower() { f.runLocked(func() { f.isPoweredOff = true }) }

// Reboot discards the changes that are not durable, removes the injector and mounts
// the file system again. If random is not nil, a random subset of the unsynced
// pages, sizes and directory changes survives. The caller first kills the
// processes that use the file system.
func (f *FileSystem) Reboot(random *rand.Rand) error {
	survives := func() bool { return random != nil && random.IntN(2) == 0 }
	closeErr := f.Close()
	f.runLocked(func() {
		f.tree.discardUnsynced(survives)
		f.injector, f.isPoweredOff = nil, false
		f.bootCount++
	})
	return errors.Join(closeErr, f.startServer())
}

func (f *FileSystem) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}
