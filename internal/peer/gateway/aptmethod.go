package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/plainlist"
)

// ErrOffline reports that the peer has no source. The gateway answers it with 503.
var ErrOffline = errors.New("no data arrives, and no tracker, origin or mirror answers")

// ErrInterrupted replaces [ErrOffline] if the peer had a source earlier during the request.
var ErrInterrupted = fmt.Errorf("the download is interrupted: %w", ErrOffline)

// ErrNoMirror reports that no data arrives and no mirror is reachable. The gateway answers it with 504.
var ErrNoMirror = errors.New("no data arrives, and no mirror is reachable")

// ErrMirrorPreferred ends the apt method's wait for a failing source. The gateway answers it with 504.
var ErrMirrorPreferred = errors.New("apt should try its mirror first")

// ErrSlowSwitch ends the apt method's wait for a generation. The gateway answers it with 504.
var ErrSlowSwitch = errors.New("the generation switch receives no data, or must first copy the whole archive")

// ErrSpaceRequired refuses a file whose copy would take space that apt may need. The gateway answers it with 507.
var ErrSpaceRequired = errors.New("the installation may need the free disk space")

// ErrStalled is the cause with which the context of a request ends after the stall timeout.
var ErrStalled = errors.New("no data arrived")

// ErrPatchesUnneeded refuses apt's own patches of an index that the peer patches. The gateway answers it with 409.
var ErrPatchesUnneeded = fmt.Errorf("the peer patches the index: %w", ErrNotFound)

// ErrDetachedSuite reports that a suite has Release instead of InRelease. The gateway answers it with 404.
var ErrDetachedSuite = fmt.Errorf("the suite has Release but no InRelease: %w", ErrNotFound)

// ErrUnconfirmedAbsence reports that a newer generation may have the file. The gateway answers it with 404.
var ErrUnconfirmedAbsence = fmt.Errorf("no tracker confirms the head: %w", ErrNotFound)

// UncompressedFile is the uncompressed form of the index that the apt method requested.
type UncompressedFile struct{ File }

// PlainFile is the plain form of the package that the apt method requested.
type PlainFile struct {
	File
	PublishedSize int64
}

// ReleaseFile is a suite's InRelease or Release file.
type ReleaseFile struct {
	File
	// NeedsComparison is set if the apt method must compare the file with that of apt's mirror.
	NeedsComparison bool
	// DetachedSignature is the Release.gpg file of the same generation, or nil.
	DetachedSignature []byte
}

func (f ReleaseFile) setHeader(header http.Header) {
	if f.NeedsComparison {
		header.Set(aptprotocol.CompareHeader, "true")
	}
	if f.DetachedSignature != nil {
		header.Set(aptprotocol.DetachedSignatureHeader, base64.StdEncoding.EncodeToString(f.DetachedSignature))
	}
}

func isFromAptMethod(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, aptprotocol.PathPrefix)
}

func (g *gateway) openFile(ctx context.Context, request *http.Request) (File, error) {
	if isFromAptMethod(request) {
		parsed := aptprotocol.ParseRequest(request.URL)
		if isLocal, _ := ctx.Value(localClientContextKey{}).(bool); !isLocal {
			// A plain form is made from local files, and only the client's hash verifies it.
			parsed.Plain = plainlist.Form{}
		}
		return g.Archive.OpenForApt(ctx, parsed)
	}
	return g.Archive.Open(ctx, parseArchivePath(request))
}

// resetHeader leaves only the fields that every response to request has.
func (g *gateway) resetHeader(header http.Header, request *http.Request) {
	clear(header)
	if challenge := request.Header.Get(aptprotocol.ChallengeHeader); challenge != "" && g.Key != nil {
		localAddress := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
		aptprotocol.SignChallenge(header, g.Key, challenge, localAddress)
	}
	if isFromAptMethod(request) && g.IsOnHold != nil && g.IsOnHold() {
		header.Set(aptprotocol.HoldHeader, "true")
	}
}

// sendError answers request with the status code of err, and no body.
func sendError(writer http.ResponseWriter, request *http.Request, err error) {
	var withdrawal aptprotocol.WithdrawnError
	switch {
	case errors.As(err, &withdrawal) && isFromAptMethod(request):
		writer.Header().Set(aptprotocol.ReasonHeader, withdrawal.Reason)
		writer.WriteHeader(http.StatusGone)
	case errors.Is(err, ErrPatchesUnneeded):
		writer.WriteHeader(http.StatusConflict)
	case errors.Is(err, ErrDetachedSuite) && isFromAptMethod(request):
		writer.Header().Set(aptprotocol.DetachedSuiteHeader, "true")
		writer.WriteHeader(http.StatusNotFound)
	case errors.Is(err, ErrUnconfirmedAbsence):
		writer.Header().Set(aptprotocol.UnconfirmedHeader, "true")
		writer.WriteHeader(http.StatusNotFound)
	case errors.Is(err, ErrNotFound):
		writer.WriteHeader(http.StatusNotFound)
	case errors.Is(err, ErrNoMirror), errors.Is(err, ErrSlowSwitch), errors.Is(err, ErrMirrorPreferred):
		writer.WriteHeader(http.StatusGatewayTimeout)
	case errors.Is(err, ErrSpaceRequired):
		writer.WriteHeader(http.StatusInsufficientStorage)
	case errors.Is(err, ErrOffline):
		writer.Header().Set(aptprotocol.CutOffHeader, "true")
		if errors.Is(err, ErrInterrupted) {
			writer.Header().Set(aptprotocol.InterruptedHeader, "true")
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	default:
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}
