package aptprotocol

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"pkgswarm/internal/aptconfig"
)

// MaxOverridesSize limits the encoded [Overrides], in bytes.
const MaxOverridesSize = 16 << 20

// CheckHealth returns an error unless the peer with gatewayAddress answers its health check. It uses no proxy.
func CheckHealth(ctx context.Context, gatewayAddress string) error {
	return copyResource(ctx, io.Discard, "http://"+gatewayAddress+"/-/healthz")
}

// CopyOverrides writes the withdrawals of the peer with gatewayAddress to output, in the format of [Overrides].
func CopyOverrides(ctx context.Context, output io.Writer, gatewayAddress string) error {
	ctx, cancel := context.WithTimeout(ctx, aptconfig.Configuration{}.PeerTimeout())
	defer cancel()
	return copyResource(ctx, output, "http://"+gatewayAddress+OverridesPath)
}

func copyResource(ctx context.Context, output io.Writer, resourceURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, resourceURL, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s", response.Status)
	}
	_, err = io.Copy(output, io.LimitReader(response.Body, MaxOverridesSize))
	return err
}

// FetchOverrides returns the overrides of the peer with gatewayAddress, or none if it does not answer.
func FetchOverrides(ctx context.Context, gatewayAddress string) (overrides Overrides) {
	var content bytes.Buffer
	if CopyOverrides(ctx, &content, gatewayAddress) != nil || json.Unmarshal(content.Bytes(), &overrides) != nil {
		return Overrides{}
	}
	return overrides
}
