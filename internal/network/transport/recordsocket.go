package transport

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

const recordHeaderSize = 5

// recordSocket follows the TLS record boundaries in the received bytes and sets
// SO_RCVLOWAT to the missing part of the current record. A record from a slow
// uplink then wakes the process twice instead of once for each packet.
type recordSocket struct {
	*bufferedSocket
	header       [recordHeaderSize]byte
	headerLength int
	missingBytes int
	lowWatermark int
	// isDrained is set if the last read emptied the receive buffer.
	isDrained bool
	// isSuspending is set during the test of [InputWatch.Suspend].
	isSuspending bool
}

func newRecordSocket(socket net.Conn) *recordSocket {
	return &recordSocket{bufferedSocket: &bufferedSocket{Conn: socket}, lowWatermark: 1}
}

func (s *recordSocket) Read(buffer []byte) (int, error) {
	if err := s.setLowWatermark(max(s.missingBytes, 1)); err != nil {
		return 0, err
	}
	if s.isSuspending {
		return 0, unix.EAGAIN
	}
	readCount, err := s.Conn.Read(buffer)
	for data := buffer[:readCount]; len(data) > 0; {
		consumedCount := min(s.missingBytes, len(data))
		s.missingBytes -= consumedCount
		if consumedCount == 0 {
			consumedCount = copy(s.header[s.headerLength:], data)
			s.headerLength += consumedCount
			if s.headerLength == recordHeaderSize {
				s.headerLength, s.missingBytes = 0, int(binary.BigEndian.Uint16(s.header[3:]))
			}
		}
		data = data[consumedCount:]
	}
	s.isDrained = readCount < len(buffer)
	return readCount, err
}

func (s *recordSocket) setLowWatermark(byteCount int) error {
	// While data is waiting, a read does not block and a higher watermark gains nothing.
	if byteCount == s.lowWatermark || (byteCount > s.lowWatermark && !s.isDrained) {
		return nil
	}
	s.lowWatermark = byteCount
	return controlSocket(s.Conn, func(descriptor int) error {
		return setRawOption(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, int32(byteCount))
	})
}
