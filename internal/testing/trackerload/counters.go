package trackerload

import (
	"net"
	"sync/atomic"
)

// trafficCounters include TLS framing, but no TCP or IP headers.
type trafficCounters struct{ readBytes, readCount, writtenBytes atomic.Int64 }

type countingConn struct {
	net.Conn
	counters *trafficCounters
}

func (c countingConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.counters.readBytes.Add(int64(length))
	c.counters.readCount.Add(1)
	return length, err
}

func (c countingConn) Write(data []byte) (int, error) {
	length, err := c.Conn.Write(data)
	c.counters.writtenBytes.Add(int64(length))
	return length, err
}
