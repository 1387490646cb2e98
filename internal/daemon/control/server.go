package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/daemon/service"
)

// progressInterval is the time between progress frames.
const progressInterval = 100 * time.Millisecond

// Server answers calls on a control socket.
type Server struct {
	mux *http.ServeMux
}

// NewServer returns a server without methods.
func NewServer() *Server {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		method := strings.TrimPrefix(request.URL.Path, methodPrefix)
		newFrameWriter[Empty](writer).writeEnd(
			fmt.Errorf("this daemon has another role or version and does not support %q", method))
	})
	return &Server{mux: mux}
}

// Serve answers calls on the control socket in stateDirectory until ctx is
// canceled, and then returns nil. It replaces an existing socket, so the caller
// must hold the lock of stateDirectory.
func (s *Server) Serve(ctx context.Context, stateDirectory string) error {
	socketPath := filepath.Join(stateDirectory, SocketName)
	listener, err := listenUnix(socketPath)
	if err != nil {
		return fmt.Errorf("listen on control socket %s: %w", socketPath, err)
	}
	defer os.Remove(socketPath)
	return service.ServeHTTP(ctx, &http.Server{Handler: s.mux}, listener)
}

func listenUnix(socketPath string) (net.Listener, error) {
	directory, err := os.Open(filepath.Dir(socketPath))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	if err := os.Remove(socketPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: formatSocketAddress(directory)})
	if err != nil {
		return nil, err
	}
	// The address is valid only while directory is open.
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(socketPath, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Handle registers a method with one response. The handler's context is
// canceled when the caller disconnects or the server stops.
func Handle[Request, Response any](
	server *Server, method string, handler func(context.Context, Request, ProgressFunc) (Response, error),
) {
	registerMethod(server, method, func(ctx context.Context, request Request, frames *frameWriter[Response]) error {
		reportProgress, stopProgress := frames.startProgress()
		defer stopProgress()
		response, err := handler(ctx, request, reportProgress)
		if err != nil {
			return err
		}
		return frames.writeItem(response)
	})
}

// HandleStream registers a method whose response is a sequence of items, so
// that neither side holds them all in memory.
func HandleStream[Request, Item any](
	server *Server, method string, handler func(ctx context.Context, request Request, sendItem func(Item) error) error,
) {
	registerMethod(server, method, func(ctx context.Context, request Request, frames *frameWriter[Item]) error {
		return handler(ctx, request, frames.writeItem)
	})
}

func registerMethod[Request, Item any](
	server *Server, method string, handler func(context.Context, Request, *frameWriter[Item]) error,
) {
	server.mux.HandleFunc("POST "+methodPrefix+method, func(writer http.ResponseWriter, httpRequest *http.Request) {
		frames := newFrameWriter[Item](writer)
		var request Request
		body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxRequestSize))
		if err == nil {
			err = json.Unmarshal(body, &request)
		}
		if err != nil {
			frames.writeEnd(fmt.Errorf("decode %s request: %w", method, err))
			return
		}
		frames.writeEnd(handler(httpRequest.Context(), request, frames))
	})
}

// frameWriter serializes the frames of one response.
type frameWriter[Item any] struct {
	mu         sync.Mutex
	encoder    *json.Encoder
	controller *http.ResponseController
}

func newFrameWriter[Item any](writer http.ResponseWriter) *frameWriter[Item] {
	return &frameWriter[Item]{encoder: json.NewEncoder(writer), controller: http.NewResponseController(writer)}
}

func (w *frameWriter[Item]) writeFrame(content frame[Item]) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.encoder.Encode(content); err != nil || content.Progress == nil {
		return err
	}
	return w.controller.Flush()
}

func (w *frameWriter[Item]) writeItem(item Item) error {
	return w.writeFrame(frame[Item]{Item: &item})
}

// writeEnd ends the call with callError. If the write fails, the caller reports a truncated response.
func (w *frameWriter[Item]) writeEnd(callError error) {
	end := frame[Item]{End: true}
	if callError != nil {
		end.Error = callError.Error()
	}
	_ = w.writeFrame(end)
}

// startProgress sends the latest report every progressInterval, and once more when stop is called.
func (w *frameWriter[Item]) startProgress() (report ProgressFunc, stop func()) {
	var latest atomic.Pointer[Progress]
	var sender sync.WaitGroup
	stopped := make(chan struct{})
	sendLatest := func() {
		if progress := latest.Swap(nil); progress != nil {
			_ = w.writeFrame(frame[Item]{Progress: progress}) // A disconnect cancels the handler's context.
		}
	}
	sender.Go(func() {
		for ticks := time.Tick(progressInterval); ; {
			select {
			case <-ticks:
				sendLatest()
			case <-stopped:
				sendLatest()
				return
			}
		}
	})
	return func(progress Progress) { latest.Store(&progress) }, func() { close(stopped); sender.Wait() }
}
