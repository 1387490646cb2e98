package aptprotocol

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"

	"pkgswarm/internal/aptconfig"
)

// HashParameter of [OverridesPath] names an archive path for [Overrides.FileHashes].
const HashParameter = "hash-of"

// MaxOverridesSize limits the encoded [Overrides], in bytes.
const MaxOverridesSize = 16 << 20

// Gateway is apt's client of one peer. It uses no proxy, and is safe for concurrent use.
type Gateway struct {
	// Address is HOST:PORT. A Gateway that has only this field accepts any process there.
	Address string
	// readSaved and readCopy read the state directory and apt's copy. They are called after a response has arrived,
	// because a socket-activated peer creates its key only then.
	readSaved, readCopy func() Overrides
}

// NewGateway returns the gateway of the archive that configuration selects.
func NewGateway(configuration aptconfig.Configuration) Gateway {
	return NewSystemGateway(configuration.Settings(), configuration.LocateCopy())
}

// NewSystemGateway is like [NewGateway], for an apt with settings whose copy of the overrides is in copyDirectory.
func NewSystemGateway(settings aptconfig.Settings, copyDirectory string) Gateway {
	return Gateway{
		settings.GatewayAddress, NewOverridesReader(settings.StateDirectory), NewOverridesReader(copyDirectory),
	}
}

// VerifyChallenge returns the identity that the header of a response from remoteAddress proves. It returns
// [ErrNotThePeer] unless that is the one in the state directory, or else the one in apt's copy.
func (g Gateway) VerifyChallenge(
	header http.Header, challenge string, remoteAddress net.Addr,
) (GatewayIdentity, error) {
	var expected GatewayIdentity
	// The state directory says nothing about the peer of another host.
	if g.readSaved != nil && remoteAddress.(*net.TCPAddr).IP.IsLoopback() {
		expected = g.readSaved().GatewayIdentity
	}
	identity, err := expected.verifyChallenge(header, challenge, remoteAddress)
	if g.readCopy == nil || err == nil && len(expected.GatewayKey) > 0 {
		return identity, err
	}
	// Only the copy records a port forwarder.
	recorded := g.readCopy().GatewayIdentity
	if len(expected.GatewayKey) > 0 && !expected.GatewayKey.Equal(recorded.GatewayKey) {
		return identity, err
	}
	return recorded.verifyChallenge(header, challenge, remoteAddress)
}

// CheckHealth returns an error unless the peer answers its health check.
func (g Gateway) CheckHealth(ctx context.Context) error {
	_, err := g.sendRequest(ctx, http.MethodGet, "/-/healthz", checkStatus)
	return err
}

func checkStatus(response *http.Response) error {
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return nil
}

// FetchOverrides returns the peer's overrides, with the identity that their response has proved.
func (g Gateway) FetchOverrides(ctx context.Context, confirmation Confirmation) (Overrides, error) {
	target := OverridesPath
	if confirmation != NoConfirmation {
		target += "?" + ConfirmParameter + "=" + string(confirmation)
	}
	overrides, _, err := g.fetchOverrides(ctx, target)
	return overrides, err
}

// MayBeRelayed reports whether content, which has no other proof, may come from a relay instead of the peer's file at
// archivePath. It is false for a peer of release 0.3.0, which signs no content.
func (g Gateway) MayBeRelayed(ctx context.Context, archivePath string, content []byte) bool {
	query := url.Values{HashParameter: {archivePath}}
	overrides, isSigned, err := g.fetchOverrides(ctx, OverridesPath+"?"+query.Encode())
	return err != nil || isSigned && overrides.FileHashes[archivePath] != sha256.Sum256(content)
}

func (g Gateway) fetchOverrides(ctx context.Context, target string) (_ Overrides, isSigned bool, _ error) {
	var answer *http.Response
	var content []byte
	identity, err := g.sendRequest(ctx, http.MethodGet, target, func(response *http.Response) (err error) {
		if answer, err = response, checkStatus(response); err == nil {
			content, err = io.ReadAll(io.LimitReader(response.Body, MaxOverridesSize))
		}
		return err
	})
	var overrides Overrides
	if err == nil {
		isSigned, err = identity.verifyContent(answer.Header, answer.Request.Header.Get(ChallengeHeader), content)
	}
	if err == nil {
		err = json.NewDecoder(bytes.NewReader(content)).Decode(&overrides)
	}
	if err != nil {
		return Overrides{}, false, err
	}
	overrides.GatewayIdentity = identity
	return overrides, isSigned, nil
}

// sendRequest calls readResponse only for a response of the peer.
func (g Gateway) sendRequest(
	ctx context.Context, method, target string, readResponse func(*http.Response) error,
) (GatewayIdentity, error) {
	var remoteAddress net.Addr
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		remoteAddress = info.Conn.RemoteAddr()
	}})
	request, err := http.NewRequestWithContext(ctx, method, "http://"+g.Address+target, nil)
	if err != nil {
		return GatewayIdentity{}, err
	}
	challenge := NewChallenge()
	request.Header.Set(ChallengeHeader, challenge)
	transport := &http.Transport{DisableKeepAlives: true, MaxResponseHeaderBytes: MaxHeaderSize}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return GatewayIdentity{}, err
	}
	defer response.Body.Close()
	identity, err := g.VerifyChallenge(response.Header, challenge, remoteAddress)
	if err != nil {
		return GatewayIdentity{}, err
	}
	return identity, readResponse(response)
}
