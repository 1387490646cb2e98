// Package mirrortest provides HTTP handlers that misbehave like real mirrors.
// Each [Fault] wraps the handler of a correct mirror, such as an [http.FileServer].
package mirrortest

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	redirectPrefix  = "/redirected"
	trickleInterval = 20 * time.Millisecond
)

// Fault turns the handler of a correct mirror into a faulty one. Faults keep no
// state, so one may be chosen anew for each request.
type Fault func(correct http.Handler) http.Handler

// NamedFault describes a Fault.
type NamedFault struct {
	Name  string
	Apply Fault
	// DeliversContent reports whether a correct client still gets every archive file.
	DeliversContent bool
}

// ListFaults returns every fault of this package in a fixed order.
func ListFaults() []NamedFault {
	return []NamedFault{
		{"stale", ServeSnapshot(http.NotFoundHandler()), false},
		{"ahead", HideArchiveFiles, false},
		{"no-metadata", HideMetadata, true},
		{"corrupt", CorruptBody, false},
		{"truncating", TruncateBody(100), false},
		{"hanging", HangBeforeHeaders, false},
		{"hanging-body", HangInBody(100), false},
		{"trickling", TrickleBody(1, trickleInterval), false},
		{"redirecting", RedirectOnce, true},
		{"redirect-loop", RedirectTo(""), false},
		{"ignoring-range", IgnoreRange, true},
		{"no-keep-alive", DisableKeepAlive, true},
		{"closing", CloseConnection, false},
		{"status-429", RespondWithStatus(http.StatusTooManyRequests), false},
		{"status-503", RespondWithStatus(http.StatusServiceUnavailable), false},
		{"login-page", ServeLoginPage, false},
	}
}

// ServeSnapshot serves another version of the archive: an older one for a stale
// mirror, a newer one for a mirror that is ahead.
func ServeSnapshot(snapshot http.Handler) Fault {
	return func(http.Handler) http.Handler { return snapshot }
}

// HideArchiveFiles serves only the swarm's metadata, like a mirror that is half
// synchronized, or that is ahead and has deleted the requested files.
func HideArchiveFiles(correct http.Handler) http.Handler { return hidePaths(correct, false) }

// HideMetadata serves only the archive, like a mirror that excludes hidden directories.
func HideMetadata(correct http.Handler) http.Handler { return hidePaths(correct, true) }

func hidePaths(correct http.Handler, hidesMetadata bool) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/"+index.MetadataDirectory+"/") == hidesMetadata {
			http.NotFound(writer, request)
			return
		}
		correct.ServeHTTP(writer, request)
	})
}

// bodyFilter passes each write of a body to filter, with the offset of its first byte.
type bodyFilter struct {
	http.ResponseWriter
	filter func(data []byte, offset int)
	offset int
}

func (f *bodyFilter) Write(data []byte) (int, error) {
	f.filter(data, f.offset)
	f.offset += len(data)
	return len(data), nil
}

func filterBody(filter func(writer http.ResponseWriter, request *http.Request, data []byte, offset int)) Fault {
	return func(correct http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			correct.ServeHTTP(&bodyFilter{
				ResponseWriter: writer, filter: func(data []byte, offset int) { filter(writer, request, data, offset) },
			}, request)
		})
	}
}

// sendData writes and flushes data, and ends the handler if the client is gone.
func sendData(writer http.ResponseWriter, data []byte) {
	if _, err := writer.Write(data); err != nil || http.NewResponseController(writer).Flush() != nil {
		panic(http.ErrAbortHandler)
	}
}

// CorruptBody inverts one bit of every byte.
func CorruptBody(correct http.Handler) http.Handler {
	return filterBody(func(writer http.ResponseWriter, _ *http.Request, data []byte, _ int) {
		corruptData := make([]byte, len(data))
		for offset, value := range data {
			corruptData[offset] = value ^ 1
		}
		sendData(writer, corruptData)
	})(correct)
}

// TruncateBody closes the connection after byteCount bytes of a longer body.
func TruncateBody(byteCount int) Fault { return interruptBody(byteCount, func(*http.Request) {}) }

// HangInBody sends byteCount bytes of a longer body, and then nothing until the client disconnects.
func HangInBody(byteCount int) Fault {
	return interruptBody(byteCount, func(request *http.Request) { <-request.Context().Done() })
}

func interruptBody(byteCount int, beforeClose func(*http.Request)) Fault {
	return filterBody(func(writer http.ResponseWriter, request *http.Request, data []byte, offset int) {
		sendData(writer, data[:min(len(data), byteCount-offset)])
		if offset+len(data) > byteCount {
			beforeClose(request)
			panic(http.ErrAbortHandler)
		}
	})
}

// TrickleBody sends at most byteCount bytes in each interval.
func TrickleBody(byteCount int, interval time.Duration) Fault {
	return filterBody(func(writer http.ResponseWriter, _ *http.Request, data []byte, _ int) {
		for chunk := range slices.Chunk(data, byteCount) {
			sendData(writer, chunk)
			time.Sleep(interval)
		}
	})
}

// HangBeforeHeaders sends nothing until the client disconnects.
func HangBeforeHeaders(http.Handler) http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
}

// RedirectOnce redirects each request to another path of the same server, and serves it there.
func RedirectOnce(correct http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", RedirectTo(redirectPrefix)(correct))
	mux.Handle(redirectPrefix+"/", http.StripPrefix(redirectPrefix, correct))
	return mux
}

// RedirectTo redirects each request to the same path under baseURL. An empty baseURL makes a loop.
func RedirectTo(baseURL string) Fault {
	return ServeSnapshot(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, baseURL+request.URL.EscapedPath(), http.StatusFound)
	}))
}

// IgnoreRange answers a range request with the whole file.
func IgnoreRange(correct http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request = request.Clone(request.Context())
		request.Header.Del("Range")
		correct.ServeHTTP(writer, request)
	})
}

// DisableKeepAlive closes the connection after each response.
func DisableKeepAlive(correct http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Connection", "close")
		correct.ServeHTTP(writer, request)
	})
}

// CloseConnection closes the connection instead of responding.
func CloseConnection(http.Handler) http.Handler {
	return http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
}

// RespondWithStatus answers every request with statusCode and "Retry-After: 1".
func RespondWithStatus(statusCode int) Fault {
	return ServeSnapshot(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "1")
		http.Error(writer, http.StatusText(statusCode), statusCode)
	}))
}

// ServeLoginPage answers every request with an HTML page and status 200, like a captive portal.
func ServeLoginPage(http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer,
			"<!DOCTYPE html><title>Sign in</title><form method=post><input name=password></form>\n")
	})
}
