package origin

import (
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/replication"
	"pkgswarm/internal/storage/catalog"
)

const (
	// copiedLogFileName holds the publishes that the replicas have told of. It is separate from the publish log,
	// which proves that this origin has built a generation.
	copiedLogFileName = "copied-publish-log.json"
	// publishedEntriesFileName has the format of [mirrormetadata.PublishedEntriesPath].
	publishedEntriesFileName = "published-entries"
	// copiedEntriesFileName exists if that file has entries from a replica, which a thief of the signing key may have
	// written. It holds the newest generation at their last copy, in decimal.
	copiedEntriesFileName = "published-entries.copied"
)

// replicaRecords reads and merges the records of which each replica has a copy. It is safe for concurrent use.
type replicaRecords struct {
	directory *stateDirectory
	// key signs the copies of account.
	key     ed25519.PrivateKey
	log     *publishlog.Log
	account *account.Account
	// mutex serializes the updates of the two files.
	mutex        sync.Mutex
	entryEncoder mirrormetadata.EntryEncoder
}

// ReadRecord implements [replication.Source].
func (r *replicaRecords) ReadRecord(name replication.RecordName) ([]byte, error) {
	if name == replication.PublishedEntries {
		return r.readFile(publishedEntriesFileName)
	}
	if name == replication.Account {
		return r.signAccount()
	}
	if generations := r.listPublishes(); len(generations) > 0 {
		return json.Marshal(generations)
	}
	return nil, nil
}

// MergeRecord implements [replication.Source]. It ignores a damaged log, and an account that no origin has signed.
// The origin's record then replaces it.
func (r *replicaRecords) MergeRecord(name replication.RecordName, content []byte) error {
	if name == replication.Account {
		if r.mergeAccount(content) == nil {
			_ = r.account.Save() // The reporter repeats a failed save, and reports it.
		}
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if name == replication.PublishedEntries {
		return r.mergePublishedEntries(content)
	}
	known := r.listPublishes()
	// A replica can tell only of what another origin has published.
	own, newest := r.log.Content(), r.directory.states.StateVersion().Generation
	merged := mergePublishes(known, slices.DeleteFunc(decodePublishes(content), func(copied Generation) bool {
		return !own.MayOmit(copied.Generation) || copied.Generation > newest
	}))
	if slices.EqualFunc(known, merged, isSameGeneration) {
		return nil
	}
	encoded, err := json.Marshal(merged)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.directory.joinPath(copiedLogFileName), encoded, 0o600)
}

func (r *replicaRecords) signAccount() ([]byte, error) {
	encoded, err := r.account.EncodeCopy()
	if err != nil {
		return nil, err
	}
	return r.directory.swarm.SignRecord(r.key, r.directory.states.State().Certificate, encoded), nil
}

func (r *replicaRecords) mergeAccount(document []byte) error {
	encoded, err := r.directory.swarm.VerifyRecord(r.directory.states.State().Certificate.Epoch, document)
	if err != nil {
		return err
	}
	return r.account.MergeCopy(time.Now(), encoded)
}

// mergePublishedEntries acts only on an origin that has never published. Any other has its own record, to which a
// thief of the signing key must not be able to add.
func (r *replicaRecords) mergePublishedEntries(content []byte) error {
	if r.log.Content().LastGeneration() != 0 {
		return nil
	}
	published, err := r.readPublishedEntries()
	if err != nil {
		return err
	}
	generation := fmt.Append(nil, r.directory.states.StateVersion().Generation)
	if err := durable.WriteFile(r.directory.joinPath(copiedEntriesFileName), generation, 0o600); err != nil {
		return err
	}
	maps.Copy(published, mirrormetadata.DecodePublishedEntries(content))
	var digests []byte
	for digest := range published {
		digests = append(digests, digest[:]...)
	}
	return durable.WriteFile(r.directory.joinPath(publishedEntriesFileName), digests, 0o600)
}

// confirmCopiedEntries trusts the entries from the replicas if they were copied before backup, which precedes a theft.
func (d *stateDirectory) confirmCopiedEntries(backup *index.SignedState) error {
	encoded, _ := os.ReadFile(d.joinPath(copiedEntriesFileName)) // Without a generation, they stay unconfirmed.
	if generation, err := strconv.ParseUint(string(encoded), 10, 64); err == nil &&
		generation < backup.Version().Generation {
		return os.Remove(d.joinPath(copiedEntriesFileName))
	}
	return nil
}

// discardCopiedEntries deletes the published entries if they include unconfirmed ones from a replica.
func (d *stateDirectory) discardCopiedEntries() error {
	if _, err := os.Lstat(d.joinPath(copiedEntriesFileName)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err := durable.WriteFile(d.joinPath(publishedEntriesFileName), nil, 0o600); err != nil {
		return err
	}
	return os.Remove(d.joinPath(copiedEntriesFileName))
}

// listPublishes returns the recent publishes of this origin and of its predecessors, newest first.
func (r *replicaRecords) listPublishes() []Generation {
	copied, _ := r.readFile(copiedLogFileName) // The replicas replace an unreadable copy.
	return mergePublishes(r.log.Content().Generations, decodePublishes(copied))
}

func decodePublishes(encoded []byte) (generations []Generation) {
	if json.Unmarshal(encoded, &generations) != nil {
		return nil
	}
	return generations
}

func isSameGeneration(left, right Generation) bool { return left.Generation == right.Generation }

// mergePublishes takes a generation that both lists have from preferred.
func mergePublishes(preferred, others []Generation) []Generation {
	merged := slices.Concat(preferred, others)
	slices.SortStableFunc(merged, func(left, right Generation) int {
		return cmp.Compare(right.Generation, left.Generation)
	})
	merged = slices.CompactFunc(merged, isSameGeneration)
	return merged[:min(len(merged), publishlog.MaxLength)]
}

func (r *replicaRecords) readPublishedEntries() (mirrormetadata.PublishedEntries, error) {
	digests, err := r.readFile(publishedEntriesFileName)
	return mirrormetadata.DecodePublishedEntries(digests), err
}

// updatePublishedEntries records the generation of source, if this origin has published it.
func (r *replicaRecords) updatePublishedEntries(source *catalog.Catalog, change mirrormetadata.Change) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	content, err := r.readFile(publishedEntriesFileName)
	if err != nil {
		return err
	}
	var encoded []byte
	err = source.View(func(view catalog.Reader) (err error) {
		if view.Generation() == r.log.Content().LastGeneration() {
			encoded, err = r.entryEncoder.Encode(content, view, change)
		}
		return err
	})
	if err != nil || encoded == nil {
		return err
	}
	return durable.WriteFile(r.directory.joinPath(publishedEntriesFileName), encoded, 0o600)
}

// readFile returns nil for a missing file.
func (r *replicaRecords) readFile(name string) ([]byte, error) {
	content, err := os.ReadFile(r.directory.joinPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return content, err
}
