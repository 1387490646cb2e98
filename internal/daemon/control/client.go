package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Call invokes a method that was registered with [Handle] on the daemon that
// uses stateDirectory. onProgress may be nil.
func Call[Response any](
	ctx context.Context, stateDirectory, method string, request any, onProgress ProgressFunc,
) (Response, error) {
	var response Response
	err := callMethod(ctx, stateDirectory, method, request, onProgress, func(item Response) error {
		response = item
		return nil
	})
	return response, err
}

// CallStream invokes a method that was registered with [HandleStream], and
// passes each item to onItem. It returns nil only if the sequence is complete.
func CallStream[Item any](
	ctx context.Context, stateDirectory, method string, request any, onItem func(Item) error,
) error {
	return callMethod(ctx, stateDirectory, method, request, nil, onItem)
}

func callMethod[Item any](
	ctx context.Context, stateDirectory, method string, request any, onProgress ProgressFunc, onItem func(Item) error,
) error {
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode %s request: %w", method, err)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://localhost"+methodPrefix+method,
		bytes.NewReader(body))
	if err != nil {
		return fmt.Errorf("create %s request: %w", method, err)
	}
	connection, err := dialDaemon(stateDirectory)
	if errors.Is(err, fs.ErrPermission) && method == StatusMethod {
		if public, publicErr := dialStatusSocket(stateDirectory); publicErr == nil {
			connection, err = public, nil
		}
	}
	if err != nil {
		return describeDialError(stateDirectory, err)
	}
	defer connection.Close()
	transport := &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return connection, nil },
	}
	describeInterruption := func(err error) error {
		return fmt.Errorf("the connection to the daemon of %s ended before %s finished: %w",
			stateDirectory, method, err)
	}
	response, err := transport.RoundTrip(httpRequest)
	if err != nil {
		return describeInterruption(err)
	}
	defer response.Body.Close()
	for decoder := json.NewDecoder(response.Body); ; {
		var next frame[Item]
		switch err := decoder.Decode(&next); {
		case err != nil:
			return describeInterruption(err)
		case next.Error != "":
			return errors.New(next.Error)
		case next.End:
			return nil
		case next.Item != nil:
			if err := onItem(*next.Item); err != nil {
				return err
			}
		case next.Progress != nil && onProgress != nil:
			onProgress(*next.Progress)
		}
	}
}

// IsListening reports whether the caller can connect to a daemon that uses stateDirectory.
func IsListening(stateDirectory string) bool {
	connection, err := dialDaemon(stateDirectory)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func dialDaemon(stateDirectory string) (net.Conn, error) {
	// With a symbolic link, the daemon's user could direct root's command to any other socket.
	socket, err := os.OpenFile(filepath.Join(stateDirectory, SocketName), unix.O_PATH|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	return net.Dial("unix", fmt.Sprint("/proc/self/fd/", socket.Fd()))
}

func describeDialError(stateDirectory string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w in state directory %s: start it, or pass its --state-directory",
			ErrNotRunning, stateDirectory)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("connect to the daemon of %s: %w: run this command as root or as the daemon's user",
			stateDirectory, fs.ErrPermission)
	default:
		return fmt.Errorf("connect to the daemon of %s: %w", stateDirectory, err)
	}
}
