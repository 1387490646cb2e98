package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"pkgswarm/internal/aptmethod"
)

// ErrNoMirror reports that no data arrives and no mirror is reachable. The gateway answers it with 504.
var ErrNoMirror = errors.New("no data arrives, and no mirror is reachable")

// ErrPatchesUnneeded refuses apt's own patches of an index that the peer patches. The gateway answers it with 409.
var ErrPatchesUnneeded = fmt.Errorf("the peer patches the index: %w", ErrNotFound)

// UncompressedFile is the uncompressed form of the index that the apt method requested.
type UncompressedFile struct{ File }

func isFromAptMethod(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, aptmethod.PathPrefix)
}

func (g *gateway) openFile(ctx context.Context, request *http.Request) (File, error) {
	if isFromAptMethod(request) {
		return g.Archive.OpenForApt(ctx, aptmethod.ParseRequest(request.URL))
	}
	return g.Archive.Open(ctx, parseArchivePath(request))
}

// sendError answers with the status code of err, and no body.
func sendError(writer http.ResponseWriter, err error) {
	var withdrawal aptmethod.WithdrawnError
	switch {
	case errors.As(err, &withdrawal):
		writer.Header().Set(aptmethod.ReasonHeader, withdrawal.Reason)
		writer.WriteHeader(http.StatusGone)
	case errors.Is(err, ErrPatchesUnneeded):
		writer.WriteHeader(http.StatusConflict)
	case errors.Is(err, ErrNotFound):
		writer.WriteHeader(http.StatusNotFound)
	case errors.Is(err, ErrNoMirror):
		writer.WriteHeader(http.StatusGatewayTimeout)
	default:
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}
