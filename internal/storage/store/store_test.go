package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

var boundarySizes = []int{
	0, 1, index.MinPieceSize, index.MinPieceSize + 1, maxRehashSize, maxRehashSize + 1, 2*writebackInterval + 5,
}

func TestEveryWriteMethodSurvivesRestart(t *testing.T) {
	methods := map[string]func(*Store, testBlob) error{
		"WritePiece": downloadBlob,
		"WriteAll": func(s *Store, blob testBlob) error {
			file := acquireFile(t, s, blob)
			defer file.Release()
			testcheck.RequireNoError(t, file.WriteAll(bytes.NewReader(blob.Content)))
			requireEqual(t, "piece hashes match", bytes.Equal(file.PieceHashes(), blob.PieceHashes), true)
			return file.Commit()
		},
		"Import": importBlob,
	}
	for name, writeBlob := range methods {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			s := openStore(t, directory, Options{})
			var blobs []testBlob
			var expectedBytes int64
			for sizeIndex, size := range boundarySizes {
				blob := generateBlob(index.BlobKey(1<<40+sizeIndex), size)
				testcheck.RequireNoError(t, writeBlob(s, blob))
				blobs = append(blobs, blob)
				expectedBytes += computeDiskUsage(blob.Size)
			}
			requireEqual(t, "used bytes", s.UsedBytes(), expectedBytes)
			requireEqual(t, "unwritten bytes", s.unwrittenBytes.Load(), 0)
			testcheck.RequireNoError(t, s.Close())

			s = openStore(t, directory, Options{})
			for _, blob := range blobs {
				requireStored(t, s, blob)
				pieceHashes, _ := s.LookupPieceHashes(blob.PieceRoot)
				requireEqual(t, "piece hashes match", bytes.Equal(pieceHashes, blob.PieceHashes), true)
			}
			requireEqual(t, "blob count", len(slices.Collect(s.Blobs())), len(blobs))
			requireEqual(t, "used bytes after restart", s.UsedBytes(), expectedBytes)
		})
	}
}

func TestBadInputIsRefusedAndLosesNothing(t *testing.T) {
	s := openStore(t, t.TempDir(), Options{})
	blob, other := generateBlob(1, 50_000), generateBlob(2, 50_000)
	file := acquireFile(t, s, blob)
	testcheck.RequireError(t, file.WritePiece(0, blob.Piece(0)), ErrMissing)
	testcheck.RequireError(t, file.SetPieceHashes(other.PieceHashes), index.ErrHashMismatch)
	testcheck.RequireError(t, file.SetPieceHashes(blob.PieceHashes[:32]), index.ErrHashMismatch)
	testcheck.RequireNoError(t, writePieces(file, blob, 1))
	for _, data := range [][]byte{nil, blob.Piece(2), blob.Piece(1)[1:], blob.Content} {
		testcheck.RequireError(t, file.WritePiece(1, data), index.ErrHashMismatch)
	}
	for _, pieceIndex := range []int{-1, blob.PieceCount()} {
		_, err := file.ReadPiece(pieceIndex, nil)
		testcheck.RequireError(t, err, ErrMissing)
		requireEqual(t, "write out of range fails", file.WritePiece(pieceIndex, nil) != nil, true)
	}
	testcheck.RequireError(t, file.WriteAll(bytes.NewReader(other.Content)), index.ErrHashMismatch)
	testcheck.RequireError(t, file.WriteAll(bytes.NewReader(slices.Concat(blob.Content, []byte{0}))),
		index.ErrHashMismatch)
	testcheck.RequireError(t, file.WriteAll(bytes.NewReader(blob.Content[1:])), io.ErrUnexpectedEOF)
	testcheck.RequireError(t, file.Commit(), ErrMissing)
	for _, size := range []int64{-1, blob.Size + 1, index.MaxBlobSize + 1} {
		_, err := s.Acquire(index.Blob{SHA256: blob.SHA256, PieceRoot: blob.PieceRoot, Size: size})
		requireEqual(t, "Acquire with a wrong size fails", err != nil, true)
	}
	requireEqual(t, "piece 0 is kept", file.HasPiece(0), true)
	file.Release()
	file.Release()
	testcheck.RequireError(t, file.WritePiece(1, blob.Piece(1)), ErrClosed)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	requireStored(t, s, blob)
	requireEqual(t, "files left in the partial directory", len(listFiles(t, s.disk.partialDirectory)), 0)
}

func TestResumeKeepsExactlyTheValidPieces(t *testing.T) {
	for _, size := range []int{200_000, 2 * maxRehashSize} {
		for _, isReleased := range []bool{true, false} {
			directory, blob := t.TempDir(), generateBlob(1, size)
			s := openStore(t, directory, Options{})
			file := acquireFile(t, s, blob)
			testcheck.RequireNoError(t, writePieces(file, blob, 3))
			testcheck.RequireNoError(t, file.WritePiece(9, blob.Piece(9)))
			if isReleased {
				file.Release()
			}
			testcheck.RequireNoError(t, s.Close())
			testcheck.RequireNoError(t, flipBit(s.disk.formatPartialPath(blob.SHA256), index.MinPieceSize))

			s = openStore(t, directory, Options{MaxSize: computeDiskUsage(blob.Size)})
			file = acquireFile(t, s, blob)
			requireEqual(t, "list is known", file.PieceHashes() != nil, isReleased || size > maxRehashSize)
			testcheck.RequireNoError(t, file.SetPieceHashes(blob.PieceHashes))
			for pieceIndex := range blob.PieceCount() {
				requireEqual(t, fmt.Sprint("piece ", pieceIndex), file.HasPiece(pieceIndex),
					slices.Contains([]int{0, 2, 9}, pieceIndex))
			}
			testcheck.RequireNoError(t, downloadBlob(s, blob))
			requireStored(t, s, blob)
		}
	}
}

func TestContentKeepsItsNewestKeys(t *testing.T) {
	directory, blob := t.TempDir(), generateBlob(1, 100)
	s := openStore(t, directory, Options{})
	for blob.Key = 1; blob.Key <= maxKeyCount+1; blob.Key++ {
		testcheck.RequireNoError(t, downloadBlob(s, blob))
	}
	testcheck.RequireNoError(t, s.Close())
	s = openStore(t, directory, Options{})
	_, isFound := s.AcquireKey(1)
	requireEqual(t, "oldest key is found", isFound, false)
	for blob.Key = 2; blob.Key <= maxKeyCount+1; blob.Key++ {
		requireStored(t, s, blob)
	}
	requireEqual(t, "used bytes", s.UsedBytes(), blockSize)
}

func TestReaderConformsToIOContracts(t *testing.T) {
	s := openStore(t, t.TempDir(), Options{})
	for _, size := range []int{0, 1, 2*index.MinPieceSize + 3} {
		blob := generateBlob(1, size)
		testcheck.RequireNoError(t, downloadBlob(s, blob))
		testcheck.RequireNoError(t, iotest.TestReader(acquireFile(t, s, blob).NewReader(), blob.Content))
	}
}

func TestWithdrawDeletesAndRefusesContentInEveryState(t *testing.T) {
	var removedKeys []index.BlobKey
	s := openStore(t, t.TempDir(), Options{OnRemove: func(blob index.Blob) {
		removedKeys = append(removedKeys, blob.Key)
	}})
	blobs := generateBlobs(5, 2*maxRehashSize)
	testcheck.RequireNoError(t, errors.Join(downloadBlob(s, blobs[0]), downloadBlob(s, blobs[1])))
	complete, partial, idle := acquireFile(t, s, blobs[0]), acquireFile(t, s, blobs[2]), acquireFile(t, s, blobs[3])
	testcheck.RequireNoError(t, errors.Join(writePieces(partial, blobs[2], 2), writePieces(idle, blobs[3], 2)))
	idle.Release()
	waitResult := make(chan error)
	go func() { waitResult <- partial.WaitComplete(t.Context()) }()
	for _, blob := range blobs {
		testcheck.RequireNoError(t, s.Withdraw([]index.Hash{blob.SHA256, blob.SHA256}))
		_, err := s.Acquire(blob.Blob)
		testcheck.RequireError(t, err, ErrWithdrawn)
		_, err = s.NewBatch().Import(bytes.NewReader(blob.Content), blob.Size)
		testcheck.RequireError(t, err, ErrWithdrawn)
	}
	testcheck.RequireError(t, <-waitResult, ErrWithdrawn)
	_, err := complete.ReadPiece(0, nil)
	testcheck.RequireError(t, err, ErrWithdrawn)
	testcheck.RequireError(t, partial.WritePiece(3, blobs[2].Piece(3)), ErrWithdrawn)
	requireEqual(t, "removed keys", fmt.Sprint(removedKeys), "[1 2]")
	complete.Release()
	partial.Release()
	requireEmpty(t, s)
}

func TestConcurrentUseAndEvictionKeepTheAccountsExact(t *testing.T) {
	blobs := append(generateBlobs(12, 70_000), generateBlob(100, writebackInterval+100_000))
	s := openStore(t, t.TempDir(), Options{MaxSize: writebackInterval + 500_000, IsProtected: protectNothing})
	var workers errgroup.Group
	for workerIndex := range uint64(8) {
		workers.Go(func() (err error) {
			random := rand.New(rand.NewPCG(workerIndex, 0))
			for range 60 {
				switch blob := blobs[random.IntN(len(blobs))]; random.IntN(10) {
				case 0:
					_, err = s.Collect(t.Context())
				case 1:
					var result VerifyResult
					if result, err = s.Verify(t.Context(), nil); len(result.Corrupt) > 0 {
						err = ErrCorrupt
					}
				case 2, 3:
					err = importBlob(s, blob)
				case 4, 5:
					if file, isFound := s.AcquireHash(blob.SHA256); isFound {
						_, err = io.Copy(io.Discard, file.NewReader())
						file.Release()
					}
				default:
					err = downloadBlob(s, blob)
				}
				if err != nil && !errors.Is(err, ErrNoSpace) {
					return err
				}
			}
			return nil
		})
	}
	testcheck.RequireNoError(t, workers.Wait())
	s.waitGroup.Wait()
	_, err := s.Collect(t.Context())
	testcheck.RequireNoError(t, err)
	requireEmpty(t, s)
}

func TestCachedKeyLookupsFollowCommitsAndRemovals(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlobs(1, 1000)[0]
	requireFound := func(expected bool) {
		t.Helper()
		for range 2 {
			_, isFound := s.LookupComplete(blob.Key)
			requireEqual(t, "LookupComplete", isFound, expected)
		}
	}
	requireFound(false)
	requireEqual(t, "download error", downloadBlob(s, blob), nil)
	requireFound(true)
	requireEqual(t, "removal error", s.Remove(blob.SHA256), nil)
	requireFound(false)
}
