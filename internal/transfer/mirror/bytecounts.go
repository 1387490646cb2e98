package mirror

import (
	"maps"
	"sync"
)

// ByteCounts counts bytes by the URL of a server. Its zero value is empty, and it is safe for concurrent use.
type ByteCounts struct {
	mutex  sync.Mutex
	counts map[string]int64
}

// AddBytes adds byteCount to the count of serverURL.
func (c *ByteCounts) AddBytes(serverURL string, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = map[string]int64{}
	}
	c.counts[serverURL] += byteCount
}

// Counts returns a copy of the counts, which is never nil.
func (c *ByteCounts) Counts() map[string]int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[string]int64{}
	maps.Copy(counts, c.counts)
	return counts
}

// CountBytesByServer divides [Pool.BytesReceived] among the URLs of the servers, including former ones.
func (p *Pool) CountBytesByServer() map[string]int64 { return p.bytesByServer.Counts() }
