package hostnetwork

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// settlingTime merges the kernel's notifications of one reconfiguration.
	settlingTime = 250 * time.Millisecond
	// heartbeatInterval is the longest time until a suspension is noticed.
	heartbeatInterval = 3 * time.Second
	// minSuspension is the time between two heartbeats that counts as a suspension.
	minSuspension = 10 * time.Second
)

// Watcher observes the host's network. Its zero value is ready for one call of Watch.
type Watcher struct {
	// heartbeatTime is the boot clock of the last heartbeat that Watch has handled, or 0.
	heartbeatTime atomic.Int64
}

// HasUnreportedSuspension reports whether a suspension has ended for which onChange has not returned yet.
func (w *Watcher) HasUnreportedSuspension() bool {
	heartbeatTime := time.Duration(w.heartbeatTime.Load())
	return heartbeatTime != 0 && readBootClock()-heartbeatTime >= minSuspension
}

// Watch calls onChange with the initial state and with each change, until ctx is canceled.
func (w *Watcher) Watch(ctx context.Context, onChange func(Change)) error {
	notifications, err := openNotifications()
	if err != nil {
		return fmt.Errorf("subscribe to address and route changes: %w", err)
	}
	defer notifications.Close()
	defer context.AfterFunc(ctx, func() { notifications.Close() })()

	state, heartbeatTime := ReadState(), readBootClock()
	onChange(Change{Previous: state, Current: state})
	for {
		w.heartbeatTime.Store(int64(heartbeatTime))
		previous, previousHeartbeatTime := state, heartbeatTime
		if waitForNotification(notifications, time.Now().Add(heartbeatInterval)) {
			for deadline := time.Now().Add(settlingTime); waitForNotification(notifications, deadline); {
				continue
			}
			state = ReadState()
		}
		if ctx.Err() != nil {
			return nil
		}
		heartbeatTime = readBootClock()
		change := Change{previous, state, heartbeatTime-previousHeartbeatTime >= minSuspension}
		if change.IsInterruption() || !slices.Equal(state.Links, previous.Links) ||
			!slices.Equal(state.Addresses, previous.Addresses) {
			onChange(change)
		}
	}
}

func openNotifications() (*os.File, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK,
		unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV4_ROUTE | unix.RTMGRP_IPV6_IFADDR |
		unix.RTMGRP_IPV6_ROUTE | unix.RTMGRP_IPV4_RULE | 1<<(unix.RTNLGRP_IPV6_RULE-1)
	if err := unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), "netlink"), nil
}

// waitForNotification discards the notification's content. An overflow of the queue counts as a notification.
func waitForNotification(notifications *os.File, deadline time.Time) bool {
	err := notifications.SetReadDeadline(deadline)
	if err == nil {
		_, err = notifications.Read(make([]byte, 1))
	}
	return err == nil || errors.Is(err, unix.ENOBUFS)
}

// readBootClock reads the monotonic clock that, unlike Go's, advances while the machine is suspended.
func readBootClock() time.Duration {
	var now unix.Timespec
	// The call fails only for an unknown clock. It precedes each upload, so it is a raw one, which
	// does not wake the runtime's monitor thread.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}
