package trackerclient

import "pkgswarm/internal/format/wire/trackerpb"

// DownloadedBytes counts the bytes that a peer has received from each kind of source.
type DownloadedBytes struct {
	FromPeers, FromMirrors, FromOrigin int64
}

// takeUnreportedBytes returns the increase of Config.DownloadedBytes since the previous call, or nil if there is none.
func (c *Client) takeUnreportedBytes() *trackerpb.DownloadedBytes {
	if c.config.DownloadedBytes == nil {
		return nil
	}
	c.reportedBytesMutex.Lock()
	defer c.reportedBytesMutex.Unlock()
	previous, current := c.reportedBytes, c.config.DownloadedBytes()
	c.reportedBytes = current
	if current == previous {
		return nil
	}
	return &trackerpb.DownloadedBytes{
		FromPeers:   uint64(current.FromPeers - previous.FromPeers),
		FromMirrors: uint64(current.FromMirrors - previous.FromMirrors),
		FromOrigin:  uint64(current.FromOrigin - previous.FromOrigin),
	}
}
