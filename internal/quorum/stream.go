package quorum

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/network/transport"
)

// stallTimeout ends a read or write during which the connection makes no progress in either direction.
const stallTimeout = 15 * time.Second

// stallSocket fails a read or write that stalls.
type stallSocket struct {
	net.Conn
	readTimeout time.Duration
}

func (s *stallSocket) Read(buffer []byte) (int, error) {
	defer s.watchProgress(s.readTimeout)()
	return s.Conn.Read(buffer)
}

func (s *stallSocket) Write(data []byte) (int, error) {
	defer s.watchProgress(stallTimeout)()
	return s.Conn.Write(data)
}

func (s *stallSocket) watchProgress(timeout time.Duration) (stop func()) {
	readCount := func() int64 { return 0 }
	if conn, isTCP := s.Conn.(*transport.Conn); isTCP {
		readCount = conn.CountTransferredBytes
	}
	// The calls fail only on a closed connection, which the read or write reports.
	_ = s.SetDeadline(time.Time{})
	return progress.Watch(timeout, readCount, func() { _ = s.SetDeadline(time.Now()) })
}

// stream carries one request at a time, as messages and raw object contents.
type stream struct {
	socket *stallSocket
	reader *bufio.Reader
	// remoteVersion is the state version that the remote end reported last.
	remoteVersion index.StateVersion
}

func newStream(conn net.Conn) *stream {
	socket := &stallSocket{Conn: conn, readTimeout: stallTimeout}
	return &stream{socket: socket, reader: bufio.NewReader(socket)}
}

// stateMessage is a request or a response. Both carry the sender's released state.
type stateMessage interface {
	proto.Message
	GetStateVersion() []byte
	GetState() []byte
}

func (s *stream) readMessage(received stateMessage) (err error) {
	if err := wire.ReadMessage(s.reader, received, maxMessageSize); err != nil {
		return err
	}
	s.remoteVersion, err = index.DecodeStateVersion(received.GetStateVersion())
	return err
}

// encodeState returns the state fields of a message to the remote end.
func (s *stream) encodeState(state *index.SignedState) (version, newerParts []byte) {
	return state.Version().Encode(), state.EncodeNewer(s.remoteVersion)
}

// copyObject copies exactly the content of object. It returns an error wrapping
// [index.ErrHashMismatch] after it has written different content.
func copyObject(destination io.Writer, source io.Reader, object index.Blob) error {
	hasher := sha256.New()
	if _, err := io.CopyN(io.MultiWriter(destination, hasher), source, object.Size); err != nil {
		return fmt.Errorf("copy index object %s: %w", object.SHA256, err)
	}
	if actualHash := index.Hash(hasher.Sum(nil)); actualHash != object.SHA256 {
		return fmt.Errorf("index object %s: %w: actual %s", object.SHA256, index.ErrHashMismatch, actualHash)
	}
	return nil
}
