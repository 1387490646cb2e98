package trackerclient

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/wire/trackerpb"
)

// After pingBurst pings, Synchronize sends one in each pingInterval, and its calls share that. More would
// delay the announces, because a tracker limits the message rate of a connection.
const (
	pingInterval = 20 * time.Millisecond
	pingBurst    = 16
)

var (
	// ErrDisconnected reports that no tracker answers.
	ErrDisconnected = errors.New("no tracker is reachable")
	// ErrMayBeBehind reports a tracker that cannot tell whether it has the newest head.
	ErrMayBeBehind = errors.New("the tracker may be behind the other trackers")
)

// Synchronize returns nil once a tracker has answered a ping that was sent during the call, and OnState
// has received its state. That takes one round trip, or a failover if the tracker is paused or
// unreachable. Otherwise it returns [ErrMayBeBehind], or [ErrDisconnected] after a round of failed dials.
// In a large swarm, that round may have ended up to maxDialStagger before the call.
func (c *Client) Synchronize(ctx context.Context) error {
	c.mutex.Lock()
	failureCount := c.failureCount
	c.expectResponseLocked(true)
	if c.hasJustFailedLocked() {
		c.mutex.Unlock()
		return ErrDisconnected
	}
	if c.isDisconnected {
		notify.SendSignal(c.changed) // This ends the pause between two rounds.
	}
	c.mutex.Unlock()

	var pinged *connection
	var pingNumber uint64
	for {
		answered := c.answers.Changed()
		c.mutex.Lock()
		isAnswered := pinged != nil && pinged.pongCount >= pingNumber
		mayBeBehind := isAnswered && pinged.mayBeBehind
		hasFailed := c.failureCount != failureCount && c.current == nil
		if !isAnswered && c.current != nil && c.current != pinged {
			pinged = c.current
			pingNumber = c.requestPingLocked(pinged)
		}
		c.mutex.Unlock()
		switch {
		case mayBeBehind:
			return ErrMayBeBehind
		case isAnswered:
			return nil
		case hasFailed:
			return ErrDisconnected
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-answered:
		}
	}
}

// requestPingLocked returns the number of the next ping on conn, and sends that as soon as the rate limit permits.
func (c *Client) requestPingLocked(conn *connection) uint64 {
	pingNumber := conn.pingCount + 1
	if conn.requestedPingNumber == pingNumber {
		return pingNumber
	}
	conn.requestedPingNumber = pingNumber
	sendIfUnsent := func() {
		if conn.pingCount < pingNumber {
			conn.stream.ExpectResponse()
			conn.sendPing(&trackerpb.ClientMessage{})
		}
	}
	if delay := c.pingLimiter.Reserve().Delay(); delay == 0 {
		sendIfUnsent()
	} else {
		time.AfterFunc(delay, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			sendIfUnsent()
		})
	}
	return pingNumber
}

// sendPing sends message with a ping. The caller holds Client.mutex.
func (conn *connection) sendPing(message *trackerpb.ClientMessage) {
	message.Ping = true
	conn.stream.Send(message, 0)
	conn.pingCount++
}

func (c *Client) handlePong(conn *connection, mayBeBehind bool) {
	c.mutex.Lock()
	pongNumber, resumptionPingNumber, self := conn.pongCount+1, conn.resumptionPingNumber, conn.self
	c.mutex.Unlock()
	if pongNumber == resumptionPingNumber {
		c.reportConnect(conn, self)
	}
	if c.config.OnPong != nil && pongNumber >= resumptionPingNumber {
		c.config.OnPong(!mayBeBehind)
	}
	c.mutex.Lock()
	isNewlyBehind := mayBeBehind && !conn.mayBeBehind
	conn.pongCount++
	conn.mayBeBehind = mayBeBehind
	c.status.MayBeBehind = mayBeBehind
	c.mutex.Unlock()
	if isNewlyBehind {
		c.config.Logger.Warn("the tracker may be behind; asking the origin and mirrors for the head",
			"tracker", conn.tracker.Address)
	}
	notify.SendSignal(conn.pongs)
	c.answers.NotifyAll()
}
