package origin

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/testing/testcheck"
)

func newTestRecords(t *testing.T) *replicaRecords {
	t.Helper()
	swarm := indextest.NewSwarm(t)
	directory := &stateDirectory{path: t.TempDir(), states: index.NewStateHolder(swarm.Swarm)}
	testcheck.RequireNoError(t, directory.states.Merge(swarm.NewState(&index.Head{Generation: 6})))
	return &replicaRecords{directory: directory, log: publishlog.Load(directory.joinPath(publishLogFileName))}
}

func TestCopiedPublishesAreListedButAreNotTheOriginsOwn(t *testing.T) {
	records := newTestRecords(t)
	testcheck.RequireNoError(t, records.log.RecordPublish("/archive", publishlog.Generation{Generation: 5}, nil))
	copied, err := json.Marshal([]publishlog.Generation{
		{Generation: 7}, {Generation: 6}, {Generation: 5}, {Generation: 3},
	})
	testcheck.RequireNoError(t, err)
	for _, content := range [][]byte{copied, []byte("damaged")} {
		testcheck.RequireNoError(t, records.MergeRecord(replication.PublishLog, content))
	}
	var actual []uint64
	for _, generation := range records.listPublishes() {
		actual = append(actual, generation.Generation)
	}
	expected, own := []uint64{6, 5}, records.log.Content().Generations
	if !slices.Equal(actual, expected) || len(own) != 1 {
		t.Errorf("expected the publishes %v and 1 own, actual %v and %+v", expected, actual, own)
	}
}

func TestRebuiltOriginTakesThePublishesBeforeItsOwn(t *testing.T) {
	records := newTestRecords(t)
	for _, publish := range []struct{ parent, generation uint64 }{{3, 4}, {4, 6}} {
		records.log.AddGap(publish.parent)
		logged := Generation{Generation: publish.generation}
		testcheck.RequireNoError(t, records.log.RecordPublish("/archive", logged, nil))
	}
	records.log = publishlog.Load(records.directory.joinPath(publishLogFileName))
	copied, err := json.Marshal([]Generation{{Generation: 5}, {Generation: 3}, {Generation: 1}})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, records.MergeRecord(replication.PublishLog, copied))
	expected := []Generation{{Generation: 6}, {Generation: 4}, {Generation: 3}, {Generation: 1}}
	if actual := records.listPublishes(); !slices.EqualFunc(actual, expected, isSameGeneration) {
		t.Errorf("expected the publishes %+v, actual %+v", expected, actual)
	}
}

func TestOnlyAnOriginThatNeverPublishedTakesPublishedEntriesFromAReplica(t *testing.T) {
	records := newTestRecords(t)
	published, forged := index.Hash{1}, index.Hash{2}
	testcheck.RequireNoError(t, records.MergeRecord(replication.PublishedEntries, published[:]))
	testcheck.RequireNoError(t, records.log.RecordPublish("/archive", publishlog.Generation{Generation: 5}, nil))
	testcheck.RequireNoError(t, records.MergeRecord(replication.PublishedEntries, forged[:]))
	if actual, err := records.ReadRecord(replication.PublishedEntries); !bytes.Equal(actual, published[:]) {
		t.Errorf("expected only the digest %s, actual %x, error %v", published, actual, err)
	}
}

func TestRecoveryFromATheftTrustsCopiedEntriesOnlyIfTheyPrecedeTheBackup(t *testing.T) {
	swarm := indextest.NewSwarm(t)
	for backupGeneration, isTrusted := range map[uint64]bool{5: false, 6: false, 7: true} {
		records, copied := newTestRecords(t), index.Hash{1}
		testcheck.RequireNoError(t, records.MergeRecord(replication.PublishedEntries, copied[:]))
		backup := swarm.NewState(&index.Head{Generation: backupGeneration})
		testcheck.RequireNoError(t, records.directory.confirmCopiedEntries(backup))
		testcheck.RequireNoError(t, records.directory.discardCopiedEntries())
		if published, err := records.readPublishedEntries(); err != nil || published[copied] != isTrusted {
			t.Errorf("copy at generation 6, backup at %d: expected trust %v, actual %v, error %v",
				backupGeneration, isTrusted, published[copied], err)
		}
	}
}
