// Package gateway serves an archive over HTTP to unmodified apt.
//
// It reads pipelined requests ahead, so that all their files are fetched
// concurrently. It streams verified bytes as they arrive, and withholds the last
// byte of each file until the file is durable. Every error response has an
// empty body, which makes apt try its next mirror at once.
package gateway

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/format/aptprotocol"
)

// ErrNotFound reports that a path is unknown, or that no source has its
// content. The gateway answers it with 404, and every other error with 503.
var ErrNotFound = errors.New("file not found")

// Archive is the source of the files that the gateway serves.
type Archive interface {
	// Open resolves path, which is decoded, clean and relative, and starts to
	// fetch its content unless that is stored. It does not wait for the content,
	// but may wait for a generation switch until ctx is canceled. ctx remains
	// valid until the file is closed. The gateway calls Open concurrently for
	// every pipelined request as soon as it arrives.
	Open(ctx context.Context, path string) (File, error)
	// OpenForApt is like Open for a request of the apt method. It may return an [UncompressedFile].
	OpenForApt(ctx context.Context, request aptprotocol.Request) (File, error)
	// Generation returns the number of the current generation.
	Generation() uint64
}

// File is immutable content that may still be arriving. One goroutine uses it
// at a time. Its blocking methods return the fetch's error if the fetch fails.
type File interface {
	// Size returns the length of the content.
	Size() int64
	// ModTime returns a time that is the same in every generation with this content.
	ModTime() time.Time
	// ReadAt waits until the byte at offset, which is below Size, is verified. It
	// copies at least one byte from there into buffer, and returns the count. It
	// may stop at the end of a piece. buffer has room for the largest piece.
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
	// CountInputPieces returns a number that grows while data arrives from which
	// the content will be computed. Until then, ReadAt has nothing to return.
	CountInputPieces() int
	// WaitComplete waits until the whole content matches its hash and is durable.
	WaitComplete(ctx context.Context) error
	// Close cancels this request's interest in the fetch and releases the file.
	Close()
}
