package rebuild

import (
	"context"
	"iter"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/demand"
)

// partialDownload is a blob of which the network fetches only the requested ranges. One goroutine uses it.
type partialDownload struct {
	index.Location
	rebuilder *Rebuilder
	// isDelta stores the blob like a relayed one, so that packages can evict it after its use.
	isDelta bool
	// isEvictable makes that survive a crash. The delta of a plain form is retained instead.
	isEvictable bool
	// file is nil until acquireFile.
	file *store.File
	// results receives the result of the fetch. It is nil unless a fetch is started and its result is unread.
	results  chan error
	cancel   context.CancelFunc
	reserved *bitset.BitSet
}

func (d *partialDownload) acquireFile() (err error) {
	switch blobs := d.rebuilder.config.Store; {
	case d.file != nil:
	case d.isDelta:
		if d.file, err = blobs.AcquireForRelay(d.Blob); err == nil && d.isEvictable {
			blobs.PersistRelayed(d.file)
		}
	default:
		d.file, err = blobs.Acquire(d.Blob)
	}
	return err
}

func (d *partialDownload) markEvictable() {
	if d.isEvictable = true; d.file != nil {
		d.rebuilder.config.Store.PersistRelayed(d.file)
	}
}

// retainFile makes a delta that has all its pieces durable, and protects it like a package.
func (d *partialDownload) retainFile() error {
	file, err := d.rebuilder.config.Store.Acquire(d.Blob)
	if err != nil {
		return err
	}
	defer file.Release()
	return d.commitFile()
}

func (d *partialDownload) wholeRange() delta.Range { return delta.Range{Size: d.Size} }

// iteratePieces yields the index of each piece that overlaps byteRange, and the size of the overlap.
func (d *partialDownload) iteratePieces(byteRange delta.Range) iter.Seq2[int, int64] {
	return func(yield func(int, int64) bool) {
		pieceSize, end := int64(d.PieceSize()), min(byteRange.Offset+byteRange.Size, d.Size)
		for offset := byteRange.Offset; offset < end; {
			overlap := min(pieceSize-offset%pieceSize, end-offset)
			if !yield(int(offset/pieceSize), overlap) {
				return
			}
			offset += overlap
		}
	}
}

func (d *partialDownload) countMissingBytes(ranges ...delta.Range) (byteCount int64) {
	for _, byteRange := range ranges {
		for pieceIndex, overlap := range d.iteratePieces(byteRange) {
			if d.file == nil || !d.file.HasPiece(pieceIndex) {
				byteCount += overlap
			}
		}
	}
	return byteCount
}

// requestRanges replaces the ranges that the network fetches. The first call with a range starts the fetch, whose end
// is signaled on ended.
func (d *partialDownload) requestRanges(ctx context.Context, ranges []delta.Range, ended chan struct{}) error {
	if d.results == nil && len(ranges) == 0 {
		return nil
	}
	if err := d.acquireFile(); err != nil || d.file.IsComplete() {
		return err
	}
	reserved := bitset.New(uint(d.PieceCount())).Complement()
	for _, byteRange := range ranges {
		for pieceIndex := range d.iteratePieces(byteRange) {
			reserved.Clear(uint(pieceIndex))
		}
	}
	if d.reserved == nil || !reserved.Equal(d.reserved) {
		d.reserved = reserved
		d.rebuilder.reservePieces(d)
	}
	if d.results == nil {
		if d.isDelta {
			ctx = demand.WithIntermediate(ctx)
		}
		ctx, d.cancel = context.WithCancel(ctx)
		d.results = make(chan error, 1)
		go func(results chan<- error) {
			results <- d.rebuilder.Network.Fetch(ctx, d.Location)
			notify.SendSignal(ended)
		}(d.results)
	}
	return nil
}

// prioritizeRequest tells the network that a reader waits for the first requested piece that is missing.
func (d *partialDownload) prioritizeRequest() {
	for pieceIndex := 0; d.results != nil && pieceIndex < d.PieceCount(); pieceIndex++ {
		if !d.reserved.Test(uint(pieceIndex)) && !d.file.HasPiece(pieceIndex) {
			d.rebuilder.Network.Prioritize(d.Key, pieceIndex)
			return
		}
	}
}

// pollError returns the error of a fetch that has ended, once.
func (d *partialDownload) pollError() error {
	if len(d.results) == 0 {
		return nil
	}
	return d.stopFetch()
}

// stopFetch cancels the fetch, if there is one, and returns its result.
func (d *partialDownload) stopFetch() error {
	if d.results == nil {
		return nil
	}
	d.cancel()
	err := <-d.results
	d.results, d.reserved = nil, nil
	d.rebuilder.reservePieces(d)
	return err
}

// commitFile makes a blob that has all its pieces durable, and offers it to other peers.
func (d *partialDownload) commitFile() error {
	if err := d.file.Commit(); err != nil {
		return err
	}
	d.rebuilder.AddComplete(d.Blob)
	return nil
}

func (d *partialDownload) close() {
	_ = d.stopFetch() // The caller no longer needs the blob.
	if d.file != nil {
		d.file.Release()
	}
}
