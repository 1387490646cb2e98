package boltfile

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testcheck"

	"go.etcd.io/bbolt"
)

func createConfig(t testing.TB) Config {
	return Config{
		Path: filepath.Join(t.TempDir(), "test.db"), BucketNames: []string{"empty", "inline", "tree"},
		Initialize: func(*bbolt.Tx) error { return nil }, Logger: slog.New(slog.DiscardHandler),
	}
}

func writeElements(tx *bbolt.Tx) error {
	err := Put(tx.Bucket([]byte("inline")), []byte("key"), nil)
	for keyIndex := range 30 {
		size := 200 + 5000*(keyIndex/29) // The last value needs an overflow page.
		err = errors.Join(err,
			Put(tx.Bucket([]byte("tree")), fmt.Append(nil, keyIndex), bytes.Repeat([]byte{'v'}, size)))
	}
	return err
}

// createFile returns the content of a database with every kind of page.
func createFile(t testing.TB, config Config) []byte {
	db, err := Open(config)
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, errors.Join(db.Update(writeElements), db.Close()))
	content, err := os.ReadFile(config.Path)
	testcheck.RequireNoError(t, err)
	return content[:db.Size()]
}

// dumpElements opens content, returns its elements and checks that it accepts a write.
func dumpElements(t testing.TB, config Config, content []byte) (dump []byte) {
	testcheck.RequireNoError(t, os.WriteFile(config.Path, content, 0o600))
	db, err := Open(config)
	testcheck.RequireNoError(t, err)
	db.bolt.NoSync = true
	testcheck.RequireNoError(t, db.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, _ []byte) error {
				dump = fmt.Appendf(dump, "%s/%s=%s\n", name, key, Get(bucket, key))
				return nil
			})
		})
	}))
	testcheck.RequireNoError(t, errors.Join(db.Update(writeElements), db.Close()))
	return dump
}

func TestBitFlipInAnyHeaderByteLeavesAllElementsOrNone(t *testing.T) {
	t.Setenv("TMPDIR", "/dev/shm") // Each of the thousands of cases syncs.
	config := createConfig(t)
	intact := createFile(t, config)
	expected := dumpElements(t, config, intact)
	if len(expected) == 0 {
		t.Fatal("the intact file was replaced")
	}
	for offset := range intact {
		if offset%os.Getpagesize() > 256 && offset%61 != 0 {
			continue
		}
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << (offset % 7)
		if actual := dumpElements(t, config, damaged); len(actual) > 0 && !bytes.Equal(actual, expected) {
			t.Fatalf("offset %d: the damage changed the elements without being detected", offset)
		}
	}
}

func TestTruncationOfAnOpenFileIsAnError(t *testing.T) {
	config := createConfig(t)
	for size := len(createFile(t, config)) - 1; size >= 0; size -= 3000 {
		createFile(t, config)
		db, err := Open(config)
		testcheck.RequireNoError(t, errors.Join(err, os.Truncate(config.Path, int64(size))))
		if err = db.Update(writeElements); !errors.Is(err, ErrDamaged) || !db.IsDamaged() {
			t.Fatalf("size %d: expected %v, actual %v", size, ErrDamaged, err)
		}
		db, err = db.Recreate(err)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, db.Close())
	}
}

func FuzzOpen(f *testing.F) {
	intact := createFile(f, createConfig(f))
	f.Add(uint(8206), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, offset uint, replacement []byte) {
		damaged := bytes.Clone(intact)
		copy(damaged[offset%uint(len(damaged)):], replacement)
		dumpElements(t, createConfig(t), damaged)
	})
}
