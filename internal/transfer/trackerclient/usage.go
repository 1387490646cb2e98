package trackerclient

import (
	"bufio"
	"context"
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

// SendUsage sends profile and report, of which either may be nil, within maxDelay. It drops them without a connection.
func (c *Client) SendUsage(profile *trackerpb.UsageProfile, report *trackerpb.UsageReport, maxDelay time.Duration) {
	c.sendMessage(&trackerpb.ClientMessage{UsageProfile: profile, UsageReport: report}, maxDelay)
}

// UsageConnection is the origin's connection to a tracker in the usage protocol. One goroutine uses it at a time.
type UsageConnection struct {
	conn   *transport.Conn
	reader *bufio.Reader
}

// DialUsage connects to tracker, which answers only if identity has the current signing key.
func DialUsage(ctx context.Context, identity *transport.Identity, tracker index.Tracker) (*UsageConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := identity.Dial(ctx, tracker.Address, usage.Protocol, tracker.PublicKey[:])
	if err != nil {
		return nil, err
	}
	return &UsageConnection{conn: conn, reader: bufio.NewReader(conn)}, nil
}

// Close closes the connection.
func (c *UsageConnection) Close() { c.conn.Close() }

// SendQuery returns the answer to query, which is nil if query has IsSaved. The end of ctx closes the connection.
func (c *UsageConnection) SendQuery(ctx context.Context, query *trackerpb.UsageQuery) (*trackerpb.UsageAnswer, error) {
	defer context.AfterFunc(ctx, c.Close)()
	var answer *trackerpb.UsageAnswer
	err := wire.WriteMessage(c.conn, query)
	if err == nil && !query.IsSaved {
		answer = &trackerpb.UsageAnswer{}
		err = wire.ReadMessage(c.reader, answer, usage.MaxAnswerSize)
	}
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("no answer: %w", context.Cause(ctx))
	}
	return answer, err
}
