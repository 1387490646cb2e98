package transport

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlSocket calls control with the descriptor beneath conn, if there is one.
func controlSocket(conn net.Conn, control func(descriptor int) error) error {
	if polled, isPolled := unwrapSocket(conn).(*polledSocket); isPolled {
		return polled.useDescriptor(control)
	}
	socket, isSocket := unwrapSocket(conn).(syscall.Conn)
	if !isSocket {
		return nil
	}
	return controlSyscallConn(socket, control)
}

func controlSyscallConn(socket syscall.Conn, control func(descriptor int) error) error {
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return controlRawConn(rawConn, control)
}

func controlRawConn(rawConn syscall.RawConn, control func(descriptor int) error) (err error) {
	controlErr := rawConn.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// setRawOption sets an integer socket option with a raw system call, which cannot block
// and does not wake the runtime's monitor thread.
func setRawOption(descriptor int, level, option uintptr, value int32) error {
	_, _, errno := syscall.RawSyscall6(
		unix.SYS_SETSOCKOPT,
		uintptr(descriptor),
		level,
		option,
		uintptr(unsafe.Pointer(&value)),
		unsafe.Sizeof(value),
		0,
	)
	if errno != 0 {
		return os.NewSyscallError("setsockopt", errno)
	}
	return nil
}

// readTCPInfo returns zero values for a closed connection.
func readTCPInfo(conn net.Conn) (info unix.TCPInfo) {
	_ = controlSocket(conn, func(descriptor int) error {
		result, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *result
		}
		return err
	})
	return info
}

// EstimateMaxRoundTrip returns TCP's smoothed round trip plus four mean deviations, or zero for a closed connection.
// Unlike the smoothed value, the sum follows a sudden increase with the first sample.
func EstimateMaxRoundTrip(conn net.Conn) time.Duration {
	info := readTCPInfo(conn)
	return (time.Duration(info.Rtt) + 4*time.Duration(info.Rttvar)) * time.Microsecond
}

// MinRoundTrip returns the shortest round trip that TCP has measured, or zero for a closed connection.
func (c *Conn) MinRoundTrip() time.Duration {
	return time.Duration(readTCPInfo(c.socket).Min_rtt) * time.Microsecond
}

// MeasureSilence returns the time since data last arrived, or zero for a closed connection.
func (c *Conn) MeasureSilence() time.Duration {
	return time.Duration(readTCPInfo(c.socket).Last_data_recv) * time.Millisecond
}

// IsSendStalled reports whether written data has missed its retransmission timeout, or cannot be sent.
func (c *Conn) IsSendStalled() bool {
	info := readTCPInfo(c.socket)
	return info.Retransmits > 0 || info.Unacked == 0 && info.Notsent_bytes > 0
}

// CountTransferredBytes returns the sum of the bytes that the remote end has acknowledged and of those that have
// arrived from it, or zero for a closed connection.
func (c *Conn) CountTransferredBytes() int64 {
	info := readTCPInfo(c.socket)
	return int64(info.Bytes_acked + info.Bytes_received)
}

// LimitUnsentBytes makes a write wait while the socket holds more than size bytes that it has not yet sent.
func (c *Conn) LimitUnsentBytes(size int) error {
	return controlSocket(c.socket, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
	})
}

// IsOnLAN reports whether the remote end is a member of the site, or another host on a local network.
func (c *Conn) IsOnLAN() bool {
	// The round trip tells a LAN from a VPN, whose hosts share a subnet too.
	const maxLANRoundTrip = 10 * time.Millisecond
	address := c.RemoteAddrPort().Addr()
	return c.isSiteMember ||
		!c.isPunched && c.MinRoundTrip() <= maxLANRoundTrip && !address.IsLoopback() && IsOnLocalNetwork(address)
}

// disablePacing selects Reno. The scheduler controls
// the uplink for all sessions together, and BBR would slow each short burst to the
// average rate of its session. A connection that was established with BBR keeps its
// timer for each packet, so the call has its full effect only before connect or accept.
// It fails if net.ipv4.tcp_allowed_congestion_control omits Reno. That costs only speed, so callers continue.
func disablePacing(descriptor int) error {
	return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
}

// maxRetransmissionTime ends a session whose data stays unacknowledged. TCP's exponential backoff would
// keep it silent for about as long again after an outage, and no second session to that peer is opened meanwhile.
const maxRetransmissionTime = 15 * time.Second

func limitRetransmission(descriptor int) error {
	return setRawOption(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT,
		int32(maxRetransmissionTime.Milliseconds()))
}
