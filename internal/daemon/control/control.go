// Package control connects commands to a running daemon.
//
// The protocol is JSON over HTTP on a Unix socket in the daemon's state
// directory. A call is "POST /v1/METHOD" with one JSON request. The response is
// a sequence of JSON frames: any number of progress reports and items, then one
// frame that ends the call. Only the daemon's user and root can connect.
// A peer has a second socket, on which anybody can read its status.
package control

import (
	"errors"
	"fmt"
	"os"
)

const (
	// SocketName is the name of the control socket in a state directory.
	SocketName = "control.sock"
	// StatusMethod is the method that every role registers. Its request is empty,
	// and its response is an object with at least "role" and "generation".
	StatusMethod = "status"

	methodPrefix = "/v1/"
	// maxRequestSize fits every path of an archive of 600,000 files.
	maxRequestSize = 128 << 20
)

// ErrNotRunning reports that no daemon listens on the control socket.
var ErrNotRunning = errors.New("no daemon is running")

// Empty is the request or response of a method that has none.
type Empty struct{}

// Unit is the unit of the amounts in a [Progress].
type Unit string

// Units of progress.
const (
	UnitBytes Unit = "bytes"
	UnitFiles Unit = "files"
)

// Progress describes how far one stage of a call has advanced.
type Progress struct {
	// Stage is a short label such as "hashing".
	Stage     string `json:"stage"`
	Completed int64  `json:"completed"`
	// Total is zero if unknown.
	Total int64 `json:"total"`
	Unit  Unit  `json:"unit"`
}

// ProgressFunc receives progress reports. The one that a handler is given is
// safe for concurrent use, never blocks, and coalesces frequent reports.
type ProgressFunc func(Progress)

// frame is one element of a response.
type frame[Item any] struct {
	Progress *Progress `json:"progress,omitempty"`
	Item     *Item     `json:"item,omitempty"`
	End      bool      `json:"end,omitempty"`
	Error    string    `json:"error,omitempty"`
}

// formatSocketAddress returns an address of the control socket in the open
// directory that fits the 108-byte limit whatever the directory's path length.
func formatSocketAddress(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), SocketName)
}
