package transport

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/concurrency/syncmap"
)

// InputWatcher starts a goroutine for a connection when that has input. A goroutine that waits in Read
// instead keeps a stack of 4 KiB, which every garbage collection scans (journal/tracker-cpu.md).
type InputWatcher struct {
	// set is the epoll instance of the sockets, and setFile lets the runtime watch it.
	set     int
	setFile *os.File
	polling sync.WaitGroup
	watches syncmap.Map[int32, InputWatch]
}

// InputNotifier is a socket without a descriptor that reports input by itself.
type InputNotifier interface {
	// NotifyOnInput calls notify once, as soon as Read would not wait.
	NotifyOnInput(notify func())
}

// NewInputWatcher returns a running watcher, which the caller must close after its connections.
func NewInputWatcher() (*InputWatcher, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(setErr, unix.SetNonblock(set, true))
	w := &InputWatcher{set: set, setFile: os.NewFile(uintptr(set), "epoll")}
	setConn, connErr := w.setFile.SyscallConn()
	if err := cmp.Or(err, connErr); err != nil {
		w.Close()
		return nil, fmt.Errorf("create input watcher: %w", err)
	}
	w.polling.Go(func() {
		events := make([]unix.EpollEvent, maxPollEvents)
		// Read returns only after Close.
		_ = setConn.Read(func(uintptr) bool {
			w.dispatchEvents(events)
			return false
		})
	})
	return w, nil
}

// Close releases the watcher.
func (w *InputWatcher) Close() {
	_ = w.setFile.Close()
	w.polling.Wait()
}

func (w *InputWatcher) dispatchEvents(buffer []unix.EpollEvent) {
	for events := buffer; len(events) == len(buffer); {
		events = collectEvents(w.set, buffer)
		for _, event := range events {
			if watch := w.watches.Load(event.Fd); watch != nil {
				watch.resumeReader()
			}
		}
	}
}

// InputWatch lets the reader of one connection end its goroutine between two messages.
type InputWatch struct {
	socket *recordSocket
	resume func()
	// requestEvent arranges one call of resumeReader. It is nil if the socket cannot be watched.
	requestEvent func() error

	mutex                 sync.Mutex
	isSuspended, isClosed bool
}

// Watch returns the watch of conn, which no other goroutine may be using. resume continues a suspended reader.
func (w *InputWatcher) Watch(conn *Conn, resume func()) *InputWatch {
	watch := &InputWatch{socket: conn.socket.(*recordSocket), resume: resume}
	descriptor := -1
	if notifier, isNotifier := conn.NetConn().(InputNotifier); isNotifier {
		resumeReader := watch.resumeReader
		watch.requestEvent = func() error {
			notifier.NotifyOnInput(resumeReader)
			return nil
		}
	} else if socket, isSocket := conn.NetConn().(syscall.Conn); isSocket {
		// If the set is full, the reader keeps its goroutine.
		_ = controlSyscallConn(socket, func(socketDescriptor int) error {
			if err := controlEpoll(w.set, unix.EPOLL_CTL_ADD, socketDescriptor, unix.EPOLLONESHOT); err != nil {
				return err
			}
			descriptor = socketDescriptor
			w.watches.Swap(int32(descriptor), watch)
			watch.requestEvent = func() error { return controlSyscallConn(socket, w.requestEvent) }
			return nil
		})
	}
	// The hooks run before the socket is closed, so no other socket has its descriptor yet.
	conn.closeHooks = append(conn.closeHooks, func() {
		w.watches.CompareAndDelete(int32(descriptor), watch)
		watch.mutex.Lock()
		watch.isClosed = true
		watch.mutex.Unlock()
		watch.resumeReader()
	})
	return watch
}

func (w *InputWatcher) requestEvent(descriptor int) error {
	return controlEpoll(w.set, unix.EPOLL_CTL_MOD, descriptor, unix.EPOLLIN|unix.EPOLLONESHOT)
}

// Suspend reports whether the reader must return. The watch then calls resume once, in a new goroutine, when
// the connection has input or is closed. hasInput tells whether input is buffered above the socket. While
// it runs, a Read of the connection that would need the socket fails with [syscall.EAGAIN] and may be repeated.
func (w *InputWatch) Suspend(hasInput func() bool) bool {
	if w.requestEvent == nil {
		return false
	}
	w.socket.isSuspending = true
	mustContinue := hasInput()
	w.socket.isSuspending = false
	w.mutex.Lock()
	isSuspended := !mustContinue && !w.isClosed
	w.isSuspended = isSuspended
	w.mutex.Unlock()
	if isSuspended && w.requestEvent() != nil {
		w.resumeReader()
	}
	return isSuspended
}

func (w *InputWatch) resumeReader() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isSuspended {
		w.isSuspended = false
		go w.resume()
	}
}
