package transport

import (
	"fmt"
	"net"
	"sync"
)

// maxUnrequestedBytes limits the buffered records that TLS writes by itself, such as key updates.
const maxUnrequestedBytes = 4 << 10

var sendBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// bufferedSocket collects TLS records from the first [Conn.Buffer] or [Poller.Add] call on, so
// that encryption never waits for the network and records share a system call.
type bufferedSocket struct {
	net.Conn

	// Guarded by mutex, which is never held during I/O.
	mutex            sync.Mutex
	isBuffering      bool
	isRequested      bool // a Buffer call is in progress
	unrequestedBytes int
	records          *[]byte

	// Owned by the caller of Flush and TryFlush.
	sending   *[]byte
	sentCount int
}

// NetConn returns the wrapped connection.
func (s *bufferedSocket) NetConn() net.Conn { return s.Conn }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isBuffering {
		s.mutex.Unlock()
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	if !s.isRequested {
		if s.unrequestedBytes += len(data); s.unrequestedBytes > maxUnrequestedBytes {
			return 0, fmt.Errorf("unsent TLS control records exceed the limit of %d bytes", maxUnrequestedBytes)
		}
	}
	if s.records == nil {
		s.records = sendBufferPool.Get().(*[]byte)
	}
	*s.records = append(*s.records, data...)
	return len(data), nil
}

func (s *bufferedSocket) setRequested(isRequested bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering, s.isRequested = true, isRequested
}

// flushRecords passes the buffered records to write until that accepts only a part.
func (s *bufferedSocket) flushRecords(write func([]byte) (int, error)) (isFlushed bool, err error) {
	for {
		if s.sending == nil {
			s.mutex.Lock()
			s.sending, s.sentCount, s.records, s.unrequestedBytes = s.records, 0, nil, 0
			s.mutex.Unlock()
		}
		if s.sending == nil {
			return true, nil
		}
		byteCount, err := write((*s.sending)[s.sentCount:])
		if s.sentCount += byteCount; err != nil || s.sentCount < len(*s.sending) {
			return false, err
		}
		*s.sending = (*s.sending)[:0]
		sendBufferPool.Put(s.sending)
		s.sending = nil
	}
}

// Buffer encrypts data without sending it, and never blocks. After its first
// call, Write must not be used. Buffer, TryFlush and Flush must not run concurrently.
func (c *Conn) Buffer(data []byte) error {
	c.sendBuffer.setRequested(true)
	defer c.sendBuffer.setRequested(false)
	_, err := c.Write(data)
	return err
}

// TryFlush sends as much of the buffered data as is possible without blocking. That is none unless a [Poller] watches c.
func (c *Conn) TryFlush() (isFlushed bool, err error) {
	if c.polled == nil {
		return false, nil
	}
	return c.sendBuffer.flushRecords(c.polled.tryWrite)
}

// Flush sends all buffered data.
func (c *Conn) Flush() error {
	_, err := c.sendBuffer.flushRecords(c.sendBuffer.Conn.Write)
	return err
}
