package aptmethod

import (
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

func formatMarkerAddress() string { return fmt.Sprint("@pkgswarm-unusable-", os.Getppid()) }

// createUnusableMarker tells apt's other methods, one for each host, not to wait for the peer again.
func createUnusableMarker() (io.Closer, error) { return net.Listen("unix", formatMarkerAddress()) }

// hasUnusableMarker reports whether a method of the same apt has created the marker.
func hasUnusableMarker() bool {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	return unix.Connect(socket, &unix.SockaddrUnix{Name: formatMarkerAddress()}) == nil && isSiblingSocket(socket)
}
