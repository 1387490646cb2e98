package aptmethod

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"pkgswarm/internal/format/aptprotocol"
)

// gatewayConnection limits the size and the time of each response of the gateway.
type gatewayConnection struct {
	net.Conn
	// timeout limits the whole authentication, and then each read, unless extendDeadline is called meanwhile.
	timeout         time.Duration
	isAuthenticated bool
	// reader reads from sizeLimit, which reads from the connection.
	reader    *bufio.Reader
	sizeLimit io.LimitedReader
}

func newGatewayConnection(socket net.Conn, timeout time.Duration) *gatewayConnection {
	c := &gatewayConnection{Conn: socket, timeout: timeout}
	c.sizeLimit.R, c.reader = c, bufio.NewReader(&c.sizeLimit)
	return c
}

// sendChallenge sends the first request. It names no file, because the response for one may take minutes.
func (c *gatewayConnection) sendChallenge(host string) (challenge string) {
	challenge = aptprotocol.NewChallenge()
	// If the write fails, so does the read of the response.
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: %s\r\n%s: %s\r\n\r\n",
		aptprotocol.ChallengePath, host, aptprotocol.ChallengeHeader, challenge)
	return challenge
}

// authenticatePeer reads the first response, and returns an error unless it is from the peer of gateway.
func (c *gatewayConnection) authenticatePeer(gateway aptprotocol.Gateway, challenge string) error {
	c.extendDeadline()
	response, err := c.readResponse()
	if err != nil {
		return err
	}
	if _, err := gateway.VerifyChallenge(response.Header, challenge, c.RemoteAddr()); err != nil {
		return err
	}
	err = response.Body.Close()
	c.isAuthenticated = true
	return err
}

// readResponse returns the next response. Only the body of a file may exceed [aptprotocol.MaxHeaderSize], and the
// caller limits that.
func (c *gatewayConnection) readResponse() (*http.Response, error) {
	c.sizeLimit.N = aptprotocol.MaxHeaderSize
	response, err := http.ReadResponse(c.reader, nil)
	if err == nil && response.StatusCode == http.StatusOK && response.ContentLength > 0 {
		c.sizeLimit.N = response.ContentLength
	}
	return response, err
}

func (c *gatewayConnection) Read(buffer []byte) (int, error) {
	if c.isAuthenticated {
		c.extendDeadline()
	}
	return c.Conn.Read(buffer)
}

func (c *gatewayConnection) extendDeadline() {
	_ = c.SetReadDeadline(time.Now().Add(c.timeout)) // On a closed socket the read fails too.
}
