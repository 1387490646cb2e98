package trackerload

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

// A frame has a stream ID, the IPv4 address of the stream's peer, and a length, of 4 bytes each, and then the data.
// The first frame with an ID opens its stream, and one without data closes it.
const (
	frameHeaderSize   = 12
	carrierBufferSize = 64 << 10
)

// carrier multiplexes streams over one socket. It has no flow control, so it costs little more than the system call of
// a write. With yamux, a sixth of a tracker's time and memory belonged to the measurement.
type carrier struct {
	socket net.Conn
	// accept receives the streams that the remote end opens. It is nil at the end that opens them.
	accept func(*stream)

	// writeMutex guards output. At the accepting end it is held during each write to the socket. The opening
	// end signals hasOutput instead, so that a paused tracker blocks no peer.
	writeMutex sync.Mutex
	output     []byte
	hasOutput  chan struct{}

	mutex sync.Mutex
	// streams is nil once the socket has failed.
	streams map[uint32]*stream
	// lastID is the highest ID so far. The open frames are sent in the order of their IDs.
	lastID uint32
}

// newCarrier serves socket until it fails or is closed.
func newCarrier(socket net.Conn, accept func(*stream)) *carrier {
	c := &carrier{socket: socket, accept: accept, streams: map[uint32]*stream{}, hasOutput: make(chan struct{}, 1)}
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.receiveFrames()
	}()
	if accept == nil {
		go c.writeOutput(done)
	}
	return c
}

func (c *carrier) writeOutput(done <-chan struct{}) {
	var batch []byte
	for {
		select {
		case <-done:
			return
		case <-c.hasOutput:
		}
		c.writeMutex.Lock()
		batch, c.output = c.output, batch[:0]
		c.writeMutex.Unlock()
		_, _ = c.socket.Write(batch) // receiveFrames notices a failure.
	}
}

func (c *carrier) sendFrame(s *stream, data []byte) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	source := s.source.As4()
	c.output = append(binary.BigEndian.AppendUint32(c.output, s.id), source[:]...)
	c.output = append(binary.BigEndian.AppendUint32(c.output, uint32(len(data))), data...)
	if c.accept != nil {
		_, _ = c.socket.Write(c.output) // receiveFrames notices a failure.
		c.output = c.output[:0]
		return
	}
	select {
	case c.hasOutput <- struct{}{}:
	default:
	}
}

// openStream returns a stream from source. Its open frame has one byte, which the remote end discards.
func (c *carrier) openStream(source netip.Addr) (*stream, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams == nil {
		return nil, net.ErrClosed
	}
	s := c.addStream(source)
	c.sendFrame(s, []byte{0})
	return s, nil
}

func (c *carrier) addStream(source netip.Addr) *stream {
	c.lastID++
	s := &stream{carrier: c, id: c.lastID, source: source}
	s.changed.L = &s.mutex
	c.streams[s.id] = s
	return s
}

func (c *carrier) receiveFrames() {
	reader := bufio.NewReaderSize(c.socket, carrierBufferSize)
	for header := make([]byte, frameHeaderSize); ; {
		if _, err := io.ReadFull(reader, header); err != nil {
			break
		}
		data := make([]byte, binary.BigEndian.Uint32(header[8:]))
		if _, err := io.ReadFull(reader, data); err != nil {
			break
		}
		c.handleFrame(binary.BigEndian.Uint32(header), netip.AddrFrom4([4]byte(header[4:])), data)
	}
	c.socket.Close()
	c.mutex.Lock()
	streams := c.streams
	c.streams = nil
	c.mutex.Unlock()
	for _, s := range streams {
		s.addInput(nil)
	}
}

func (c *carrier) handleFrame(id uint32, source netip.Addr, data []byte) {
	c.mutex.Lock()
	s, isNew := c.streams[id], id > c.lastID && c.accept != nil
	if isNew {
		s = c.addStream(source)
	}
	c.mutex.Unlock()
	if isNew {
		c.accept(s)
	} else if s != nil {
		s.addInput(data)
	}
}

// stream implements [net.Conn], except for the addresses. Writes have no deadline.
type stream struct {
	carrier *carrier
	id      uint32
	source  netip.Addr

	mutex   sync.Mutex
	changed sync.Cond
	input   []byte
	// err is returned once input is empty.
	err      error
	deadline time.Time
	timer    *time.Timer
	// notify is nil, or is called at the next input.
	notify func()
}

// addInput appends data, or ends the input if data is empty.
func (s *stream) addInput(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case len(data) == 0 && s.err == nil:
		s.err = io.EOF
	case len(s.input) == 0:
		s.input = data
	default:
		s.input = append(s.input, data...)
	}
	s.changed.Broadcast()
	s.reportInput()
}

// NotifyOnInput implements transport.InputNotifier.
func (s *stream) NotifyOnInput(notify func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.notify = notify
	s.reportInput()
}

func (s *stream) reportInput() {
	if s.notify != nil && (len(s.input) > 0 || s.err != nil) {
		s.notify()
		s.notify = nil
	}
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.input) == 0 {
		if s.err != nil {
			return 0, s.err
		}
		if !s.deadline.IsZero() && time.Until(s.deadline) <= 0 {
			return 0, os.ErrDeadlineExceeded
		}
		s.changed.Wait()
	}
	length := copy(buffer, s.input)
	if s.input = s.input[length:]; len(s.input) == 0 {
		s.input = nil
	}
	return length, nil
}

func (s *stream) Write(data []byte) (int, error) {
	s.mutex.Lock()
	err := s.err
	s.mutex.Unlock()
	if err != nil || len(data) == 0 {
		return 0, err
	}
	s.carrier.sendFrame(s, data)
	return len(data), nil
}

func (s *stream) Close() error {
	s.mutex.Lock()
	isOpen := s.err == nil
	s.err, s.input = net.ErrClosed, nil
	s.changed.Broadcast()
	if s.timer != nil {
		s.timer.Stop()
	}
	s.mutex.Unlock()
	s.carrier.mutex.Lock()
	delete(s.carrier.streams, s.id)
	s.carrier.mutex.Unlock()
	if isOpen {
		s.carrier.sendFrame(s, nil)
	}
	return nil
}

func (s *stream) SetReadDeadline(deadline time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deadline = deadline
	switch {
	case deadline.IsZero():
	case s.timer == nil:
		s.timer = time.AfterFunc(time.Until(deadline), s.wakeReader)
	default:
		s.timer.Reset(time.Until(deadline))
	}
	return nil
}

func (s *stream) wakeReader() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changed.Broadcast()
}

func (s *stream) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }
func (s *stream) SetWriteDeadline(time.Time) error     { return nil }
