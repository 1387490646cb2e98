package catalog

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"pkgswarm/internal/format/index"
)

// FetchFunc obtains a snapshot, delta or history and opens it. It is called
// concurrently. It returns once the object is available locally, and the reader
// must stay valid after ctx is canceled. The catalog verifies and closes the reader.
type FetchFunc func(ctx context.Context, object index.Location) (io.ReadCloser, error)

// ListObjects returns every index object that a node may request to reach head:
// those that head names and the deltas in its histories. If a history is
// unavailable, it returns all the other objects together with the error.
func ListObjects(ctx context.Context, head index.Head, fetch FetchFunc) ([]index.Location, error) {
	objects := head.Objects()
	var errs []error
	for _, section := range head.Sections {
		history, err := fetchHistory(ctx, section, fetch)
		objects, errs = append(objects, locateHistory(section, history)...), append(errs, err)
	}
	return objects, errors.Join(errs...)
}

// fetchHistory returns the deltas that precede section.Delta, oldest first.
func fetchHistory(ctx context.Context, section index.Section, fetch FetchFunc) ([]index.Delta, error) {
	if section.History.Size == 0 {
		return nil, nil
	}
	object, err := fetchObject(ctx, index.LocateObject(section.History, section.Generation), fetch)
	if err != nil {
		return nil, err
	}
	defer closeObjects(object)
	encoded, err := io.ReadAll(io.LimitReader(object, index.MaxHistorySize))
	if err != nil {
		return nil, err
	}
	history, err := index.DecodeHistory(encoded)
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", section.History.SHA256, err)
	}
	return history, nil
}

// locateHistory returns the locations of a suffix of section's history.
func locateHistory(section index.Section, history []index.Delta) []index.Location {
	locations := make([]index.Location, len(history))
	successor := section.Delta
	for deltaIndex := len(history) - 1; deltaIndex >= 0; deltaIndex-- {
		locations[deltaIndex] = index.LocateObject(history[deltaIndex].Blob, successor.BaseGeneration)
		successor = history[deltaIndex]
	}
	return locations
}

// objectReader returns an error in place of io.EOF unless its content has the expected hash.
type objectReader struct {
	source       io.ReadCloser
	hasher       hash.Hash
	expectedHash index.Hash
}

func fetchObject(ctx context.Context, location index.Location, fetch FetchFunc) (*objectReader, error) {
	source, err := fetch(ctx, location)
	if err != nil {
		return nil, fmt.Errorf("fetch index object %s: %w", location.SHA256, err)
	}
	return &objectReader{source: source, hasher: sha256.New(), expectedHash: location.SHA256}, nil
}

// Read implements io.Reader.
func (r *objectReader) Read(buffer []byte) (int, error) {
	length, err := r.source.Read(buffer)
	r.hasher.Write(buffer[:length])
	if !errors.Is(err, io.EOF) {
		return length, err
	}
	if actualHash := index.Hash(r.hasher.Sum(nil)); actualHash != r.expectedHash {
		return length, fmt.Errorf("index object: %w: expected %s, actual %s",
			index.ErrHashMismatch, r.expectedHash, actualHash)
	}
	return length, io.EOF
}

// closeObjects closes the objects that are not nil. They are read-only, so an error loses nothing.
func closeObjects(objects ...*objectReader) {
	for _, object := range objects {
		if object != nil {
			_ = object.source.Close()
		}
	}
}
