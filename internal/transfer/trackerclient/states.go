package trackerclient

import (
	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
)

// sendMissingStates sends what a tracker at trackerVersion lacks, as it does after a restore from a backup.
func (c *Client) sendMissingStates(conn *connection, trackerVersion []byte) {
	if c.config.States == nil || len(trackerVersion) == 0 {
		return
	}
	for _, encodedState := range append(c.config.States.EncodeUnmerged(), c.config.States.EncodeNewer(trackerVersion)) {
		message := &trackerpb.ClientMessage{State: encodedState}
		if len(encodedState) > 0 && proto.Size(message) <= trackerwire.MaxClientMessageSize {
			conn.stream.Send(message, 0)
		}
	}
}
