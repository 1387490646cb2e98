package mockpeer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/network/transport"
)

// offeredCredit is the credit of each offer in KiB.
const offeredCredit = 256

// session encodes frames from docs/reference/session-protocol.md, independently of the product's codec.
type session struct {
	*Peer
	connection    *transport.Conn
	recordOffense func()

	// mutex guards subscribedKeys and writes to connection.
	mutex          sync.Mutex
	subscribedKeys map[index.BlobKey]bool
}

func (p *Peer) runSession(ctx context.Context, connection *transport.Conn) {
	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	if connection.Protocol() != transport.SessionProtocol {
		return
	}
	s := &session{
		Peer: p, connection: connection, subscribedKeys: make(map[index.BlobKey]bool),
		recordOffense: sync.OnceFunc(func() { p.offenseCount.Add(1) }),
	}
	// Only an honest peer sends the first message, so two mock peers commit no offense against each other.
	startUpdates := sync.OnceFunc(func() {
		writer.Go(func() { repeatUntilCanceled(ctx, repeatInterval, s.sendUpdate) })
	})
	for reader := bufio.NewReader(connection); ; {
		// The peer accepts no offer, so every frame is a message.
		header, err := binary.ReadUvarint(reader)
		if err != nil {
			return
		}
		var message sessionpb.Message
		if body, err := io.ReadAll(
			io.LimitReader(reader, int64(header/2)),
		); err != nil ||
			proto.Unmarshal(body, &message) != nil {
			return
		}
		startUpdates()
		s.handleMessage(ctx, &message)
		if len(message.SubscribedKeys) > 0 {
			s.sendUpdate()
		}
	}
}

// writeFrame ignores errors, because the reader notices a failed connection.
func (s *session) writeFrame(body []byte, headerFields ...uint64) {
	var frame []byte
	for _, field := range headerFields {
		frame = binary.AppendUvarint(frame, field)
	}
	_, _ = s.connection.Write(append(frame, body...))
}

func (s *session) writeMessage(message *sessionpb.Message) {
	body, _ := proto.Marshal(message) // A message without strings is always valid.
	s.writeFrame(body, 2*uint64(len(body)))
}

func (s *session) handleMessage(ctx context.Context, message *sessionpb.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range discovery.DecodeKeys(message.UnsubscribedKeys) {
		delete(s.subscribedKeys, key)
	}
	for key := range discovery.DecodeKeys(message.SubscribedKeys) {
		s.subscribedKeys[key] = true
	}
	if s.Behavior == StallLeases && len(message.SubscribedKeys) > 0 {
		s.writeMessage(&sessionpb.Message{SubscribedKeys: message.SubscribedKeys, Urgency: 1 << 20})
	}
	for _, answer := range message.Answers {
		for _, accepted := range answer.Accepted {
			for _, pieceIndex := range accepted.Indexes {
				s.writePiece(ctx, accepted.Key, uint64(pieceIndex+1))
			}
		}
	}
}

func (s *session) writePiece(ctx context.Context, key, encodedIndex uint64) {
	switch s.Behavior {
	case CorruptPieces:
		s.writeFrame(make([]byte, index.MinPieceSize), 2*index.MinPieceSize+1, key, encodedIndex)
		s.recordOffense()
	case RejectPieces:
		s.writeFrame(nil, 1, key, encodedIndex)
	case WithholdPieces:
		s.recordOffense()
	case TricklePieces:
		s.writeFrame(nil, 2*index.MinPieceSize+1, key, encodedIndex)
		repeatUntilCanceled(ctx, repeatInterval, func() { s.writeFrame([]byte{0}) })
	}
}

// sendUpdate sends a bad state, or offers every subscribed file.
func (s *session) sendUpdate() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message := &sessionpb.Message{UploadRate: claimedUploadRate >> 10}
	switch state := s.state.Load(); {
	case state == nil || state.Head == nil || s.Behavior == StallLeases:
	case s.Behavior == ReplayHeads:
		message.State = s.firstState.Load().Encode()
	case s.Behavior == ForgeHeads:
		forgedHead := state.Head.Head
		forgedHead.Generation++
		message.State = bytes.Replace(state.Encode(), index.EncodeHead(state.Head.Head),
			index.EncodeHead(forgedHead), 1)
		s.recordOffense()
	case s.Behavior == ForeignHeads:
		message.State = encodeForeignState(*s.Swarm, state)
		s.recordOffense()
	case len(s.subscribedKeys) > 0:
		offer := &sessionpb.Offer{Credit: offeredCredit}
		for key := range s.subscribedKeys {
			offer.Blobs = append(offer.Blobs, &sessionpb.OfferedBlob{Key: uint64(key)})
		}
		message.Offers = []*sessionpb.Offer{offer}
	}
	s.writeMessage(message)
}

// encodeForeignState returns a successor of state that is valid under another root key.
func encodeForeignState(swarm index.Swarm, state *index.SignedState) []byte {
	key, head := index.GenerateKey(), state.Head.Head
	swarm.RootKey = index.DerivePublicKey(key)
	head.Generation += 1000
	certificate, err := swarm.SignCertificate(
		key,
		index.KeyCertificate{
			Serial:     state.Certificate.Serial + 1000,
			SigningKey: swarm.RootKey,
			Epoch:      state.Certificate.Epoch,
		},
	)
	if err == nil {
		state, err = swarm.SignState(key, certificate, state.Roster.Roster, &head)
	}
	if err != nil {
		panic(err) // The inputs are parts of a verified state.
	}
	return state.Encode()
}
