// Package listing reports the files of a peer's generation, and which of them are stored.
package listing

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"math"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// File is one file of the current generation.
type File struct {
	Path             string     `json:"path"`
	Size             int64      `json:"size"`
	SHA256           index.Hash `json:"sha256"`
	FirstPieceNumber uint64     `json:"first_piece_number"`
	PieceCount       int        `json:"piece_count"`
	Complete         bool       `json:"complete"`
}

// Lister holds the dependencies of a listing. All are required.
type Lister struct {
	Catalog catalog.Reader
	// SpoolDirectory receives an unnamed temporary file.
	SpoolDirectory string
	IsStored       func(index.Hash) bool
}

// SendFiles passes each [File] of the current generation to sendItem, in path order. It spools them first, because
// a catalog transaction that waited for a paused client, such as a pager, would block generation switches.
func (l Lister) SendFiles(sendItem func(json.RawMessage) error) error {
	var listing io.Reader
	spool, err := durable.CreateUnlinked(l.SpoolDirectory)
	if err == nil {
		defer spool.Close()
		listing, err = io.NewSectionReader(spool, 0, math.MaxInt64), l.writeListing(spool)
	}
	if err != nil { // The disk may be full or read-only.
		var buffer bytes.Buffer
		if err := l.writeListing(&buffer); err != nil {
			return err
		}
		listing = &buffer
	}
	for decoder := json.NewDecoder(listing); decoder.More(); {
		var item json.RawMessage
		if err := decoder.Decode(&item); err != nil {
			return err
		}
		if err := sendItem(item); err != nil {
			return err
		}
	}
	return nil
}

func (l Lister) writeListing(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for entry, err := range l.Catalog.Entries("") {
		if err != nil {
			return err
		}
		if err := encoder.Encode(File{
			Path: entry.Path, Size: entry.Size, SHA256: entry.SHA256,
			FirstPieceNumber: uint64(entry.Key), PieceCount: entry.PieceCount(),
			Complete: l.IsStored(entry.SHA256),
		}); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
