package boltfile

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testcheck"
)

// A process that maps a file of its own FUSE server can deadlock, so a child process writes the database.
var writerPath = flag.String("writer-path", "", "database that TestWriteVersions writes")

// versionKeyCounts is the size of each version. A small version frees pages, and a large one reuses them.
var versionKeyCounts = []int{1, 60, 2, 50, 3}

var versionBucket = []byte("versions")

func openVersions(t *testing.T, path string) *DB {
	db, err := Open(Config{
		Path: path, BucketNames: []string{string(versionBucket)}, Logger: slog.New(slog.DiscardHandler),
		Initialize: func(*bbolt.Tx) error { return nil },
	})
	testcheck.RequireNoError(t, err)
	return db
}

func formatVersionValue(version int) []byte { return bytes.Repeat([]byte{byte(version)}, 1500) }

// TestWriteVersions is the child process. It continues after errors, and prints each acknowledged version.
func TestWriteVersions(t *testing.T) {
	if *writerPath == "" {
		t.Skip("runs only with -writer-path")
	}
	db := openVersions(t, *writerPath)
	defer db.Close()
	for version, keyCount := range versionKeyCounts {
		err := db.Update(func(tx *bbolt.Tx) error {
			err := tx.DeleteBucket(versionBucket)
			bucket, createErr := tx.CreateBucket(versionBucket)
			for keyIndex := 0; keyIndex < keyCount && createErr == nil; keyIndex++ {
				err = errors.Join(err, Put(bucket, fmt.Append(nil, keyIndex), formatVersionValue(version)))
			}
			return errors.Join(err, createErr)
		})
		if err == nil {
			fmt.Println("acknowledged", version)
		}
	}
}

// readVersion returns the version in a copy of the database at path, or -1 if it is empty or was damaged.
func readVersion(t *testing.T, path string) int {
	content, _ := os.ReadFile(path) // A missing file is an empty database.
	copyPath := filepath.Join(t.TempDir(), "copy")
	testcheck.RequireNoError(t, os.WriteFile(copyPath, content, 0o600))
	db, version := openVersions(t, copyPath), -1
	defer db.Close()
	testcheck.RequireNoError(t, db.View(func(tx *bbolt.Tx) error {
		bucket := tx.Bucket(versionBucket)
		if value := Get(bucket, []byte("0")); value != nil {
			version = int(value[0])
			for keyIndex := range versionKeyCounts[version] {
				if !bytes.Equal(Get(bucket, fmt.Append(nil, keyIndex)), formatVersionValue(version)) {
					return fmt.Errorf("key %d: expected the value of version %d", keyIndex, version)
				}
			}
		}
		return nil
	}))
	return version
}

func TestPowerLossLosesNoAcknowledgedCommit(t *testing.T) {
	if err := crashfs.CheckSupport(); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	disk, err := crashfs.Mount(directory)
	testcheck.RequireNoError(t, err)
	defer disk.Close()
	// runWriter injects faults into the syncs with those numbers, and returns how many it has seen.
	runWriter := func(faults map[int]crashfs.Fault, seed uint64) (stepCount int) {
		path := filepath.Join(directory, "versions.db")
		testcheck.RequireNoError(t, os.RemoveAll(path))
		disk.SyncAll()
		disk.SetInjector(func(step crashfs.Step) crashfs.Fault {
			if step.Operation != crashfs.SyncFile {
				return crashfs.None
			}
			stepCount++
			return faults[stepCount]
		})
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestWriteVersions$", "-writer-path", path)
		writer.Env = []string{"GORACE=atexit_sleep_ms=0"}
		output, _ := writer.Output() // A fault may end it.
		// This also orders the injector's writes before the reads below.
		disk.SetInjector(nil)
		testcheck.RequireNoError(t, disk.Reboot(rand.New(rand.NewPCG(seed, uint64(stepCount)))))
		actual := readVersion(t, path)
		for version := actual + 1; version < len(versionKeyCounts); version++ {
			if strings.Contains(string(output), fmt.Sprintln("acknowledged", version)) {
				t.Fatalf("faults %v, seed %d: expected at least version %d, actual %d", faults, seed, version, actual)
			}
		}
		return stepCount
	}
	stepCount := runWriter(nil, 0)
	if stepCount == 0 {
		t.Fatal("expected a sync, actual none")
	}
	for stepNumber := 1; stepNumber <= stepCount; stepNumber++ {
		runWriter(map[int]crashfs.Fault{stepNumber: crashfs.PowerLoss}, 1)
		// After a failed sync, the cached and the stored meta page disagree about the free pages.
		for distance := 1; distance <= 3; distance++ {
			runWriter(map[int]crashfs.Fault{stepNumber: crashfs.IOError, stepNumber + distance: crashfs.PowerLoss},
				uint64(distance))
		}
	}
}
