package quorum

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/quorumpb"
	"pkgswarm/internal/network/transport"
)

// StateAnswer is a tracker's answer to [QueryState]. It is not verified.
type StateAnswer struct {
	// EncodedState holds the parts of the released state that are newer than the request's version.
	EncodedState   []byte
	UnmergedStates [][]byte
	// HasVotes is set if the tracker votes, or is catching up with votes on its disk.
	HasVotes           bool
	AcceptedGeneration uint64
	// MayBeRestored is set unless the tracker is known to have lost no vote.
	MayBeRestored bool
	// PeerWait is the time until the tracker has heard from its peers since its start.
	PeerWait time.Duration
	// CreationTime is that of the tracker's swarm file, or zero for a tracker of release 0.3.0.
	CreationTime time.Time
}

// QueryState asks tracker for the states that a node at version lacks. It sends no state, and needs no known key.
func QueryState(
	ctx context.Context, identity *transport.Identity, tracker index.Tracker, version index.StateVersion,
) (StateAnswer, error) {
	conn, err := identity.Dial(ctx, tracker.Address, Protocol, tracker.PublicKey[:], transport.HintAnonymous)
	if err != nil {
		return StateAnswer{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	active := newStream(conn)
	request := &quorumpb.Request{StateVersion: version.Encode(), ProtocolVersion: wire.ProtocolVersion}
	if err := wire.WriteMessage(active.socket, request); err != nil {
		return StateAnswer{}, err
	}
	var response quorumpb.Response
	if err := active.readMessage(&response); err != nil {
		return StateAnswer{}, err
	}
	if response.Error != "" {
		return StateAnswer{}, errors.New(response.Error)
	}
	var creationTime time.Time
	if response.CreationUnixMilliseconds != 0 {
		creationTime = time.UnixMilli(response.CreationUnixMilliseconds)
	}
	return StateAnswer{
		CreationTime:       creationTime,
		EncodedState:       response.State,
		UnmergedStates:     response.UnmergedStates[:min(len(response.UnmergedStates), index.MaxUnmergedCount)],
		HasVotes:           !response.CatchingUp || response.AcceptedGeneration > 0,
		AcceptedGeneration: response.AcceptedGeneration,
		MayBeRestored:      response.MayBeRestored,
		PeerWait:           time.Duration(response.PeerWaitMilliseconds) * time.Millisecond,
	}, nil
}
