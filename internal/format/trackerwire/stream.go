package trackerwire

import (
	"bufio"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/wire"
)

const (
	// ResponseTimeout is the silence after which an end that owes a response counts as failed.
	ResponseTimeout = 2 * time.Second
	// KeepaliveInterval is the time between pings on an idle connection.
	KeepaliveInterval = time.Minute
	// idleTimeout is the silence after which any connection is closed.
	idleTimeout = 2*KeepaliveInterval + 10*time.Second
	// idleTimeoutSlack is the time by which that may happen earlier.
	idleTimeoutSlack = 5 * time.Second
	writeTimeout     = 30 * time.Second
	// readBufferSize is small because TLS buffers a whole record already.
	readBufferSize = 64
)

// Stream sends and receives messages on a connection. Sending never blocks, and
// an idle stream has no goroutine or buffer for it. All methods except WaitForMessage,
// Receive and TakeReceivedSize are safe for concurrent use.
type Stream struct {
	conn           net.Conn
	reader         *bufio.Reader
	queueSizeLimit int
	// receivedSize belongs to the caller of Receive.
	receivedSize int

	mu         sync.Mutex
	queue      []byte
	flushTimer *time.Timer
	// flushAt is the time at which flushTimer fires, or zero if it is not set.
	flushAt          time.Time
	isFlushing       bool
	awaitingResponse bool
	readDeadline     time.Time
	failure          error
}

// NewStream returns a stream that fails when more than queueSizeLimit bytes wait to be written.
func NewStream(conn net.Conn, queueSizeLimit int) *Stream {
	stream := &Stream{conn: conn, queueSizeLimit: queueSizeLimit}
	stream.reader = bufio.NewReaderSize(deadlineReader{stream}, readBufferSize)
	return stream
}

// SetReadBufferSize suits the stream to a high rate of messages. It must precede the first Receive.
func (s *Stream) SetReadBufferSize(size int) { s.reader = bufio.NewReaderSize(deadlineReader{s}, size) }

// Send queues message. It is written after at most maxDelay, in one batch with every other queued message.
func (s *Stream) Send(message proto.Message, maxDelay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	var err error
	s.queue, err = wire.AppendMessage(s.queue, message)
	if err != nil {
		s.closeLocked(fmt.Errorf("encode message: %w", err))
		return
	}
	if len(s.queue) > s.queueSizeLimit {
		s.closeLocked(fmt.Errorf("send queue of %d bytes exceeds the limit %d", len(s.queue), s.queueSizeLimit))
		return
	}
	if s.isFlushing {
		return
	}
	if maxDelay <= 0 {
		s.isFlushing = true
		go s.flushQueue()
		return
	}
	flushAt := time.Now().Add(maxDelay)
	switch {
	case s.flushTimer == nil:
		s.flushTimer = time.AfterFunc(maxDelay, s.handleFlushTimer)
	case s.flushAt.IsZero():
		s.flushTimer.Reset(maxDelay)
	case flushAt.Before(s.flushAt):
		// Resetting a pending timer to an earlier time makes the runtime scan all timers, one for each connection.
		s.flushTimer.Stop()
		s.flushTimer = time.AfterFunc(maxDelay, s.handleFlushTimer)
	default:
		return
	}
	s.flushAt = flushAt
}

func (s *Stream) handleFlushTimer() {
	s.mu.Lock()
	// A timer that Send has just replaced may get here too. It writes the messages of its successor early.
	s.flushAt = time.Time{}
	isDue := !s.isFlushing && len(s.queue) > 0
	s.isFlushing = s.isFlushing || isDue
	s.mu.Unlock()
	if isDue {
		s.flushQueue()
	}
}

// flushQueue is called by whoever has set isFlushing.
func (s *Stream) flushQueue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 {
		batch := s.queue
		s.queue = nil
		s.mu.Unlock()
		err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if err == nil {
			_, err = s.conn.Write(batch)
		}
		s.mu.Lock()
		if err != nil {
			s.closeLocked(err)
		}
	}
	s.isFlushing = false
}

// ExpectResponse makes Receive fail unless data arrives within [ResponseTimeout].
// It returns false if a response was expected already.
func (s *Stream) ExpectResponse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaitingResponse {
		return false
	}
	s.awaitingResponse = true
	s.resetReadDeadlineLocked()
	return true
}

func (s *Stream) resetReadDeadlineLocked() {
	timeout := idleTimeout
	if s.awaitingResponse {
		timeout = ResponseTimeout
	}
	deadline := time.Now().Add(timeout)
	// Changing the timer for every read took 3% of a loaded tracker's time.
	if !s.awaitingResponse && deadline.Sub(s.readDeadline) < idleTimeoutSlack {
		return
	}
	s.readDeadline = deadline
	if err := s.conn.SetReadDeadline(deadline); err != nil {
		s.closeLocked(err)
	}
}

// WaitForMessage returns when Receive would not have to wait for a message to begin, and fails as that does.
// It needs less stack, which every idle connection keeps.
func (s *Stream) WaitForMessage() error {
	_, err := s.reader.Peek(1)
	return s.closeOnError(err)
}

// Receive reads the next message, which may have up to sizeLimit bytes. On
// failure it closes the stream and returns the stream's first error.
func (s *Stream) Receive(message proto.Message, sizeLimit int) error {
	return s.closeOnError(wire.ReadMessage(s.reader, message, sizeLimit))
}

func (s *Stream) closeOnError(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(err)
	return s.failure
}

// TakeReceivedSize returns the number of bytes read since its previous call.
func (s *Stream) TakeReceivedSize() int {
	size := s.receivedSize
	s.receivedSize = 0
	return size
}

// Close closes the connection and discards the queued messages.
func (s *Stream) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(net.ErrClosed)
}

func (s *Stream) closeLocked(cause error) {
	if s.failure == nil {
		s.failure, s.queue = cause, nil
		s.conn.Close()
	}
}

// deadlineReader applies the timeouts to each read, so that neither a long
// message on a slow link nor a slow consumer counts as silence.
type deadlineReader struct{ stream *Stream }

func (r deadlineReader) Read(buffer []byte) (int, error) {
	s := r.stream
	s.mu.Lock()
	s.resetReadDeadlineLocked()
	s.mu.Unlock()
	length, err := s.conn.Read(buffer)
	s.receivedSize += length
	s.mu.Lock()
	s.awaitingResponse = false
	s.mu.Unlock()
	return length, err
}
