package trackerclient

import (
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/trackerpb"
)

// QueryLateDeltas replaces the pending deltas whose results [Config.OnLateDeltas] receives from the current
// connection. ids has at most trackerwire.MaxLateDeltaCount elements. An answer comes only if the tracker
// isConnected.
func (c *Client) QueryLateDeltas(ids []index.DeltaID, serial uint64) (isConnected bool) {
	query := &trackerpb.LateDeltaQuery{Serial: serial}
	for _, id := range ids {
		query.Ids = append(query.Ids, uint64(id))
	}
	c.sendMessage(&trackerpb.ClientMessage{LateDeltaQuery: query}, 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status.Connected && c.current != nil
}
