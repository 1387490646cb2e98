package delta

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"sort"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

// maxModuleSearchSize is the prefix of the new package's plain stream in which kernel modules are opened.
const maxModuleSearchSize = 256 << 20

// generator holds what the parts of a delta share. It is immutable while they are generated.
type generator struct {
	source           *source
	target           *archive
	modificationTime int
	threads          *ThreadBudget
	// moduleFiles lists the new package's kernel modules, and plain contains them.
	moduleFiles []baseFile
	plain       []byte
}

// Generate writes the delta from oldDeb to newDeb to output, with up to workerCount threads. The delta depends only on
// the two packages. It yields each form that [CheckPackage] accepts. Generate returns an error wrapping
// [ErrUnsupported] if there is none, or if a package exceeds a limit of the format.
func Generate(ctx context.Context, output io.Writer, oldDeb, newDeb *io.SectionReader, workerCount int) error {
	var memory arena.Arena
	defer memory.Free()
	g, err := newGenerator(ctx, &memory, oldDeb, newDeb)
	if err != nil {
		return classifyError(err, ErrUnsupported)
	}
	g.threads = NewThreadBudget(workerCount)
	partCount := len(g.target.plainRanges)
	parts := make([]Part, partCount)
	patches, hintSections := make([][]byte, partCount), make([][]byte, partCount)
	supplements := make([][]byte, partCount)
	err = forEachPart(ctx, partCount, workerCount, func(ctx context.Context, index int) error {
		g.threads.addBusy(1)
		defer g.threads.addBusy(-1)
		e := partEncoder{generator: g}
		defer e.memory.Free()
		if err := e.encodePart(ctx, index); err != nil {
			return fmt.Errorf("generate part %d: %w", index, classifyError(err, ErrUnsupported))
		}
		parts[index], patches[index], hintSections[index], supplements[index] = e.part, e.patch, e.hints, e.supplement
		return nil
	})
	if err != nil {
		return err
	}
	header, err := encodeHeader(parts, g.target.countControlBlocks())
	if err != nil {
		return err
	}
	for _, section := range slices.Concat([][]byte{header}, patches, hintSections, supplements) {
		if _, err := output.Write(section); err != nil {
			return fmt.Errorf("write delta: %w", err)
		}
	}
	return nil
}

func newGenerator(ctx context.Context, memory *arena.Arena, oldDeb, newDeb *io.SectionReader) (*generator, error) {
	target, err := openPackage(newDeb)
	if err != nil {
		return nil, fmt.Errorf("open new package: %w", err)
	}
	old, err := openPackage(oldDeb)
	if err != nil {
		return nil, fmt.Errorf("open old package: %w", err)
	}
	if target.members != nil {
		if err := target.loadMembers(ctx, memory); err != nil {
			return nil, fmt.Errorf("read new package: %w", err)
		}
		if target.plainSize > maxBaseSize || target.countControlBlocks() == 0 {
			return nil, fmt.Errorf("%w: a package without xz blocks needs two members with up to %d uncompressed bytes",
				ErrUnsupported, maxBaseSize)
		}
	}
	g := &generator{target: target, modificationTime: target.readModificationTime()}
	g.source, err = loadSource(ctx, memory, old, g.modificationTime)
	if err != nil {
		return nil, fmt.Errorf("read old package: %w", err)
	}
	if len(g.source.modules) > 0 {
		g.plain, err = target.decodePrefix(ctx, memory, maxModuleSearchSize)
		if err != nil {
			return nil, fmt.Errorf("read new package: %w", err)
		}
		g.moduleFiles = slices.DeleteFunc(listFiles(g.plain, target.dataOffset), func(file baseFile) bool {
			return g.source.modules[path.Base(file.path)].compressed == nil
		})
	}
	return g, nil
}

// partEncoder generates one part. It mirrors [Delta.rebuildPart].
type partEncoder struct {
	*generator
	memory   arena.Arena
	part     Part
	manifest manifest
	// These fields are the part's sections.
	patch, hints, supplement []byte
}

func (e *partEncoder) encodePart(ctx context.Context, index int) error {
	e.part = Part{version: FormatVersion, block: e.target.plainRanges[index]}
	e.part.PlainSize = e.part.block.Size
	block, err := e.readBlock(ctx, index)
	if err != nil {
		return err
	}
	groupStreams, err := e.encodeModules(ctx)
	if err != nil {
		return err
	}
	streams := make([][]byte, firstGroupStream)
	if block.runs, err = e.encodeRemainder(block, streams); err != nil {
		return err
	}
	if e.part.Target.Size > 0 {
		if err := e.encodeHints(ctx, block); err != nil {
			return err
		}
	}
	manifestCoder := entropy.NewEncoder()
	e.manifest.modificationTime = e.modificationTime
	if err := e.manifest.code(manifestCoder, &e.part); err != nil {
		return err
	}
	e.patch = appendChecksum(manifestCoder.Finish())
	e.part.manifestSize = int64(len(e.patch))
	e.patch = append(e.patch, appendChecksum(joinStreams(append(streams, groupStreams...)))...)
	e.part.Patch.Size, e.part.Hints.Size = int64(len(e.patch)), int64(len(e.hints))
	e.part.Supplement.Size = int64(len(e.supplement))
	return nil
}

// readBlock returns the block at index, and sets the part's Target if it is an xz block.
func (e *partEncoder) readBlock(ctx context.Context, index int) (plainTarget, error) {
	if e.target.members != nil {
		return tokenize(&e.memory, e.part.block.slice(e.target.content))
	}
	// A part starts where the previous block's chunks end, and the last part includes the rest of the package.
	blocks, start, end := e.target.blocks, int64(0), e.target.reader.Size()
	if index > 0 {
		start = blocks[index-1].Offset + blocks[index-1].Size
	}
	if index < len(blocks)-1 {
		end = blocks[index].Offset + blocks[index].Size
	}
	e.part.Target = Range{start, end - start}
	return e.target.readTarget(ctx, &e.memory, e.part.Target, index, index+1)
}

func (e *partEncoder) encodeHints(ctx context.Context, block plainTarget) error {
	c, target := newCompressor(entropy.NewEncoder()), e.part.Target
	checked := &checkedWriter{output: io.Discard, remaining: target.Size}
	block.blocks = slices.Clone(block.blocks)
	block.blocks[0].DictionarySize = hints.SelectWindowSize(block.tokens, block.blocks[0].DictionarySize)
	blockHints := hints.NewCoder(&e.memory, c.Coder, FormatVersion, len(block.plain))
	if err := c.compress(ctx, checked, blockHints, block); err != nil {
		return err
	}
	expected := crc32.New(checksumTable)
	if _, err := io.Copy(expected, io.NewSectionReader(e.target.reader, target.Offset, target.Size)); err != nil {
		return err
	}
	if checked.checksum != c.codeChecksum(expected.Sum32()) {
		return fmt.Errorf("%w: the block's tokens do not reproduce it", ErrUnsupported)
	}
	e.hints = appendChecksum(c.Finish())
	return nil
}

// readTarget decodes the blocks from firstIndex up to endIndex, which are those within extent.
func (a *archive) readTarget(ctx context.Context, memory *arena.Arena, extent Range, firstIndex, endIndex int) (
	target plainTarget, err error,
) {
	size := int(a.plainRanges[endIndex-1].End() - a.plainRanges[firstIndex].Offset)
	target.plain = arena.Allocate[byte](memory, size)
	target.tokens, err = a.decodeBlocks(ctx, target.plain, firstIndex, arena.Allocate[xz.Token](memory, size)[:0])
	if err != nil {
		return target, err
	}
	target.layout, err = a.readLayout(extent, a.blocks[firstIndex:endIndex])
	return target, err
}

// encodeRemainder sets the streams of the remainder and of its gzip files, and returns the runs of block. A block with
// modules has none, because the patch has other tokens.
func (e *partEncoder) encodeRemainder(block plainTarget, streams [][]byte) (runs []patch.Run, err error) {
	var memory arena.Arena
	defer memory.Free()
	isControl := e.part.block.Offset < e.target.dataOffset
	var candidates []gzipCandidate
	if !isControl {
		candidates = e.source.listGzipCandidates(block.plain, e.part.block.Offset-e.target.dataOffset)
	}
	if len(e.manifest.modules) == 0 {
		runs = allocateRuns(&e.memory, len(block.plain))
	} else {
		ranges, size := e.manifest.listRemainder(e.part.block)
		block = extractRanges(&memory, block, ranges, size)
		for index := range candidates {
			_, size := e.manifest.listRemainder(Range{e.part.block.Offset, candidates[index].position})
			candidates[index].position = int64(size)
		}
	}
	e.manifest.remainderChecksum = crc32.Checksum(block.plain, checksumTable)
	gzipImage, gzipAlignments := buildGzipImage(&memory, candidates, len(e.source.image), e.modificationTime)
	copies := e.source.findCopies(block, isControl, gzipImage, gzipAlignments)
	image, candidates := e.source.selectFiles(&e.manifest, copies, gzipImage, candidates)
	maxSupplementSize := cmp.Or(e.part.Target.Size, e.part.block.Size/typicalCompressionRatio) * 3 / 4
	if streams[gzipStream], e.supplement, err = e.manifest.encodeGzipFiles(candidates, maxSupplementSize); err != nil {
		return nil, err
	}
	encoder := patch.NewEncoder(&memory)
	runs, err = encoder.Encode(runs, image, block.plain, block.tokens, copies)
	streams[remainderStream] = encoder.Finish()
	return runs, err
}

// extractRanges concatenates the given ranges of block, which have size bytes in total. A match becomes literals
// unless both its bytes and its source lie within one range each.
func extractRanges(memory *arena.Arena, block plainTarget, ranges []Range, size int) plainTarget {
	result := plainTarget{
		plain:  arena.Allocate[byte](memory, size)[:0],
		tokens: arena.Allocate[xz.Token](memory, size)[:0],
	}
	// removedSizes holds the number of bytes that are removed before each range.
	var removedSizes []int64
	for _, piece := range ranges {
		removedSizes = append(removedSizes, piece.Offset-int64(len(result.plain)))
		result.plain = append(result.plain, piece.slice(block.plain)...)
	}
	var current Range
	firstIndex := 0
	for _, token := range block.tokens {
		current = Range{current.End(), int64(token.Length)}
		for ranges[firstIndex].End() < current.Offset {
			firstIndex++
		}
		for index := firstIndex; index < len(ranges) && ranges[index].Offset < current.End(); index++ {
			keptSize := current.intersect(ranges[index]).Size
			if keptSize == current.Size {
				origin := Range{current.Offset - int64(token.Distance), current.Size}
				originIndex := sort.Search(index, func(index int) bool { return ranges[index].End() > origin.Offset })
				if origin.intersect(ranges[originIndex]).Size == origin.Size {
					token.Distance -= uint32(removedSizes[index] - removedSizes[originIndex])
					result.tokens = append(result.tokens, token)
					break
				}
			}
			for range keptSize {
				result.tokens = append(result.tokens, xz.Token{Length: 1, Cost: 4 * xz.CostPerBit})
			}
		}
	}
	return result
}
