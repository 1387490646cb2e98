package mirror

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"pkgswarm/internal/format/index"
)

// downloadStallTimeout exceeds the pool's, because a [Downloader] has no other server.
const downloadStallTimeout = 30 * time.Second

// Downloader reads files of one server, with the pool's rules for stalls, proxies and redirects. The caller
// verifies them. An https server may not redirect to http.
type Downloader struct {
	server *server
	client *client
}

// NewDownloader refuses a serverURL with credentials, a query or a fragment.
func NewDownloader(serverURL string) (*Downloader, error) {
	if err := index.CheckPublicURL(serverURL); err != nil {
		return nil, err
	}
	server, err := newServer(0, serverURL)
	if err != nil {
		return nil, err
	}
	return &Downloader{server, newClient(downloadStallTimeout, classifyServerAddress, http.ProxyFromEnvironment)}, nil
}

// OpenFile returns the content at filePath from offset on, or an error that wraps [ErrNotFound] if the server lacks
// it. isMutable makes caches revalidate their copy.
func (d *Downloader) OpenFile(
	ctx context.Context, filePath string, offset int64, isMutable bool,
) (io.ReadCloser, error) {
	request := httpRequest{
		method: http.MethodGet, url: d.server.formatURL(filePath), header: http.Header{},
		stallTimeout: downloadStallTimeout, requiresTLS: d.server.baseURL.Scheme == "https",
	}
	if isMutable {
		request.header.Set("Cache-Control", "max-age=0")
	}
	if offset > 0 {
		request.header.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	response, err := d.client.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		if _, err := io.CopyN(io.Discard, response, offset); err != nil {
			response.Close()
			return nil, fmt.Errorf("skip the first %d bytes: %w", offset, err)
		}
	}
	return response, nil
}

// Close closes the idle connections.
func (d *Downloader) Close() { d.client.closeIdleConnections() }
