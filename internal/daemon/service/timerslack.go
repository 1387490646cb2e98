package service

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// peerTimerSlack is the resolution of the runtime's own timers on Linux.
const peerTimerSlack = time.Millisecond

// RelaxTimers lets the kernel end each sleep of this process and its children up to peerTimerSlack late.
// After a system call, the runtime's monitor thread otherwise wakes every 70 µs until the process is idle again,
// which is an eighth of a peer's CPU time in a storm (journal/peer-cpu.md).
// The error wraps [errors.ErrUnsupported] in a program that is linked with cgo.
func RelaxTimers() error {
	_, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(peerTimerSlack), 0)
	if errno != 0 {
		return os.NewSyscallError("prctl", errno)
	}
	return nil
}
