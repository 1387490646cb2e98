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

	"pkgswarm/internal/concurrency/notify"
)

const (
	maxPollEvents = 256
	// maxReaderWait limits how long a reader that is busy or waits for the disk delays the signal of Polled.
	maxReaderWait = 2 * time.Millisecond
)

// Poller decides when the goroutines that are blocked on its connections wake up. The runtime's
// poller wakes the process for every packet. This one can leave input in the kernel for a
// while, so that the frames of many sessions share a wake-up (journal/session-goroutines.md).
type Poller struct {
	// Polled is signaled after an expiry of the timer, once the readers that it woke have read all input.
	Polled chan struct{}

	// socketSet is the epoll instance of the connections. wakeSet contains timer and
	// socketSet, and is the only descriptor that the runtime watches.
	socketSet, wakeSet, timer int
	wakeFile                  *os.File
	polling                   sync.WaitGroup
	// isPaused is owned by the caller of SetTimer.
	isPaused bool

	// Guarded by mutex.
	mutex   sync.Mutex
	sockets map[int32]*polledSocket
	// awaitedSockets holds the sockets whose readers delay the signal of Polled.
	awaitedSockets map[*polledSocket]bool
}

// NewPoller returns a running poller without connections, which the caller must close.
func NewPoller() (*Poller, error) {
	socketSet, socketSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeSet, wakeSetErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(socketSetErr, wakeSetErr, timerErr, unix.SetNonblock(wakeSet, true),
		controlEpoll(wakeSet, unix.EPOLL_CTL_ADD, timer, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(wakeSet, unix.EPOLL_CTL_ADD, socketSet, unix.EPOLLIN))
	p := &Poller{
		Polled:    make(chan struct{}, 1),
		socketSet: socketSet, wakeSet: wakeSet, timer: timer, wakeFile: os.NewFile(uintptr(wakeSet), "epoll"),
		sockets: make(map[int32]*polledSocket), awaitedSockets: make(map[*polledSocket]bool),
	}
	var wakeConn syscall.RawConn
	if err == nil {
		wakeConn, err = p.wakeFile.SyscallConn()
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create poller: %w", err)
	}
	p.polling.Go(func() {
		events := make([]unix.EpollEvent, maxPollEvents)
		// Read returns only after Close.
		_ = wakeConn.Read(func(uintptr) bool {
			p.dispatchEvents(events)
			return false
		})
	})
	return p, nil
}

// Close releases the poller. Its connections must be closed, and no other call may be in progress or follow.
func (p *Poller) Close() {
	_ = p.wakeFile.Close()
	p.polling.Wait()
	_ = unix.Close(p.socketSet)
	_ = unix.Close(p.timer)
}

// Add moves conn, which no other goroutine may be using, from the runtime's poller to p. Deadlines no
// longer apply. A connection that cannot be moved, such as one inside another TLS connection, stays unchanged.
func (p *Poller) Add(conn *Conn) {
	if socket := p.moveSocket(conn.sendBuffer.Conn); socket != nil {
		conn.sendBuffer.Conn = socket
		conn.polled = socket
	}
}

// SetTimer replaces the timer by one that expires after delay. If pausesInput
// is set, connections wake their goroutines only then, and not when they are ready.
func (p *Poller) SetTimer(delay time.Duration, pausesInput bool) {
	if pausesInput != p.isPaused {
		p.isPaused = pausesInput
		var interest uint32
		if !pausesInput {
			interest = unix.EPOLLIN
		}
		// Only an addition can fail.
		_ = controlEpoll(p.wakeSet, unix.EPOLL_CTL_MOD, p.socketSet, interest)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.awaitedSockets)
	p.armTimer(delay)
}

func (p *Poller) armTimer(delay time.Duration) {
	// With valid arguments the call cannot fail. A value of zero would disarm the timer.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
	_, _, _ = syscall.RawSyscall6(
		unix.SYS_TIMERFD_SETTIME,
		uintptr(p.timer),
		0,
		uintptr(unsafe.Pointer(&setting)),
		0,
		0,
		0,
	)
}

// dispatchEvents wakes the goroutines of the ready connections.
func (p *Poller) dispatchEvents(buffer []unix.EpollEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasExpired := false
	for _, event := range collectEvents(p.wakeSet, buffer) {
		hasExpired = hasExpired || int(event.Fd) == p.timer
	}
	isOverdue := hasExpired && len(p.awaitedSockets) > 0
	for events := buffer; len(events) == len(buffer); {
		events = collectEvents(p.socketSet, buffer)
		for _, event := range events {
			if socket := p.sockets[event.Fd]; socket != nil && socket.handleEvents(event.Events) && hasExpired {
				p.awaitedSockets[socket] = true
			}
		}
	}
	if hasExpired && (isOverdue || len(p.awaitedSockets) == 0) {
		notify.SendSignal(p.Polled)
	} else if hasExpired {
		p.armTimer(maxReaderWait)
	}
}

// recordDrained notes that the reader of socket has read all input.
func (p *Poller) recordDrained(socket *polledSocket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.awaitedSockets[socket] && len(p.awaitedSockets) == 1 {
		notify.SendSignal(p.Polled)
	}
	delete(p.awaitedSockets, socket)
}

// collectEvents returns the pending events of an epoll instance in buffer, and never blocks.
func collectEvents(set int, buffer []unix.EpollEvent) []unix.EpollEvent {
	eventCount, _, errno := syscall.RawSyscall6(
		unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:eventCount]
}

func controlEpoll(set, operation, descriptor int, interest uint32) error {
	event := unix.EpollEvent{Events: interest, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, operation, descriptor, &event))
}
