package aptconfig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	listsLockTimeout      = 10 * time.Minute
	listsLockPollInterval = 100 * time.Millisecond
)

// Lock takes the lock that "apt update" holds. It calls onWait once if it must wait for that.
func (l Lists) Lock(ctx context.Context, onWait func()) (unlock func(), err error) {
	file, err := os.OpenFile(l.LocateList("lock"), os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return func() {}, nil // No update has begun, or this process cannot change the lists either.
	}
	ctx, cancel := context.WithTimeout(ctx, listsLockTimeout)
	defer cancel()
	for ticks := time.Tick(listsLockPollInterval); ; onWait = func() {} {
		err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		// Like apt, this continues on a file system without locks.
		if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES) {
			return func() { file.Close() }, nil
		}
		onWait()
		select {
		case <-ticks:
		case <-ctx.Done():
			file.Close()
			return nil, fmt.Errorf("an update of apt still holds %s; repeat the command after it: %w",
				file.Name(), ctx.Err())
		}
	}
}
