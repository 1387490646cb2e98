package transport

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxPollEvents limits the connections of one [Poller.Wait] call. The next call reports the others first.
const maxPollEvents = 256

// Poller lets one goroutine read many connections and wait for a timer. Unlike
// the runtime's poller, it can leave input in the kernel without waking the
// process, and its timer wakes one thread instead of three (journal/session-polling.md).
type Poller[Owner any] struct {
	// socketSet is the epoll instance of the connections. wakeSet contains timer and
	// socketSet, and is the only descriptor that the runtime watches.
	socketSet, wakeSet, timer int
	wakeFile                  *os.File
	wakeConn                  syscall.RawConn

	// Guarded by mutex.
	mutex   sync.Mutex
	members map[int32]pollerMember[Owner]

	// Owned by the caller of Wait.
	isWatchingSockets bool
	events            [maxPollEvents]unix.EpollEvent
	readable          []Owner
}

type pollerMember[Owner any] struct {
	socket *polledSocket
	owner  Owner
}

// NewPoller returns a poller without connections, which the caller must close.
func NewPoller[Owner any]() (*Poller[Owner], error) {
	socketSet, socketSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeSet, wakeSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(socketSetErr, wakeSetErr, timerErr, unix.SetNonblock(wakeSet, true),
		controlEpoll(wakeSet, unix.EPOLL_CTL_ADD, timer, unix.EPOLLIN|unix.EPOLLET), controlEpoll(wakeSet, unix.EPOLL_CTL_ADD, socketSet, 0))
	p := &Poller[Owner]{
		socketSet: socketSet, wakeSet: wakeSet, timer: timer,
		wakeFile: os.NewFile(uintptr(wakeSet), "epoll"), members: map[int32]pollerMember[Owner]{},
	}
	if err == nil {
		p.wakeConn, err = p.wakeFile.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create poller: %w", err)
	}
	return p, nil
}

// Interrupt makes the current and all later calls of Wait fail.
func (p *Poller[Owner]) Interrupt() { _ = p.wakeFile.Close() }

// Close releases the poller. Its connections must be closed, and no other call may be in progress or follow.
func (p *Poller[Owner]) Close() {
	p.Interrupt()
	_, _ = unix.Close(p.socketSet), unix.Close(p.timer)
}

// Add moves conn, which no other goroutine may be using, from the runtime's poller
// to p. Read then returns [ErrNoInput] instead of blocking, and Wait reports owner
// once [Conn.SetPolling] has enabled it. Deadlines no longer apply, and data must be sent with
// [Conn.Buffer]. A connection that cannot be moved, such as one inside another TLS connection, stays unchanged.
func (p *Poller[Owner]) Add(conn *Conn, owner Owner) {
	socket := newPolledSocket(conn.sendBuffer.Conn, p.socketSet)
	if socket == nil {
		return
	}
	conn.sendBuffer.Conn, conn.polled = socket, socket
	// TLS writes alerts and key updates within Read. A wait for the socket there would block Wait forever.
	conn.sendBuffer.setRequested(false)
	descriptor := int32(socket.descriptor)
	socket.onClose = func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.members, descriptor)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.members[descriptor] = pollerMember[Owner]{socket, owner}
}

// SetTimer makes Wait return after delay. It replaces the previous setting.
func (p *Poller[Owner]) SetTimer(delay time.Duration) {
	// With valid arguments the call cannot fail. A value of zero would disarm the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Wait blocks until the timer expires or, if watchSockets is set, a connection is ready.
// It returns the owners of the readable connections, in a slice that the next call reuses.
func (p *Poller[Owner]) Wait(watchSockets bool) ([]Owner, error) {
	if watchSockets != p.isWatchingSockets {
		p.isWatchingSockets = watchSockets
		var interest uint32
		if watchSockets {
			interest = unix.EPOLLIN
		}
		if err := controlEpoll(p.wakeSet, unix.EPOLL_CTL_MOD, p.socketSet, interest); err != nil {
			return nil, err
		}
	}
	if err := p.wakeConn.Read(func(uintptr) bool { return len(p.collectEvents(p.wakeSet)) > 0 }); err != nil {
		return nil, err
	}
	clear(p.readable)
	p.readable = p.readable[:0]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range p.collectEvents(p.socketSet) {
		if member, isMember := p.members[event.Fd]; isMember && member.socket.handleEvents(event.Events) {
			p.readable = append(p.readable, member.owner)
		}
	}
	return p.readable, nil
}

// collectEvents returns the pending events of an epoll instance, and never blocks.
func (p *Poller[Owner]) collectEvents(set int) []unix.EpollEvent {
	eventCount, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&p.events)), maxPollEvents, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:eventCount]
}

func controlEpoll(set, operation, descriptor int, interest uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, operation, descriptor, &unix.EpollEvent{Events: interest, Fd: int32(descriptor)}))
}
