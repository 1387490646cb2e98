package index_test

import (
	"bytes"
	"testing"

	"pkgswarm/internal/format/index/indextest"
)

func TestRecordVerifiesOnlyUnchangedAndInItsEpoch(t *testing.T) {
	swarm, expected := indextest.NewSwarm(t, "127.0.0.1:1"), []byte("content")
	document, epoch := swarm.SignRecord(swarm.SigningKey, swarm.Certificate, expected), swarm.Certificate.Epoch
	uncertified := swarm.SignRecord(swarm.TrackerKeys[0], swarm.Certificate, expected)
	swarm.RotateKey()
	if actual, err := swarm.VerifyRecord(epoch, document); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("content after a rotation: expected %q, actual %q and error %v", expected, actual, err)
	}
	if _, err := swarm.VerifyRecord(epoch+1, document); err == nil {
		t.Error("record of an earlier epoch: expected an error")
	}
	if _, err := swarm.VerifyRecord(epoch, uncertified); err == nil {
		t.Error("record of an uncertified key: expected an error")
	}
	for offset := range document {
		corrupt := bytes.Clone(document)
		corrupt[offset] ^= 1
		_, corruptErr := swarm.VerifyRecord(epoch, corrupt)
		if _, truncatedErr := swarm.VerifyRecord(epoch, document[:offset]); corruptErr == nil || truncatedErr == nil {
			t.Errorf("damage at offset %d: expected errors, actual %v and %v", offset, corruptErr, truncatedErr)
		}
	}
}
