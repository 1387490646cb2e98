package replication

import (
	"os"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestCorruptFilesAtTheOriginDoNotFailAPublishOfOtherFiles(t *testing.T) {
	t.Parallel()
	swarm, replicas := newTestSwarm(t, 2)
	o := startTestOrigin(t, swarm, defaultMajorityTimeout)
	blobs := o.storeBlobs(1, 100)
	var intactBlobs []index.Blob
	for blobIndex, blob := range blobs {
		if blobIndex%2 == 0 {
			intactBlobs = append(intactBlobs, blob)
			continue
		}
		path := o.store.FormatPath(blob.SHA256)
		testcheck.RequireNoError(t, os.Chmod(path, 0o600))
		testcheck.RequireNoError(t, os.WriteFile(path, make([]byte, blob.Size), 0o600))
	}
	o.update(func() { o.manifest.Blobs = blobs })
	for _, replica := range replicas {
		replica.start()
	}
	testcheck.RequireNoError(t, o.publishBlobs(o.storeBlobs(200, 1)))
	for _, replica := range replicas {
		testcheck.WaitUntil(t, "the intact files at the replica", func() bool { return replica.hasAll(intactBlobs...) })
	}
}
