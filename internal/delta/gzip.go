package delta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/deflate"
	"pkgswarm/internal/delta/patch"
)

// gzipDecoder produces gzip files from their older versions.
type gzipDecoder struct {
	base   Base
	memory *arena.Arena
	// decoder is nil until a file needs encodedPatch.
	encodedPatch []byte
	decoder      *patch.Coder
	// The buffers serve each file in turn.
	baseContent, openedBase, opened []byte
}

// rebuildGzipFiles returns the content of the manifest's gzip files, which is valid until memory is freed. If the base
// does not yield the optional ones, it reads them from the supplement.
func (p *patcher) rebuildGzipFiles(ctx context.Context, memory *arena.Arena) ([][]byte, error) {
	g := &gzipDecoder{base: p.base, memory: memory, encodedPatch: p.gzipPatch}
	required, err := g.rebuildList(ctx, p.requiredGzip)
	if err != nil {
		return nil, err
	}
	optional, err := g.rebuildList(ctx, p.optionalGzip)
	if errors.Is(err, ErrBaseMismatch) {
		optional = arena.Allocate[byte](memory, int(p.optionalGzip.sumSizes()))
		// Only a peer that expects to need the supplement downloads it.
		if readFull(p.delta.reader, optional, p.part.Supplement.Offset, ErrCorrupt) == nil &&
			int64(len(optional)) == p.part.Supplement.Size &&
			crc32.Checksum(optional, checksumTable) == p.optionalGzip.checksum {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	return slices.Concat(p.requiredGzip.splitContent(required), p.optionalGzip.splitContent(optional)), nil
}

func (l *gzipList) sumSizes() (size int64) {
	for _, file := range l.files {
		size += file.size
	}
	return size
}

func (l *gzipList) splitContent(content []byte) (contents [][]byte) {
	for _, file := range l.files {
		contents, content = append(contents, content[:file.size:file.size]), content[file.size:]
	}
	return contents
}

// rebuildList returns the concatenated files of list.
func (g *gzipDecoder) rebuildList(ctx context.Context, list gzipList) ([]byte, error) {
	if err := g.base.prepareFiles(ctx, list.listBases()); err != nil {
		return nil, err
	}
	content := arena.Allocate[byte](g.memory, int(list.sumSizes()))
	for index, output := range list.splitContent(content) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := g.rebuildFile(list.files[index], output); err != nil {
			return nil, fmt.Errorf("patch %s: %w", list.files[index].base.path, classifyError(err, ErrBaseMismatch))
		}
	}
	if crc32.Checksum(content, checksumTable) != list.checksum {
		return nil, fmt.Errorf("%w: wrong checksum of the gzip files", ErrBaseMismatch)
	}
	return content, nil
}

func (g *gzipDecoder) rebuildFile(file gzipFile, output []byte) error {
	input, err := g.base.openFile(file.base)
	if err != nil {
		return err
	}
	defer input.close()
	if file.openedSize == 0 {
		return readFull(input, output, 0, ErrBaseMismatch)
	}
	g.baseContent = slices.Grow(g.baseContent[:0], int(file.base.Size))[:file.base.Size]
	if err := readFull(input, g.baseContent, 0, ErrBaseMismatch); err != nil {
		return err
	}
	if g.openedBase, err = deflate.Open(g.openedBase[:0], g.baseContent, maxGzipSize); err != nil {
		return err
	}
	if g.decoder == nil {
		if g.decoder, err = patch.NewDecoder(g.memory, g.encodedPatch); err != nil {
			return err
		}
	}
	g.opened = slices.Grow(g.opened[:0], file.openedSize)[:file.openedSize]
	if _, err := g.decoder.Decode(nil, bytes.NewReader(g.openedBase), g.opened); err != nil {
		return err
	}
	_, err = deflate.Close(output[:0], g.opened, len(output))
	return err
}
