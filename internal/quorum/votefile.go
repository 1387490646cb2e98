package quorum

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/quorumpb"
)

const voteFileVersion = 1

var errVoteFileChecksum = errors.New("checksum mismatch")

func encodeVoteFile(swarm *index.Swarm, votes votes, content payload) ([]byte, error) {
	swarmID := swarm.ID()
	body, err := proto.Marshal(&quorumpb.VoteFile{
		FormatVersion: voteFileVersion, SwarmId: swarmID[:], Votes: encodeVotes(votes, content),
	})
	return appendChecksum(body), err
}

func appendChecksum(body []byte) []byte {
	checksum := sha256.Sum256(body)
	return append(bytes.Clone(body), checksum[:]...)
}

func decodeVoteFile(swarm *index.Swarm, data []byte) (votes, payload, error) {
	body := data[:max(0, len(data)-sha256.Size)]
	if !bytes.Equal(appendChecksum(body), data) {
		return votes{}, payload{}, errVoteFileChecksum
	}
	var file quorumpb.VoteFile
	if err := proto.Unmarshal(body, &file); err != nil {
		return votes{}, payload{}, err
	}
	if file.FormatVersion != voteFileVersion {
		return votes{}, payload{}, fmt.Errorf("format version %d is not supported, expected %d",
			file.FormatVersion, voteFileVersion)
	}
	if swarmID := swarm.ID(); !bytes.Equal(file.SwarmId, swarmID[:]) {
		return votes{}, payload{}, fmt.Errorf("belongs to swarm %x, expected %s: use an empty state directory",
			file.SwarmId, swarmID)
	}
	return decodeVotes(swarm, file.Votes)
}
