package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/daemon/service"
)

const (
	maxPublicConnectionCount = 16
	maxPublicRequestSize     = 1 << 10
)

// locateStatusSocket returns the abstract address on which every local user may call [StatusMethod].
// It needs no file, so that it works on a full disk and leaves only private sockets in stateDirectory.
func locateStatusSocket(stateDirectory string) (*net.UnixAddr, error) {
	var directory unix.Stat_t
	err := unix.Stat(stateDirectory, &directory)
	return &net.UnixAddr{Name: fmt.Sprintf("@pkgswarm-status-%d-%d", directory.Dev, directory.Ino)}, err
}

// ServeStatus is like [Server.Serve] for the status socket, which has no other method.
func (s *Server) ServeStatus(ctx context.Context, stateDirectory string) error {
	address, err := locateStatusSocket(stateDirectory)
	if err != nil {
		return fmt.Errorf("locate status socket of %s: %w", stateDirectory, err)
	}
	listener, err := net.ListenUnix("unix", address)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("POST "+methodPrefix+StatusMethod, http.MaxBytesHandler(s.mux, maxPublicRequestSize))
	return service.ServeHTTP(ctx, &http.Server{Handler: mux}, netutil.LimitListener(listener, maxPublicConnectionCount))
}

// dialStatusSocket accepts only the owner of the control socket, because anybody can listen on an abstract address.
func dialStatusSocket(stateDirectory string) (net.Conn, error) {
	var controlSocket unix.Stat_t
	address, err := locateStatusSocket(stateDirectory)
	if err = errors.Join(err, unix.Stat(filepath.Join(stateDirectory, SocketName), &controlSocket)); err != nil {
		return nil, err
	}
	connection, err := net.DialUnix("unix", nil, address)
	if err != nil {
		return nil, err
	}
	var listener *unix.Ucred
	if rawConnection, err := connection.SyscallConn(); err == nil {
		_ = rawConnection.Control(func(descriptor uintptr) {
			credentials, err := unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
			if err == nil {
				listener = credentials
			}
		})
	}
	if listener == nil || listener.Uid != controlSocket.Uid {
		connection.Close()
		return nil, fmt.Errorf("listener of %s: expected user %d, actual %v", address, controlSocket.Uid, listener)
	}
	return connection, nil
}
