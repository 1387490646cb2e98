// Package service holds what every daemon needs to run as a system service:
// socket activation, readiness and watchdog notification, and HTTP serving
// that stops with a context.
package service

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

const (
	// MaxHeaderSize limits the request line and headers of an HTTP request.
	MaxHeaderSize = 16 << 10

	readHeaderTimeout = 30 * time.Second
	idleTimeout       = 2 * time.Minute
	shutdownTimeout   = 5 * time.Second
)

// ServeHTTP runs server on listener, with header and idle limits, until ctx is
// canceled. It then cancels the request contexts, waits up to shutdownTimeout
// for the handlers, closes every connection and returns nil.
func ServeHTTP(ctx context.Context, server *http.Server, listener net.Listener) error {
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	server.BaseContext = func(net.Listener) context.Context { return requestContext }
	server.MaxHeaderBytes = MaxHeaderSize
	server.ReadHeaderTimeout = readHeaderTimeout
	// This also limits the wait for a request body. net/http clears the deadline at the body's end and in Hijack.
	server.ReadTimeout = readHeaderTimeout
	server.IdleTimeout = idleTimeout
	defer server.Close()

	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(listener) }()
	select {
	case err := <-serveResult:
		if ctx.Err() == nil {
			return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
		}
		serveResult <- err // The cancellation has failed an Accept that waited for a connection slot.
	case <-ctx.Done():
	}
	shutdownContext, cancelShutdown := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancelShutdown()
	_ = server.Shutdown(shutdownContext) // After a timeout, the deferred Close ends the remaining connections.
	<-serveResult
	return nil
}
