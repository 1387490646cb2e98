package delta

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/patchv1"
)

// The streams of a patch section. The patch and the hints of each group of modules follow.
const (
	remainderStream = iota
	gzipStream
	firstGroupStream
)

// targetDecoder is the decoder of a patch of any format version.
type targetDecoder interface {
	Decode(runs []patch.Run, base io.ReaderAt, output []byte) ([]patch.Run, error)
}

// manifestDecoders saves garbage collections, which cost more than the manifests of small packages.
var manifestDecoders = sync.Pool{New: func() any { return new(entropy.Coder) }}

func (d *Delta) readManifest(part *Part) (*manifest, error) {
	encoded, err := d.readSection(make([]byte, part.manifestSize), part.Patch.Offset)
	if err != nil {
		return nil, err
	}
	m, decoder := &manifest{}, manifestDecoders.Get().(*entropy.Coder)
	defer manifestDecoders.Put(decoder)
	decoder.ResetDecoder(encoded)
	return m, classifyError(m.code(decoder, part), ErrCorrupt)
}

// patcher decodes the targets of one part's patch: first the remainder, then the modules.
type patcher struct {
	*manifest
	delta *Delta
	part  *Part
	base  Base
	// decoder is that of the remainder.
	decoder   targetDecoder
	gzipPatch []byte
	groups    []moduleGroup
}

func (d *Delta) openPatch(ctx context.Context, memory *arena.Arena, partIndex int, base Base) (*patcher, error) {
	part := &d.Parts[partIndex]
	m, err := d.readManifest(part)
	if err != nil {
		return nil, err
	}
	if err := base.prepareFiles(ctx, m.listRequiredFiles()); err != nil {
		return nil, err
	}
	buffer := arena.Allocate[byte](memory, int(part.Patch.Size-part.manifestSize))
	encoded, err := d.readSection(buffer, part.Patch.Offset+part.manifestSize)
	if err != nil {
		return nil, err
	}
	p := &patcher{manifest: m, delta: d, part: part, base: base, groups: m.listGroups()}
	if part.version == 1 {
		p.decoder, err = patchv1.NewDecoder(memory, int(part.PlainSize), encoded)
		return p, err
	}
	streams, err := splitStreams(encoded, firstGroupStream+2*len(p.groups))
	if err != nil {
		return nil, err
	}
	for index := range p.groups {
		groupStreams := streams[firstGroupStream+2*index:]
		p.groups[index].patch, p.groups[index].hints = groupStreams[0], groupStreams[1]
	}
	p.gzipPatch = streams[gzipStream]
	p.decoder, err = patch.NewDecoder(memory, streams[remainderStream])
	return p, err
}

func decodeTarget(decoder targetDecoder, runs []patch.Run, base io.ReaderAt, plain []byte, checksum uint32) (
	[]patch.Run, error,
) {
	runs, err := decoder.Decode(runs, base, plain)
	// The patch has passed its checksum, but the base's bytes are contexts of its model. So an edited base can also
	// make it undecodable.
	if err == nil && crc32.Checksum(plain, checksumTable) != checksum {
		err = fmt.Errorf("%w: wrong checksum of the patched content", ErrBaseMismatch)
	}
	return runs, classifyError(err, ErrBaseMismatch)
}

// decodeRemainder fills plain with the block, except for the ranges of modules.
func (p *patcher) decodeRemainder(ctx context.Context, runs []patch.Run, plain []byte) ([]patch.Run, error) {
	var memory arena.Arena
	defer memory.Free()
	gzipContents, err := p.rebuildGzipFiles(ctx, &memory)
	if err != nil {
		return nil, err
	}
	image := newImageReader(p.base, p.manifest, gzipContents)
	defer image.closeFiles()
	ranges, size := p.listRemainder(p.part.block)
	runs, err = decodeTarget(p.decoder, runs, image, plain[:size], p.remainderChecksum)
	for _, piece := range slices.Backward(ranges[1:]) {
		size -= int(piece.Size)
		copy(piece.slice(plain), plain[size:])
	}
	return runs, err
}
