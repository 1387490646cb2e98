package quorum

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/quorumpb"
	"pkgswarm/internal/testing/testcheck"
)

// newFuzzSwarm returns a swarm and a proposal whose keys are equal in every fuzzing process.
func newFuzzSwarm(f *testing.F) (*indextest.Swarm, votes, payload) {
	swarm := indextest.NewSwarm(f)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	swarm.SigningKey, swarm.RootKey = key, index.DerivePublicKey(key)
	var err error
	swarm.Certificate, err = swarm.SignCertificate(key, index.KeyCertificate{Serial: 1, SigningKey: swarm.RootKey})
	testcheck.RequireNoError(f, err)
	content := payload{
		state: swarm.NewStateAt(2), objects: []index.Blob{indextest.NewEntry(f, "index", 1, []byte("index")).Blob},
	}
	return swarm, votes{highWaterMark{3, 1}, content.describeProposal(3)}, content
}

func FuzzServeStream(f *testing.F) {
	swarm, seedVotes, content := newFuzzSwarm(f)
	for _, encoded := range []*quorumpb.Request{
		{State: content.state.Encode()},
		{Action: &quorumpb.Request_Fetch{Fetch: encodeObject(content.objects[0])}},
		encodeRequest(request{kind: readRequest}, content),
		encodeRequest(request{kind: reserveRequest, reservation: Reservation{1, 1, 5}}, content),
		encodeRequest(request{kind: acceptRequest, proposal: seedVotes.accepted}, content),
	} {
		encoded.StateVersion = index.StateVersion{}.Encode()
		frame, err := wire.AppendMessage(nil, encoded)
		testcheck.RequireNoError(f, err)
		f.Add(append(frame, "index"...), true)
		f.Add(append(frame, "index"...), false)
	}
	initialState := swarm.NewState(nil)
	f.Fuzz(func(t *testing.T, input []byte, isAuthorized bool) {
		config := VoterConfig{
			Directory: t.TempDir(), Swarm: swarm.Swarm, Key: index.GenerateKey(), Logger: discardLogger,
		}
		voter, err := OpenVoter(config)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, voter.states.Merge(initialState))
		voter.acceptor.finishCatchUp(votes{})
		var clientKey index.PublicKey
		if isAuthorized {
			clientKey = swarm.Certificate.SigningKey
		}
		clientEnd, serverEnd := net.Pipe()
		active := newStream(serverEnd)
		active.reader = bufio.NewReader(bytes.NewReader(input))
		var server sync.WaitGroup
		server.Go(func() { voter.serveStream(t.Context(), active, clientKey) })
		_, err = io.Copy(io.Discard, clientEnd)
		testcheck.RequireNoError(t, err)
		server.Wait()

		restarted, err := OpenVoter(config)
		testcheck.RequireNoError(t, err)
		if stored := restarted.acceptor.votes; stored != voter.acceptor.votes || !isAuthorized && stored != (votes{}) {
			t.Errorf("isAuthorized %t: votes in memory %+v, on disk %+v", isAuthorized, voter.acceptor.votes, stored)
		}
	})
}

func FuzzDecodeResponse(f *testing.F) {
	swarm, seedVotes, content := newFuzzSwarm(f)
	seed, err := proto.Marshal(encodeResponse(response{acceptor{seedVotes, true, true, 7}, true, true, 0}, content))
	testcheck.RequireNoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		var encoded quorumpb.Response
		if proto.Unmarshal(input, &encoded) != nil {
			return
		}
		if expected, content, err := decodeResponse(swarm.Swarm, &encoded); err == nil {
			actual, _, err := decodeResponse(swarm.Swarm, encodeResponse(expected, content))
			if err != nil || actual != expected {
				t.Errorf("round trip: expected %+v, actual %+v and error %v", expected, actual, err)
			}
		}
	})
}

func FuzzDecodeVoteFile(f *testing.F) {
	swarm, seedVotes, content := newFuzzSwarm(f)
	seed, err := encodeVoteFile(swarm.Swarm, seedVotes, content)
	testcheck.RequireNoError(f, err)
	f.Add(seed[:len(seed)-sha256.Size], uint(0))
	f.Fuzz(func(t *testing.T, body []byte, corruptOffset uint) {
		data := appendChecksum(body)
		decoded, content, err := decodeVoteFile(swarm.Swarm, data)
		if err == nil && decoded.accepted.generation != content.state.Version().Generation {
			t.Errorf("votes %+v do not match the stored state %+v", decoded, content.state.Version())
		}
		data[corruptOffset%uint(len(data))] ^= 1
		if _, _, err := decodeVoteFile(swarm.Swarm, data); !errors.Is(err, errVoteFileChecksum) {
			t.Errorf("corrupt file: expected %v, actual %v", errVoteFileChecksum, err)
		}
	})
}
