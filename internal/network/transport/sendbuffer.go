package transport

import (
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

var sendBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// bufferedSocket collects the TLS records of one [Conn.WriteBatch] call.
type bufferedSocket struct {
	net.Conn

	// mutex guards records, and orders the batch with the records that TLS writes within Read.
	mutex sync.Mutex
	// records is nil outside a batch.
	records *[]byte
}

// NetConn returns the wrapped connection.
func (s *bufferedSocket) NetConn() net.Conn { return s.Conn }

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		return s.Conn.Write(data)
	}
	*s.records = append(*s.records, data...)
	return len(data), nil
}

func (s *bufferedSocket) startBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records = sendBufferPool.Get().(*[]byte)
	*s.records = (*s.records)[:0]
}

func (s *bufferedSocket) sendBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(*s.records)
	sendBufferPool.Put(s.records)
	s.records = nil
	return err
}

// WriteBatch is like Write, but sends all TLS records with one system call. Its calls must not overlap.
func (c *Conn) WriteBatch(data []byte) error {
	c.sendBuffer.startBatch()
	_, encryptErr := c.Write(data)
	if err := c.sendBuffer.sendBatch(); err != nil {
		return err
	}
	// The reply to a message then carries its acknowledgement. The kernel resets this option by itself.
	_ = controlSocket(c.socket, func(descriptor int) error {
		return setRawOption(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
	return encryptErr
}
