package aptmethod

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

func formatMarkerAddress(archiveName string) string {
	return strings.TrimSuffix(fmt.Sprint("@pkgswarm-unusable-", os.Getppid(), "/", archiveName), "/")
}

// createUnusableMarker tells apt's other methods, one for each host, not to wait for an archive's peer again.
func createUnusableMarker(archiveName string) (io.Closer, error) {
	return net.Listen("unix", formatMarkerAddress(archiveName))
}

// hasUnusableMarker reports whether a method of the same apt has created the marker.
func hasUnusableMarker(archiveName string) bool {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	address := &unix.SockaddrUnix{Name: formatMarkerAddress(archiveName)}
	return unix.Connect(socket, address) == nil && isSiblingSocket(socket)
}
