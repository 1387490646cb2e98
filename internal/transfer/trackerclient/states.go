package trackerclient

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
)

// sendMissingStates sends what the sender of received lacks, as it does after a restore from a backup.
func (c *Client) sendMissingStates(conn *connection, received *trackerpb.ServerMessage) {
	if c.config.States == nil || len(received.StateVersion) == 0 {
		return
	}
	version, _ := index.DecodeStateVersion(received.StateVersion)
	state := c.config.States.State()
	missingParts := state.EncodeNewer(version)
	if len(received.HeadHash) > 0 && version.Generation > 0 && version.Generation == state.Version().Generation {
		if headHash := state.Head.Hash(); !bytes.Equal(headHash[:], received.HeadHash) {
			missingParts = state.Encode() // The tracker raises the alert for two heads of one generation.
		}
	}
	for _, encodedState := range append(c.config.States.EncodeUnmerged(), missingParts) {
		message := &trackerpb.ClientMessage{State: encodedState}
		if len(encodedState) > 0 && proto.Size(message) <= trackerwire.MaxClientMessageSize {
			conn.stream.Send(message, 0)
		}
	}
}
