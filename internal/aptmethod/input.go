package aptmethod

import (
	"errors"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// aptInput reads apt's messages, and shows whether this process has handled all that apt has written.
type aptInput struct {
	reader io.Reader
	// isBusy is set from before a read until the next call, by which its messages have been handled.
	isBusy atomic.Bool
}

// poll reports whether a read would not block. timeout is in milliseconds, and negative for none.
func (a *aptInput) poll(timeout int) bool {
	file, isFile := a.reader.(*os.File)
	if !isFile {
		return false
	}
	for {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(file.Fd()), Events: unix.POLLIN}}, timeout)
		if !errors.Is(err, unix.EINTR) {
			return count > 0
		}
	}
}

func (a *aptInput) Read(buffer []byte) (int, error) {
	a.isBusy.Store(false)
	a.isBusy.Store(a.poll(-1))
	return a.reader.Read(buffer)
}

// waitUntilIdle returns when no message is unhandled, or after siblingTimeout. A nil input is idle.
func (a *aptInput) waitUntilIdle() {
	deadline := time.Now().Add(siblingTimeout)
	for a != nil && (a.poll(0) || a.isBusy.Load()) && time.Now().Before(deadline) {
		time.Sleep(requestBatchInterval)
	}
}
