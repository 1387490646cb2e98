package mirror

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// OpenFileAt returns the content at filePath from offset on, or an error that wraps [ErrNotFound] if the server lacks
// it. isMutable makes caches revalidate their copy.
func (d *Downloader) OpenFileAt(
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
