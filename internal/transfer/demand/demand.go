// Package demand records in a context who waits for a fetch, so that the
// layers between a client's request and the scheduler need no parameter for it.
package demand

import (
	"context"
	"sync/atomic"
	"time"

	"pkgswarm/internal/transfer/scheduler"
)

type (
	clientKey       struct{}
	indexKey        struct{}
	partialReadKey  struct{}
	intermediateKey struct{}
	clientMirrorKey struct{}
	tlsKey          struct{}
)

var clientCount atomic.Uint64

// NewClient returns an identifier for one connection or command.
func NewClient() uint64 { return clientCount.Add(1) }

// WithClient marks the fetches of ctx as awaited by client, which reads its lowest position first.
func WithClient(ctx context.Context, client, position uint64) context.Context {
	return context.WithValue(ctx, clientKey{}, scheduler.Demand{Client: client, Position: position})
}

// WithProcessingTime states how much local work must follow the fetches of ctx.
func WithProcessingTime(ctx context.Context, processingTime time.Duration) context.Context {
	demand := FromContext(ctx)
	demand.ProcessingTime = processingTime
	return context.WithValue(ctx, clientKey{}, demand)
}

// FromContext returns the arguments of [WithClient], or the zero value for a background fetch.
func FromContext(ctx context.Context) scheduler.Demand {
	demand, _ := ctx.Value(clientKey{}).(scheduler.Demand)
	return demand
}

// WithIndex marks the fetches of ctx as indexes, which precede all packages.
func WithIndex(ctx context.Context) context.Context { return context.WithValue(ctx, indexKey{}, true) }

// IsIndex reports whether ctx derives from [WithIndex].
func IsIndex(ctx context.Context) bool { return ctx.Value(indexKey{}) != nil }

// WithPartialRead marks the reads of ctx as those of a client that needs only a part of the file.
func WithPartialRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, partialReadKey{}, true)
}

// IsPartialRead reports whether ctx derives from [WithPartialRead].
func IsPartialRead(ctx context.Context) bool { return ctx.Value(partialReadKey{}) != nil }

// WithIntermediate marks the fetches of ctx as inputs of a rebuild, which are stored like relayed blobs.
func WithIntermediate(ctx context.Context) context.Context {
	return context.WithValue(ctx, intermediateKey{}, true)
}

// IsIntermediate reports whether ctx derives from [WithIntermediate].
func IsIntermediate(ctx context.Context) bool { return ctx.Value(intermediateKey{}) != nil }

// WithClientMirror marks the fetches of ctx as those of a client that can try its
// own mirror, and that repeats its request if the mirror fails.
func WithClientMirror(ctx context.Context) context.Context {
	return context.WithValue(ctx, clientMirrorKey{}, true)
}

// HasClientMirror reports whether ctx derives from [WithClientMirror].
func HasClientMirror(ctx context.Context) bool { return ctx.Value(clientMirrorKey{}) != nil }

// WithTLS marks the fetches of ctx as those of a client that permits no request in clear text.
func WithTLS(ctx context.Context) context.Context { return context.WithValue(ctx, tlsKey{}, true) }

// RequiresTLS reports whether ctx derives from [WithTLS].
func RequiresTLS(ctx context.Context) bool { return ctx.Value(tlsKey{}) != nil }
