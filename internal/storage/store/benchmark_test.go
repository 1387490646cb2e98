package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

var largeStoreBlobCount = flag.Int("blob-count", 60_000, "number of blobs in BenchmarkLargeStore")

// BenchmarkWrite compares the store with plain writes followed by one syncfs.
// As in a download, one goroutine for each directory writes, and commits run concurrently.
func BenchmarkWrite(b *testing.B) {
	// Nothing is deleted between runs: ext4 creates files slowly after many deletions.
	directory := b.TempDir()
	for _, load := range []struct{ directoryCount, blobCount, size int }{
		{1, 1, 20_000}, {1, 2000, 20_000}, {100, 30, 200_000}, {1, 1, 2 << 30},
	} {
		b.Run(fmt.Sprintf("%dx%dx%d", load.directoryCount, load.blobCount, load.size), func(b *testing.B) {
			blobs := generateBlobs(load.blobCount, load.size)
			for range 3 {
				b.Run("plain", func(b *testing.B) {
					measureWrites(b, directory, load.directoryCount, blobs, writePlainFiles)
				})
				b.Run("store", func(b *testing.B) {
					measureWrites(b, directory, load.directoryCount, blobs, writeAndCommit)
				})
			}
		})
	}
}

func measureWrites(
	b *testing.B, directory string, directoryCount int, blobs []testBlob, write func(*Store, []testBlob) error,
) {
	for range b.N {
		b.StopTimer()
		root, err := os.MkdirTemp(directory, "")
		testcheck.RequireNoError(b, err)
		stores := make([]*Store, directoryCount)
		for storeIndex := range stores {
			stores[storeIndex] = openStore(b, fmt.Sprint(root, "/", storeIndex), Options{})
		}
		testcheck.RequireNoError(b, syncFileSystem(root))
		b.StartTimer()
		var writers errgroup.Group
		for _, s := range stores {
			writers.Go(func() error { return errors.Join(write(s, blobs), s.Close()) })
		}
		testcheck.RequireNoError(b, writers.Wait())
	}
}

func syncFileSystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Syncfs(int(file.Fd()))
}

func writePlainFiles(s *Store, blobs []testBlob) error {
	for _, blob := range blobs {
		if err := os.WriteFile(s.disk.formatPartialPath(blob.SHA256), blob.Content, fileMode); err != nil {
			return err
		}
	}
	return syncFileSystem(s.disk.partialDirectory)
}

func writeAndCommit(s *Store, blobs []testBlob) error {
	var commits errgroup.Group
	for _, blob := range blobs {
		file, err := s.Acquire(blob.Blob)
		if err != nil {
			return err
		}
		err = writePieces(file, blob, blob.PieceCount())
		commits.Go(func() error {
			defer file.Release()
			return errors.Join(err, file.Commit())
		})
	}
	return commits.Wait()
}

func BenchmarkLargeStore(b *testing.B) {
	directory := b.TempDir()
	s := openStore(b, directory, Options{})
	for firstKey := 1; firstKey <= *largeStoreBlobCount; firstKey += 20_000 {
		batch := s.NewBatch()
		var keyedBlobs []index.Blob
		for key := firstKey; key < min(firstKey+20_000, *largeStoreBlobCount+1); key++ {
			blob, err := batch.Import(bytes.NewReader(encodeKey(index.BlobKey(key))), 8)
			testcheck.RequireNoError(b, err)
			keyedBlobs = append(keyedBlobs, replaceKey(blob, index.BlobKey(key)))
		}
		testcheck.RequireNoError(b, batch.Commit(keyedBlobs...))
		batch.Release()
	}
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			testcheck.RequireNoError(b, s.Close())
			var err error
			s, err = Open(directory, Options{})
			testcheck.RequireNoError(b, err)
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
		b.ReportMetric(float64(s.database.file.Size())/1e6, "database-MB")
	})
	defer s.Close()
	b.Run("LookupComplete", func(b *testing.B) {
		for lookupIndex := 0; b.Loop(); lookupIndex++ {
			if _, isComplete := s.LookupComplete(index.BlobKey(lookupIndex%*largeStoreBlobCount + 1)); !isComplete {
				b.Fatalf("lookup %d: expected a complete blob", lookupIndex)
			}
		}
	})
	b.Run("Blobs", func(b *testing.B) {
		for b.Loop() {
			blobCount := 0
			for range s.Blobs() {
				blobCount++
			}
			requireEqual(b, "blob count", blobCount, *largeStoreBlobCount)
		}
	})
}
