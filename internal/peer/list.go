package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// ListedFile is one file of the current generation.
type ListedFile struct {
	Path             string     `json:"path"`
	Size             int64      `json:"size"`
	SHA256           index.Hash `json:"sha256"`
	FirstPieceNumber uint64     `json:"first_piece_number"`
	PieceCount       int        `json:"piece_count"`
	Complete         bool       `json:"complete"`
}

// handleList spools the listing to an unnamed file. A catalog transaction that
// waited for a paused client, such as a pager, would block generation switches.
func (p *peer) handleList(ctx context.Context, _ control.Empty, sendItem func(json.RawMessage) error) error {
	p.waitForFirstSwitch(ctx)
	var listing io.Reader
	spool, err := durable.CreateUnlinked(p.config.StateDirectory)
	if err == nil {
		defer spool.Close()
		listing, err = io.NewSectionReader(spool, 0, math.MaxInt64), p.writeListing(spool)
	}
	if err != nil { // The disk may be full or read-only.
		var buffer bytes.Buffer
		if err := p.writeListing(&buffer); err != nil {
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

func (p *peer) writeListing(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for entry, err := range p.catalog.Entries("") {
		if err != nil {
			p.switcher.RequestRetry() // The switch rebuilds a corrupt catalog.
			return err
		}
		if err := encoder.Encode(ListedFile{
			Path: entry.Path, Size: entry.Size, SHA256: entry.SHA256,
			FirstPieceNumber: uint64(entry.Key), PieceCount: entry.PieceCount(),
			Complete: p.store.IsComplete(entry.SHA256),
		}); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
