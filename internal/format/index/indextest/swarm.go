// Package indextest creates swarms, signed states and entries for tests.
package indextest

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
)

// Swarm is a swarm together with all its private keys. A test may edit Roster
// before it signs a state.
type Swarm struct {
	*index.Swarm
	RootPrivateKey ed25519.PrivateKey
	SigningKey     ed25519.PrivateKey
	Certificate    *index.SignedCertificate
	// TrackerKeys is parallel to Roster.Trackers.
	TrackerKeys []ed25519.PrivateKey

	t testing.TB
}

// NewSwarm returns a swarm with new keys and one voting tracker for each address.
func NewSwarm(t testing.TB, trackerAddresses ...string) *Swarm {
	t.Helper()
	swarm := &Swarm{RootPrivateKey: index.GenerateKey(), t: t}
	swarm.Swarm = &index.Swarm{
		Name:    "test",
		RootKey: index.DerivePublicKey(swarm.RootPrivateKey),
		Roster:  index.Roster{Sequence: 1, OriginURL: "http://127.0.0.1:1", RolloutPercent: index.FullRollout},
	}
	for _, address := range trackerAddresses {
		key := index.GenerateKey()
		swarm.TrackerKeys = append(swarm.TrackerKeys, key)
		swarm.Roster.Trackers = append(swarm.Roster.Trackers,
			index.Tracker{Address: address, PublicKey: index.DerivePublicKey(key), Voting: true})
	}
	swarm.RotateKey()
	return swarm
}

// RotateKey replaces SigningKey and Certificate with ones of the next serial.
func (s *Swarm) RotateKey() {
	s.t.Helper()
	s.SigningKey = index.GenerateKey()
	certificate := index.KeyCertificate{Serial: 1, SigningKey: index.DerivePublicKey(s.SigningKey)}
	if s.Certificate != nil {
		certificate.Serial += s.Certificate.Serial
	}
	var err error
	s.Certificate, err = s.SignCertificate(s.RootPrivateKey, certificate)
	if err != nil {
		s.t.Fatal(err)
	}
}

// NewState signs the swarm's Roster and head, which may be nil.
func (s *Swarm) NewState(head *index.Head) *index.SignedState {
	s.t.Helper()
	state, err := s.SignState(s.SigningKey, s.Certificate, s.Roster, head)
	if err != nil {
		s.t.Fatal(err)
	}
	return state
}

// NewStateAt signs the swarm's Roster and a head of generation with an empty index.
func (s *Swarm) NewStateAt(generation uint64) *index.SignedState {
	s.t.Helper()
	return s.NewState(&index.Head{Generation: generation, NextPieceNumber: 1, Time: time.Now()})
}

// WriteFile writes swarm.toml to a temporary directory and returns its path.
func (s *Swarm) WriteFile() string {
	s.t.Helper()
	content, err := s.Encode()
	if err != nil {
		s.t.Fatal(err)
	}
	path := filepath.Join(s.t.TempDir(), "swarm.toml")
	if err := os.WriteFile(path, content, 0o644); err != nil {
		s.t.Fatal(err)
	}
	return path
}

// NewEntry returns an entry of generation 1 in section "" for content.
func NewEntry(t testing.TB, path string, key index.BlobKey, content []byte) index.Entry {
	t.Helper()
	blob, _, err := index.HashBlob(bytes.NewReader(content), int64(len(content)))
	if err != nil {
		t.Fatal(err)
	}
	blob.Key = key
	return index.Entry{Path: path, Blob: blob, Generation: 1}
}
