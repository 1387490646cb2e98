package transport

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket calls control with the descriptor beneath conn, if there is one.
func controlSocket(conn net.Conn, control func(descriptor int) error) error {
	socket, isSocket := unwrapSocket(conn).(syscall.Conn)
	if !isSocket {
		return nil
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// MinRoundTrip returns the shortest round trip that TCP has measured, or zero for a closed connection.
func (c *Conn) MinRoundTrip() (roundTrip time.Duration) {
	_ = controlSocket(c.socket, func(descriptor int) error {
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
		return err
	})
	return roundTrip
}
