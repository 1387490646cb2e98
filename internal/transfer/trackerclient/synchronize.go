package trackerclient

import (
	"context"
	"errors"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/wire/trackerpb"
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
func (c *Client) Synchronize(ctx context.Context) error {
	c.mutex.Lock()
	failureCount := c.failureCount
	c.demandResponseLocked()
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
			pinged.stream.ExpectResponse()
			pingNumber = pinged.sendPing(&trackerpb.ClientMessage{})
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

// sendPing sends message with a ping, and returns the number of its pong. The caller holds Client.mutex.
func (conn *connection) sendPing(message *trackerpb.ClientMessage) uint64 {
	message.Ping = true
	conn.stream.Send(message, 0)
	conn.pingCount++
	return conn.pingCount
}

func (c *Client) handlePong(conn *connection, mayBeBehind bool) {
	if c.config.OnPong != nil {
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
