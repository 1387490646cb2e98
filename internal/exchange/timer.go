package exchange

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minTimerDelay lets one expiry send several pieces on a fast link.
const minTimerDelay = 500 * time.Microsecond

// kernelTimer is a timerfd. Its expiry wakes one thread, whereas a runtime timer
// wakes three: the poller, the monitor and an idle worker (journal/peer-cpu.md).
type kernelTimer struct {
	file       *os.File
	descriptor uintptr
}

func newKernelTimer() (*kernelTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &kernelTimer{os.NewFile(uintptr(descriptor), "timerfd"), uintptr(descriptor)}, nil
}

// setDelay replaces the expiry time. It must not be called after file is closed.
func (t *kernelTimer) setDelay(delay time.Duration) {
	// With valid arguments the call cannot fail.
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, minTimerDelay)))}
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// watchExpiries calls onExpiry at each expiry, until file is closed.
func (t *kernelTimer) watchExpiries(onExpiry func()) {
	readExpiry := func(descriptor uintptr) bool {
		var expiryCount uint64
		_, _, errno := syscall.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expiryCount)), unsafe.Sizeof(expiryCount))
		return errno == 0
	}
	rawConn, err := t.file.SyscallConn()
	for err == nil && rawConn.Read(readExpiry) == nil {
		onExpiry()
	}
}
