package delta

import (
	"context"
	"io"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

const (
	maxFramingSize = 1 << 20
	maxChunkCount  = 1 << 16
	// maxRunCount bounds the memory for what a patch tells the hints. The hints code the later tokens again.
	maxRunCount = 4 << 20
	// minBlockSpacing bounds the number of blocks in a module, because each costs time that its size does not show.
	minBlockSpacing = 4096
)

func allocateRuns(memory *arena.Arena, targetSize int) []patch.Run {
	return arena.Allocate[patch.Run](memory, min(targetSize, maxRunCount))[:0]
}

// layout describes a range of a file as xz blocks and the framing around them: headers, checks and indexes.
type layout struct {
	blocks []xz.Block
	// framing holds the bytes before each block, and those after the last one.
	framing [][]byte
}

// readLayout returns the layout of extent, a range of the archive that contains exactly blocks.
func (a *archive) readLayout(extent Range, blocks []xz.Block) (layout, error) {
	result := layout{blocks: blocks}
	offset := extent.Offset
	for _, block := range append(blocks[:len(blocks):len(blocks)], xz.Block{Offset: extent.End()}) {
		framing := make([]byte, min(block.Offset-offset, maxFramingSize+1)) // The coder refuses the excess.
		if err := readFull(a.reader, framing, offset, xz.ErrInvalid); err != nil {
			return layout{}, err
		}
		result.framing = append(result.framing, framing)
		offset = block.Offset + block.Size
	}
	return result, nil
}

// compressor codes the hints section of a part, and produces the compressed bytes in both directions.
type compressor struct {
	fieldCoder
	// lastFraming holds the most recent framing before a block, and after the last block.
	lastFraming [2][]byte
}

func newCompressor(coder *entropy.Coder) *compressor {
	return &compressor{fieldCoder: fieldCoder{Coder: coder}}
}

// plainTarget is a target of the patch. Only the encoder has its tokens and layout.
type plainTarget struct {
	plain  []byte
	runs   []patch.Run
	tokens []xz.Token
	layout
	// reference is set for a kernel module, from format version 2 on.
	reference hints.Reference
}

// compress codes the layout and the hints of target, and writes its compressed form to output.
func (c *compressor) compress(ctx context.Context, output io.Writer, coder *hints.Coder, target plainTarget) error {
	plain := target.plain
	blocks := resize(target.blocks, c.codeNumber(numberCount, len(target.blocks), 1+len(plain)/minBlockSpacing))
	framing := resize(target.framing, len(blocks)+1)
	coder.StartTarget(target.runs, target.tokens, target.reference)
	for index, block := range blocks {
		if _, err := output.Write(c.codeFraming(framing[index], &c.lastFraming[0])); err != nil {
			return err
		}
		block = c.codeBlockHeader(block, len(plain))
		if c.err != nil {
			return c.err
		}
		if err := coder.CodeBlock(ctx, output, block, plain[:block.PlainSize]); err != nil {
			return err
		}
		plain = plain[block.PlainSize:]
	}
	if _, err := output.Write(c.codeFraming(framing[len(blocks)], &c.lastFraming[1])); err != nil {
		return err
	}
	return c.err
}

func (c *compressor) codeFraming(framing []byte, last *[]byte) []byte {
	framing = resize(framing, c.codeNumber(numberFramingSize, len(framing), maxFramingSize))
	c.codeBytes(framing, 0, *last)
	*last = framing
	return framing
}

func (c *compressor) codeBlockHeader(block xz.Block, maxPlainSize int) xz.Block {
	const dictionaryUnit = 2048
	unitCount := c.codeNumber(numberDictionarySize, block.DictionarySize/dictionaryUnit, 1<<30/dictionaryUnit)
	block.DictionarySize = unitCount * dictionaryUnit
	block.Chunks = resize(block.Chunks, c.codeNumber(numberCount, len(block.Chunks), maxChunkCount))
	block.PlainSize = 0
	for index := 0; index < len(block.Chunks) && c.err == nil; index++ {
		chunk := &block.Chunks[index]
		c.selectKind(numberChunkHeader + min(index, 1)<<8)
		chunk.Control = byte(c.CodeTree(0, int(chunk.Control), 8))
		c.selectKind(numberChunkHeader + int(chunk.Control)<<9)
		chunk.Properties = byte(c.CodeTree(0, int(chunk.Properties), 8))
		remaining := maxPlainSize - block.PlainSize
		if index == len(block.Chunks)-1 && c.CodeFlag(0, chunk.PlainSize == remaining) {
			chunk.PlainSize = remaining
		} else {
			chunk.PlainSize = c.codeNumber(numberChunkSize, chunk.PlainSize, remaining)
		}
		c.require(chunk.Validate() == nil, "chunk header %+v", *chunk)
		block.PlainSize += chunk.PlainSize
	}
	return block
}
