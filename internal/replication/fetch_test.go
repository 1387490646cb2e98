package replication

import (
	"bytes"
	"net/url"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
)

func TestReplicaFetchesOnlyVerifiedFilesAndOnlyWithinTheRoster(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 2)
	source, follower := replicas[0], replicas[1]
	source.start()
	follower.start()
	origin := startTestOrigin(t, swarm, longTimeout)
	origin.waitForCopies(3)
	blobs := origin.storeBlobs(1, 5)
	sourceClient := newClient(origin.identity, source.Replica)
	testcheck.RequireNoError(t, sourceClient.sendFiles(t.Context(), origin.store, &sharedReads{}, &upload{}, blobs))
	requestFetch := func(sourceKey index.PublicKey, blobs ...index.Blob) error {
		_, err := newClient(origin.identity, follower.Replica).sendRequest(t.Context(), fetchPath,
			url.Values{sourceParameter: {sourceKey.String()}}, bytes.NewReader(encodeBlobs(blobs)))
		return err
	}

	unknownKey := index.DerivePublicKey(index.GenerateKey())
	requireErrorTexts(t, requestFetch(unknownKey, blobs...), "is no replica of the roster")
	absent, altered := storetest.GenerateBlob(9, 100).Blob, blobs[0]
	altered.PieceRoot[0]++
	requireErrorTexts(t, requestFetch(source.PublicKey, absent), "store file")
	requireErrorTexts(t, requestFetch(source.PublicKey, altered), index.ErrHashMismatch.Error())
	if follower.hasAll(absent) || follower.hasAll(blobs[0]) {
		t.Fatal("expected no stored file")
	}
	testcheck.RequireNoError(t, requestFetch(source.PublicKey, blobs...))
	if !follower.hasAll(blobs...) {
		t.Error("expected every fetched file under its key")
	}

	stranger, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	_, err = newClient(stranger, source.Replica).sendRequest(t.Context(), contentsPath, nil,
		bytes.NewReader(encodeBlobs(blobs)))
	testcheck.RequireError(t, err, errForbidden)
}
