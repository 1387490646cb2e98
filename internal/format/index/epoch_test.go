package index

import (
	"math"
	"testing"
	"time"
)

func TestKeySignsHeadsOnlyUpToItsEpoch(t *testing.T) {
	key := GenerateKey()
	swarm := &Swarm{Name: "test", RootKey: DerivePublicKey(key)}
	roster := Roster{
		Sequence: 1, OriginURL: "http://127.0.0.1:1",
		Trackers: []Tracker{{Address: "127.0.0.1:2", PublicKey: swarm.RootKey, Voting: true}},
	}
	for _, epoch := range []Epoch{0, 1, maxEpoch} {
		certificate, err := swarm.SignCertificate(key, KeyCertificate{
			Serial: 1, SigningKey: swarm.RootKey, Epoch: epoch,
		})
		if err != nil {
			t.Fatal(err)
		}
		generation, pieceNumber := (epoch + 1).FirstGeneration(), (epoch + 1).FirstPieceNumber()
		for head, isValid := range map[*Head]bool{
			{Generation: 1, NextPieceNumber: 1}:                        true,
			{Generation: generation - 1, NextPieceNumber: pieceNumber}: true,
			{Generation: generation, NextPieceNumber: 1}:               false,
			{Generation: 1, NextPieceNumber: pieceNumber + 1}:          false,
			{Generation: math.MaxInt64, NextPieceNumber: 1}:            false,
		} {
			if _, err := swarm.SignState(key, certificate, roster, head); (err == nil) != isValid {
				t.Errorf("epoch %d, head %+v: expected validity %t, actual error %v", epoch, head, isValid, err)
			}
		}
	}
}

func TestWrongClockNeitherLowersNorExhaustsTheEpoch(t *testing.T) {
	const known = Epoch(5)
	for year, expected := range map[int]Epoch{1: known + 1, 1970: known + 1, 2027: 365, 1_000_000: maxClockEpoch} {
		if actual := known.ComputeNext(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)); actual != expected {
			t.Errorf("year %d: expected epoch %d, actual %d", year, expected, actual)
		}
	}
	if limit := Epoch(maxClockEpoch + 1006 + 1).FirstPieceNumber(); limit >= 1<<53 {
		t.Errorf("expected piece numbers below 2^53, actual %d", limit)
	}
}
