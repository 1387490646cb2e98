package exchange

import (
	"errors"

	"pkgswarm/internal/network/transport"
)

var errNetworkChanged = errors.New("the network has changed")

// CloseSessions closes the sessions that isObsolete selects, and bans nobody. isObsolete must not block.
func (e *Exchange) CloseSessions(isObsolete func(*transport.Conn) bool) {
	e.postEvent(func() {
		for _, s := range e.sessions {
			if isObsolete(s.conn) {
				e.removeSession(s, errNetworkChanged)
			}
		}
	})
}
