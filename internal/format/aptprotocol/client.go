package aptprotocol

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
)

// MaxOverridesSize limits the encoded [Overrides], in bytes.
const MaxOverridesSize = 16 << 20

// CheckHealth returns an error unless the peer with gatewayAddress answers its health check. It uses no proxy.
func CheckHealth(ctx context.Context, gatewayAddress string) error {
	return readResource(ctx, "http://"+gatewayAddress+"/-/healthz", nil, func(io.Reader) error { return nil })
}

// FetchOverrides returns the overrides of the peer with gatewayAddress. Over loopback, the peer must have gatewayKey,
// unless that is empty.
func FetchOverrides(
	ctx context.Context, gatewayAddress string, gatewayKey ed25519.PublicKey, confirmation Confirmation,
) (Overrides, error) {
	resourceURL := "http://" + gatewayAddress + OverridesPath
	if confirmation != NoConfirmation {
		resourceURL += "?" + ConfirmParameter + "=" + string(confirmation)
	}
	var overrides Overrides
	err := readResource(ctx, resourceURL, gatewayKey, func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, MaxOverridesSize)).Decode(&overrides)
	})
	if err != nil {
		return Overrides{}, err
	}
	return overrides, nil
}

func readResource(
	ctx context.Context, resourceURL string, gatewayKey ed25519.PublicKey, readBody func(io.Reader) error,
) error {
	var isLoopback bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		isLoopback = info.Conn.RemoteAddr().(*net.TCPAddr).IP.IsLoopback()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, resourceURL, nil)
	if err != nil {
		return err
	}
	challenge := rand.Text()
	request.Header.Set(ChallengeHeader, challenge)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s", response.Status)
	}
	if isLoopback { // The state directory says nothing about the peer of another host.
		if err := VerifyChallenge(gatewayKey, challenge, response.Header.Get(SignatureHeader)); err != nil {
			return err
		}
	}
	return readBody(response.Body)
}
