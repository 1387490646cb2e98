package replication

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// exchangeState merges the origin's state, and returns the replica's.
func (r *Receiver) exchangeState(request request) ([]byte, error) {
	encoded, err := io.ReadAll(io.LimitReader(request.body, index.MaxStateSize))
	if err == nil {
		err = r.config.ReceiveState(encoded)
	}
	// The origin detects the same conflict in the response.
	if err != nil && !errors.Is(err, index.ErrConflictingHead) {
		return nil, fmt.Errorf("store the signed state: %w", err)
	}
	return r.config.States.State().Encode(), nil
}

func (r *Receiver) reportStatus(request) ([]byte, error) {
	isWriting, blockedTime := r.disk.observe(r.config.Store.CountMutations() + r.config.Pins.updateCount.Load() +
		r.initialSync.PathCount() + r.inventory.checkCount.Load())
	if blockedTime = max(blockedTime, r.config.Store.MeasureBlockedTime()); blockedTime > stallTimeout {
		return nil, fmt.Errorf("a disk operation has been blocked for %.0f s", blockedTime.Seconds())
	}
	return json.Marshal(receiverStatus{
		Instance: *r.instance.Load(), StateVersion: r.config.States.StateVersion(),
		LossCount: r.inventory.lossCount.Load(), ReceivedBytes: r.receivedBytes.Load(), IsWriting: isWriting,
	})
}

// pinBlobs pins the request's blobs, and returns all pinned contents that the store lacks.
func (r *Receiver) pinBlobs(request request) ([]byte, error) {
	generation, blobs, err := request.parseList()
	if err != nil {
		return nil, err
	}
	defer r.disk.beginWrite()()
	if err := r.applyPins(request, generation, blobs); err != nil {
		return nil, err
	}
	// The first pins of a process are its manifest. Even one that is not exhaustive has all of its late deltas.
	if request.query.Get(serialParameter) == "0" {
		if err := r.unpinUnlisted(request, request.state.Version().Generation, blobs, r.isLateDelta); err != nil {
			return nil, err
		}
	}
	if request.query.Has(sweepParameter) {
		if err := r.inventory.sweepAllPins(request.ctx); err != nil {
			return nil, fmt.Errorf("check the pinned files: %w", err)
		}
	}
	return r.encodePinResponse()
}

// replacePins is pinBlobs, but also ends every other pin up to the request's generation.
func (r *Receiver) replacePins(request request) ([]byte, error) {
	generation, blobs, err := request.parseList()
	if err != nil {
		return nil, err
	}
	defer r.disk.beginWrite()()
	if err := r.applyPins(request, generation, blobs); err != nil {
		return nil, err
	}
	if err := r.unpinUnlisted(request, generation, blobs, func(index.Hash) bool { return true }); err != nil {
		return nil, err
	}
	return r.encodePinResponse()
}

// unpinUnlisted ends the selected pins up to generation, except those of blobs.
func (r *Receiver) unpinUnlisted(
	request request, generation uint64, blobs []index.Blob, isSelected func(index.Hash) bool,
) error {
	pinned, err := r.config.Pins.listPinned(index.Hash{}, math.MaxInt)
	if err != nil {
		return err
	}
	listed := slices.SortedFunc(slices.Values(listHashes(blobs)), compareHashes)
	unlisted := slices.DeleteFunc(pinned, func(contentHash index.Hash) bool {
		_, isListed := slices.BinarySearchFunc(listed, contentHash, compareHashes)
		return isListed || !isSelected(contentHash)
	})
	return r.config.Pins.unpinContents(unlisted, generation, request.state.Certificate.Epoch)
}

func (r *Receiver) isLateDelta(contentHash index.Hash) bool {
	blob, isStored := r.config.Store.LookupHash(contentHash)
	return isStored && blob.Key == index.DeriveLateKey(contentHash)
}

func (r *Receiver) encodePinResponse() ([]byte, error) {
	missing := r.inventory.listMissing()
	missing.Serial = r.pinSerial.Add(1)
	return json.Marshal(missing)
}

// applyPins pins blobs, records which are missing, and gives the others their keys, by which sessions find them.
func (r *Receiver) applyPins(request request, generation uint64, blobs []index.Blob) error {
	retainedGenerations, err := request.parseNumber(retentionParameter)
	if err != nil {
		return err
	}
	if err := r.initialSync.Sync(request.ctx); err != nil {
		return fmt.Errorf("sync the stored files: %w", err)
	}
	hashes := listHashes(blobs)
	err = errors.Join(r.config.Pins.setRetainedGenerations(retainedGenerations),
		r.config.Pins.pinContents(hashes, generation))
	if err != nil {
		return fmt.Errorf("pin %d files: %w", len(blobs), err)
	}
	// A removal that began before the pins were durable may still delete one of the files.
	r.config.Store.WaitForRemovals()
	r.inventory.recordRequest(hashes...)
	r.inventory.recordPinnedGeneration(generation)
	return r.config.Store.BindKeys(slices.DeleteFunc(slices.Clone(blobs), func(blob index.Blob) bool {
		_, isBound := r.config.Store.LookupComplete(blob.Key)
		return isBound || blob.Key == 0
	}))
}

func (r *Receiver) unpinBlobs(request request) ([]byte, error) {
	generation, blobs, err := request.parseList()
	if err != nil {
		return nil, err
	}
	defer r.disk.beginWrite()()
	return nil, r.config.Pins.unpinContents(listHashes(blobs), generation, request.state.Certificate.Epoch)
}

// filterBlobs returns those of the request's blobs that the store lacks.
func (r *Receiver) filterBlobs(request request) ([]byte, error) {
	blobs, err := readBlobs(io.LimitReader(request.body, maxListSize))
	if err != nil {
		return nil, err
	}
	return json.Marshal(missingList{Hashes: slices.DeleteFunc(listHashes(blobs), r.config.Store.IsComplete)})
}

// verifyFiles hashes the stored ones of the request's blobs, and deletes those that are corrupt.
func (r *Receiver) verifyFiles(request request) ([]byte, error) {
	blobs, err := readBlobs(io.LimitReader(request.body, maxListSize))
	for blobIndex := 0; err == nil && blobIndex < len(blobs); blobIndex++ {
		err = cmp.Or(request.ctx.Err(), r.config.Store.VerifyContent(blobs[blobIndex].SHA256))
	}
	return nil, err
}

// storeFiles verifies and durably stores a sequence of blobs, each followed by its content. After an error it still
// stores the preceding ones.
func (r *Receiver) storeFiles(request request) ([]byte, error) {
	batch := r.config.Store.NewBatch()
	defer batch.Release()
	blobs, importErr := importFiles(batch, request.body)
	r.inventory.recordCopy(listHashes(blobs)...)
	defer r.disk.beginWrite()()
	return nil, errors.Join(importErr, batch.Commit(blobs...))
}

func importFiles(batch *store.Batch, body io.Reader) (imported []index.Blob, _ error) {
	for {
		expected, err := readBlob(body)
		if errors.Is(err, io.EOF) {
			return imported, nil
		} else if err != nil {
			return imported, err
		}
		actual, err := batch.Import(io.LimitReader(body, expected.Size), expected.Size)
		if actual.Key = expected.Key; err == nil && actual != expected {
			err = fmt.Errorf("%w: actual %s", index.ErrHashMismatch, actual.SHA256)
		}
		if err != nil {
			return imported, fmt.Errorf("store file %s of %d bytes: %w", expected.SHA256, expected.Size, err)
		}
		imported = append(imported, expected)
	}
}

// A record's file starts with the epoch of the certificate under which it was written. A thief of the signing key can
// write records too, so a record of an earlier epoch counts as absent.

func (r *Receiver) locateRecord(request request) (path string, header []byte, _ error) {
	name := request.query.Get(nameParameter)
	if !slices.Contains(recordNames, RecordName(name)) {
		return "", nil, fmt.Errorf("record name %q is not one of %q", name, recordNames)
	}
	epoch := request.state.Certificate.Epoch
	return filepath.Join(r.config.RecordDirectory, name), binary.BigEndian.AppendUint64(nil, uint64(epoch)), nil
}

func (r *Receiver) readRecord(request request) ([]byte, error) {
	path, header, err := r.locateRecord(request)
	if err != nil {
		return nil, err
	}
	stored, err := os.ReadFile(path)
	if content, isCurrent := bytes.CutPrefix(stored, header); err == nil && isCurrent {
		return content, nil
	}
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	return nil, err
}

func (r *Receiver) writeRecord(request request) ([]byte, error) {
	path, header, err := r.locateRecord(request)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(request.body, maxRecordSize))
	if err != nil {
		return nil, err
	}
	defer r.disk.beginWrite()()
	return nil, durable.WriteFile(path, append(header, content...), 0o600)
}
