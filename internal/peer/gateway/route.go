package gateway

import (
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"
)

const (
	adminPrefix = "/-/"
	// redirectQuery marks a request that has been redirected once.
	redirectQuery = "pipelined"
)

// route is the way that a request is answered.
type route int

const (
	// routeRefusal is for requests with a body or a method other than GET and HEAD.
	routeRefusal route = iota
	routeAdmin
	// routeRedirect is for apt's first package. apt sends its other requests only
	// after one complete response, so an immediate redirect to the same path reveals
	// the download list without waiting for a file (journal/apt-pipelining.md).
	routeRedirect
	// routeReleaseFile opens the file in response order, so that the generations
	// that a connection sees never go backward.
	routeReleaseFile
	// routeFile opens the file as soon as the request arrives.
	routeFile
)

// routeRequest classifies the request at requestIndex of its connection.
func routeRequest(request *http.Request, requestIndex int) route {
	archivePath := parseArchivePath(request)
	switch name := path.Base(archivePath); {
	case request.Method != http.MethodGet && request.Method != http.MethodHead, request.ContentLength != 0:
		return routeRefusal
	case isFromAptMethod(request):
		return routeFile
	case archivePath == "", strings.HasPrefix(request.URL.Path, adminPrefix):
		return routeAdmin
	case name == "InRelease", name == "Release", name == "Release.gpg":
		return routeReleaseFile
	case requestIndex == 0 && path.Ext(name) == ".deb" && request.URL.RawQuery == "" && isFromApt(request):
		return routeRedirect
	default:
		return routeFile
	}
}

func isFromApt(request *http.Request) bool {
	return isFromAptMethod(request) || strings.Contains(request.UserAgent(), "APT-HTTP")
}

// parseArchivePath returns the request's path relative to the archive root. It never contains "..".
func parseArchivePath(request *http.Request) string {
	return path.Clean("/" + request.URL.Path)[1:]
}

func (g *gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	connection := request.Context().Value(connectionContextKey{}).(*readAheadConn)
	connection.handleNextRequest(func(queued *queuedRequest) {
		_ = connection.SetWriteDeadline(time.Now().Add(g.StallTimeout)) // On a closed socket the write fails too.
		switch queued.route {
		case routeRefusal:
			writer.Header().Set("Allow", "GET, HEAD")
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusMethodNotAllowed)
			// Keep net/http from waiting for the request's body.
			_ = connection.SetReadDeadline(time.Now())
		case routeAdmin:
			g.resetHeader(writer.Header(), request)
			g.Admin.ServeHTTP(writer, request)
		case routeRedirect:
			redirectToSamePath(writer, request, redirectQuery)
		case routeReleaseFile:
			// Two versions can have the same modification time, so If-Range cannot tell them apart.
			request.Header.Del("Range")
			g.serveFile(connection, writer, request, queued)
		case routeFile:
			g.serveFile(connection, writer, request, queued)
		}
	})
}

func redirectToSamePath(writer http.ResponseWriter, request *http.Request, query string) {
	location := url.URL{Path: "/" + parseArchivePath(request), RawQuery: query}
	writer.Header().Set("Location", location.String())
	writer.WriteHeader(http.StatusFound)
}
