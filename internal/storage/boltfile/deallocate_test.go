package boltfile

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testcheck"
)

func TestDeallocationFreesDiskSpaceAndKeepsEveryReadablePage(t *testing.T) {
	const keyCount, keptInterval = 2000, 20
	config, bucketName, value := createConfig(t), []byte("tree"), bytes.Repeat([]byte{'v'}, 1000)
	db, err := Open(config)
	testcheck.RequireNoError(t, err)
	updateKeys := func(update func(bucket *bbolt.Bucket, keyIndex int) error) {
		testcheck.RequireNoError(t, db.Update(func(tx *bbolt.Tx) (err error) {
			for keyIndex := range keyCount {
				err = errors.Join(err, update(tx.Bucket(bucketName), keyIndex))
			}
			return err
		}))
	}
	requireKeys := func(tx *bbolt.Tx, interval int) {
		defer func() { testcheck.RequireNoError(t, tx.Rollback()) }()
		for keyIndex := 0; keyIndex < keyCount; keyIndex += interval {
			if actual := Get(tx.Bucket(bucketName), fmt.Append(nil, keyIndex)); !bytes.Equal(actual, value) {
				t.Fatalf("key %d: expected its value, actual %q", keyIndex, actual)
			}
		}
	}
	deallocateAndCountBlocks := func() int64 {
		var status unix.Stat_t
		testcheck.RequireNoError(t, errors.Join(db.DeallocateFreePages(), unix.Stat(config.Path, &status)))
		return status.Blocks
	}

	updateKeys(func(bucket *bbolt.Bucket, keyIndex int) error { return Put(bucket, fmt.Append(nil, keyIndex), value) })
	oldView, err := db.Begin(false)
	testcheck.RequireNoError(t, err)
	updateKeys(func(bucket *bbolt.Bucket, keyIndex int) error {
		if keyIndex%keptInterval == 0 {
			return nil
		}
		return bucket.Delete(fmt.Append(nil, keyIndex))
	})
	peakBlockCount := deallocateAndCountBlocks()
	requireKeys(oldView, 1)
	if blockCount := deallocateAndCountBlocks(); blockCount > peakBlockCount/4 {
		t.Errorf("expected at most a quarter of %d blocks, actual %d", peakBlockCount, blockCount)
	}

	testcheck.RequireNoError(t, db.Close())
	db, err = Open(config)
	testcheck.RequireNoError(t, err)
	defer db.Close()
	newView, err := db.Begin(false)
	testcheck.RequireNoError(t, err)
	requireKeys(newView, keptInterval)
}
