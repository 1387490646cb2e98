package quorum

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/quorumpb"
	"pkgswarm/internal/network/transport"
)

// Limits of [Voter.ServeConn].
const (
	// idleTimeout ends a known client's connection between requests.
	idleTimeout = 10 * time.Minute
	// A client whose key is neither certified nor in the roster gets one request,
	// which may carry the state that introduces it.
	maxUnknownClients    = 32
	unknownClientTimeout = 5 * time.Second
)

// ServeConn answers the requests on conn until it fails or ctx is canceled, and closes it.
func (v *Voter) ServeConn(ctx context.Context, conn *transport.Conn) {
	v.serveStream(ctx, newStream(conn), index.PublicKey(conn.RemoteKey()))
}

func (v *Voter) serveStream(ctx context.Context, active *stream, clientKey index.PublicKey) {
	defer active.socket.Close()
	defer context.AfterFunc(ctx, func() { active.socket.Close() })()
	var err error
	if !v.isKnownClient(clientKey) {
		err = v.serveUnknownClient(active, clientKey)
	}
	for err == nil && v.isKnownClient(clientKey) {
		err = v.serveRequest(active, clientKey)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		v.config.Logger.Debug("quorum connection failed", "client", active.socket.RemoteAddr(), "error", err)
	}
}

func (v *Voter) serveUnknownClient(active *stream, clientKey index.PublicKey) error {
	select {
	case v.unknownClientSlots <- struct{}{}:
		defer func() { <-v.unknownClientSlots }()
	default:
		return fmt.Errorf("more than %d clients with unknown keys", maxUnknownClients)
	}
	defer time.AfterFunc(unknownClientTimeout, func() { active.socket.Close() }).Stop()
	return v.serveRequest(active, clientKey)
}

func (v *Voter) isKnownClient(key index.PublicKey) bool {
	return v.authorizeAction(key) == nil || findTracker(v.states.Roster().Trackers, key) >= 0
}

func (v *Voter) authorizeAction(key index.PublicKey) error {
	state := v.State()
	if state != nil && state.Certificate.SigningKey == key || findTracker(v.states.Roster().Voters(), key) >= 0 {
		return nil
	}
	return fmt.Errorf("key %s is neither the certified signing key nor the key of a voting tracker", key)
}

// serveRequest answers one request. After an error the stream is unusable.
func (v *Voter) serveRequest(active *stream, clientKey index.PublicKey) error {
	var request quorumpb.Request
	active.socket.readTimeout = idleTimeout
	if err := active.readMessage(&request); err != nil {
		return err
	}
	active.socket.readTimeout = stallTimeout
	if err := v.serveAction(active, clientKey, &request); err != nil {
		return errors.Join(err, v.writeResponse(active, &quorumpb.Response{Error: err.Error()}))
	}
	return nil
}

// writeResponse attaches the state as of after the vote, so that the client sees every roster that preceded it.
func (v *Voter) writeResponse(active *stream, response *quorumpb.Response) error {
	restoreAge, mayBeRestored := v.continuity.readRestoreAge()
	response.MayBeRestored, response.RestoreAgeMilliseconds = mayBeRestored, uint64(restoreAge.Milliseconds())
	response.ProtocolVersion = wire.ProtocolVersion
	response.StateVersion, response.State = active.encodeState(v.State())
	return wire.WriteMessage(active.socket, response)
}

func (v *Voter) serveAction(active *stream, clientKey index.PublicKey, encoded *quorumpb.Request) error {
	if len(encoded.State) > 0 {
		if err := v.states.Receive(encoded.State); err != nil {
			return err
		}
	}
	if encoded.Action == nil {
		response := v.describeExchange()
		response.Countersignature = v.countersignWithdrawals(encoded.WithdrawalDigest, clientKey, response.CatchingUp)
		response.UnmergedStates = v.states.EncodeUnmerged()
		response.CreationUnixMilliseconds = v.config.Swarm.CreationTime().UnixMilli()
		if forked := v.states.ConflictingState(); forked != nil && forked.Certificate.SigningKey == clientKey {
			// The origin must see both heads to stop publishing.
			response.UnmergedStates = append(response.UnmergedStates, forked.Encode())
		}
		return v.writeResponse(active, response)
	}
	// This read precedes the authorization, so that a revoked key never gets the limit of its successor.
	limit := computeEpochLimit(v.State())
	if err := v.authorizeAction(clientKey); err != nil {
		return err
	}
	if encoded.GetFetch() != nil {
		return v.serveObject(active, encoded.GetFetch())
	}
	request, content, err := decodeRequest(v.config.Swarm, encoded)
	if err != nil {
		return err
	}
	if err := request.checkLimit(limit); err != nil {
		return err
	}
	v.applyRoster()
	if request.kind == acceptRequest && index.AreHeadsForked(v.State(), content.state) {
		// A peer or mirror has supplied a head that the restored voters had lost. Answer as to a read.
		request.kind = readRequest
	}
	if request.kind == reserveRequest {
		v.continuity.recordReservation(request.reservation)
	}
	if request.kind == acceptRequest {
		defer v.pinObjects()()
		current, acceptedContent := v.readAcceptor()
		if !current.canGrant(request) {
			return v.writeResponse(active, encodeResponse(response{acceptor: current}, acceptedContent))
		}
		if request.proposal.generation != current.accepted.generation || encoded.HasObjects {
			if err := v.receiveObjects(active, content.objects); err != nil {
				return err
			}
		}
		// The client's key may have been revoked during the transfer.
		if err := v.authorizeAction(clientKey); err != nil {
			return err
		}
	}
	var result response
	acceptedContent, err := v.updateAcceptor(content, func(next *acceptor) { result = next.handleRequest(request) })
	if err != nil {
		v.config.Logger.Error("cannot store vote", "error", err)
		return err
	}
	if result.granted && request.kind == acceptRequest && encoded.HasNewHead {
		v.hasAcceptedFromOrigin.Store(true)
		v.continuity.recordNewHead(request.proposal)
	}
	return v.writeResponse(active, encodeResponse(result, acceptedContent))
}

// receiveObjects requests and durably stores those of objects that the voter lacks.
func (v *Voter) receiveObjects(active *stream, objects []index.Blob) error {
	var missingIndexes []uint32
	for objectIndex, object := range objects {
		if !v.objects.hasObject(object) {
			missingIndexes = append(missingIndexes, uint32(objectIndex))
		}
	}
	if len(missingIndexes) == 0 {
		return nil
	}
	if err := v.writeResponse(active, &quorumpb.Response{MissingObjects: missingIndexes}); err != nil {
		return err
	}
	for _, objectIndex := range missingIndexes {
		object := objects[objectIndex]
		err := v.objects.storeObject(object, func(file io.Writer) error {
			return copyObject(file, active.reader, object)
		})
		if err != nil {
			v.config.Logger.Warn("cannot store index object", "error", err)
			return err
		}
	}
	return nil
}

func (v *Voter) serveObject(active *stream, encoded *quorumpb.Object) error {
	object, err := decodeObject(encoded)
	if err != nil {
		return err
	}
	if !v.objects.hasObject(object) {
		return v.writeResponse(active, &quorumpb.Response{MissingObjects: []uint32{0}})
	}
	if err := v.writeResponse(active, &quorumpb.Response{}); err != nil {
		return err
	}
	return v.objects.readObject(object, active.socket)
}
