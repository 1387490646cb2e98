package deltaworker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/index"
)

// The limits of one message.
const (
	maxMessageSize = 64 << 10
	maxFileCount   = 64
	maxErrorLength = 4 << 10
)

// request is a message to the child. Exactly one field is set.
type request struct {
	Task      *task `json:",omitempty"`
	PartIndex *int  `json:",omitempty"`
	// ThreadCount is the number of threads that the task's parts may use together.
	ThreadCount int `json:",omitempty"`
	// EndsTask makes the child close the files of its task, of which no part is running.
	EndsTask bool `json:",omitempty"`
}

// task describes one package. Its files are the output, the base if HasBaseFile is set, and the inputs.
type task struct {
	// TargetHash is set to generate a delta, whose one input is the target. Otherwise the inputs are deltas.
	TargetHash       *index.Hash
	Form             delta.Form
	HasBaseFile      bool
	RootDirectory    string
	ScratchDirectory string
	MaxThreadCount   int
	IsBackground     bool
}

// Result reports the end of one part, or of the generation of a delta.
type Result struct {
	PartIndex int
	// Error is empty after a success.
	Error string
	// IsUnsupported is set if a repetition would fail too.
	IsUnsupported bool
}

// channel exchanges JSON values and open files over a Unix socket that keeps the boundaries of messages. One goroutine
// may receive while others send.
type channel struct {
	*net.UnixConn
	buffer, control []byte
}

// newChannel closes socket.
func newChannel(socket *os.File) (*channel, error) {
	defer socket.Close()
	connection, err := net.FileConn(socket)
	if err != nil {
		return nil, fmt.Errorf("open the socket of %s: %w", CommandName, err)
	}
	unixConnection, isUnix := connection.(*net.UnixConn)
	if !isUnix {
		return nil, errors.Join(fmt.Errorf("the socket of %s is not a Unix socket", CommandName), connection.Close())
	}
	return &channel{unixConnection, make([]byte, maxMessageSize), make([]byte, unix.CmsgSpace(4*maxFileCount))}, nil
}

// sendMessage fails instead of waiting if the socket's buffer is full, so that a stopped child blocks no caller.
func (c *channel) sendMessage(message any, files ...*os.File) error {
	encoded, err := json.Marshal(message)
	if err != nil {
		return err
	}
	var descriptors []int
	for _, file := range files {
		descriptors = append(descriptors, int(file.Fd()))
	}
	var control []byte
	if len(files) > 0 {
		control = unix.UnixRights(descriptors...)
	}
	socket, err := c.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.Sendmsg(int(descriptor), encoded, control, nil, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
	})
	return errors.Join(controlErr, err)
}

// receiveMessage returns an error wrapping io.EOF once the other side has closed its socket.
func (c *channel) receiveMessage(message any) (files []*os.File, _ error) {
	size, controlSize, flags, _, err := c.ReadMsgUnix(c.buffer, c.control)
	switch {
	case err != nil:
		return nil, err
	case size == 0:
		return nil, io.EOF
	case flags&(unix.MSG_TRUNC|unix.MSG_CTRUNC) != 0:
		return nil, fmt.Errorf("a message exceeds %d bytes, %d files or the free descriptors",
			maxMessageSize, maxFileCount)
	}
	controlMessages, err := unix.ParseSocketControlMessage(c.control[:controlSize])
	for _, controlMessage := range controlMessages {
		descriptors, _ := unix.ParseUnixRights(&controlMessage) // Another kind of message has no files.
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "passed file"))
		}
	}
	return files, errors.Join(err, json.Unmarshal(c.buffer[:size], message))
}
