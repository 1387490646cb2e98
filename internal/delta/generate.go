package delta

import (
	"context"
	"errors"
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
	// moduleFiles lists the new package's kernel modules, and plain contains them.
	moduleFiles []baseFile
	plain       []byte
}

// Generate writes the delta from oldDeb to newDeb to output, and generates up to workerCount parts at once. The delta
// depends only on the two packages. Generate returns an error wrapping [ErrUnsupported] for packages that are not
// compressed with xz or exceed a limit of the format.
func Generate(ctx context.Context, output io.Writer, oldDeb, newDeb *io.SectionReader, workerCount int) error {
	var memory arena.Arena
	defer memory.Free()
	g, err := newGenerator(ctx, &memory, oldDeb, newDeb)
	if err != nil {
		return classifyError(err, ErrUnsupported)
	}
	partCount := len(g.target.blocks)
	parts, patches, hintSections := make([]Part, partCount), make([][]byte, partCount), make([][]byte, partCount)
	err = forEachPart(ctx, partCount, workerCount, func(ctx context.Context, index int) (err error) {
		encoder := partEncoder{generator: g}
		defer encoder.memory.Free()
		patches[index], hintSections[index], err = encoder.encodePart(ctx, index)
		if err != nil {
			return fmt.Errorf("generate part %d: %w", index, classifyError(err, ErrUnsupported))
		}
		parts[index] = encoder.part
		return nil
	})
	if err != nil {
		return err
	}
	header, err := encodeHeader(parts)
	if err != nil {
		return err
	}
	for _, section := range slices.Concat([][]byte{header}, patches, hintSections) {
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
	memory     arena.Arena
	part       Part
	manifest   manifest
	patch      *patch.Coder
	compressor compressor
}

func (e *partEncoder) encodePart(ctx context.Context, index int) (patchSection, hintsSection []byte, err error) {
	blocks := e.target.blocks
	// A part starts where the previous block's chunks end, and the last part includes the rest of the package.
	start, end := int64(0), e.target.reader.Size()
	if index > 0 {
		start = blocks[index-1].Offset + blocks[index-1].Size
	}
	if index < len(blocks)-1 {
		end = blocks[index].Offset + blocks[index].Size
	}
	e.part = Part{Target: Range{start, end - start}, block: e.target.plainRanges[index]}
	e.part.PlainSize = e.part.block.Size
	block, err := e.target.readTarget(ctx, &e.memory, e.part.Target, index, index+1)
	if err != nil {
		return nil, nil, err
	}
	if err := e.listModules(ctx); err != nil {
		return nil, nil, err
	}
	e.patch = patch.NewEncoder(&e.memory, int(e.part.PlainSize))
	e.compressor.Coder = entropy.NewEncoder()
	block.runs, err = e.encodeRemainder(block)
	if err != nil {
		return nil, nil, err
	}
	if err := e.encodeModules(ctx); err != nil {
		return nil, nil, err
	}
	checked := &checkedWriter{output: io.Discard, remaining: e.part.Target.Size}
	blockHints := hints.NewCoder(&e.memory, e.compressor.Coder, len(block.plain))
	if err := e.compressor.compress(ctx, checked, blockHints, block); err != nil {
		return nil, nil, err
	}
	expected := crc32.New(checksumTable)
	if _, err := io.Copy(expected, io.NewSectionReader(e.target.reader, start, end-start)); err != nil {
		return nil, nil, err
	}
	if checked.checksum != e.compressor.codeChecksum(expected.Sum32()) {
		return nil, nil, fmt.Errorf("%w: the block's tokens do not reproduce it", ErrUnsupported)
	}

	manifestCoder := entropy.NewEncoder()
	e.manifest.modificationTime = e.modificationTime
	if err := e.manifest.code(manifestCoder, &e.part); err != nil {
		return nil, nil, err
	}
	patchSection = appendChecksum(manifestCoder.Finish())
	e.part.manifestSize = int64(len(patchSection))
	patchSection = append(patchSection, appendChecksum(e.patch.Finish())...)
	hintsSection = appendChecksum(e.compressor.Finish())
	e.part.Patch.Size, e.part.Hints.Size = int64(len(patchSection)), int64(len(hintsSection))
	return patchSection, hintsSection, nil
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

func decodeModule(ctx context.Context, memory *arena.Arena, compressed []byte) (plainTarget, error) {
	a, err := openModule(newSectionReader(compressed))
	if err != nil {
		return plainTarget{}, err
	}
	return a.readTarget(ctx, memory, Range{Size: int64(len(compressed))}, 0, len(a.blocks))
}

// listModules adds to the manifest the block's modules of which both versions can be decoded. The others stay in the
// remainder.
func (e *partEncoder) listModules(ctx context.Context) error {
	for _, file := range e.moduleFiles {
		if file.intersect(e.part.block).Size == 0 {
			continue
		}
		var memory arena.Arena
		old := e.source.modules[path.Base(file.path)]
		base, baseErr := decodeModule(ctx, &memory, old.compressed)
		target, targetErr := decodeModule(ctx, &memory, file.slice(e.plain))
		if errors.Join(baseErr, targetErr) == nil {
			e.manifest.modules = append(e.manifest.modules, module{
				Range:         file.Range,
				plainSize:     len(target.plain),
				checksum:      crc32.Checksum(target.plain, checksumTable),
				fileIndex:     old.fileIndex,
				basePlainSize: len(base.plain),
			})
			e.part.PlainSize += int64(len(target.plain))
		}
		memory.Free()
	}
	return ctx.Err()
}

// encodeRemainder returns the runs of block. A block with modules has none, because the patch has other tokens.
func (e *partEncoder) encodeRemainder(block plainTarget) ([]patch.Run, error) {
	if len(e.manifest.modules) == 0 {
		block.runs = allocateRuns(&e.memory, len(block.plain))
	} else {
		ranges, size := e.manifest.listRemainder(e.part.block)
		block = extractRanges(&e.memory, block, ranges, size)
	}
	e.manifest.remainderChecksum = crc32.Checksum(block.plain, checksumTable)
	copies := e.source.findCopies(block, e.part.block.Offset < e.target.dataOffset)
	image := e.source.selectFiles(&e.manifest, copies)
	return e.patch.Encode(block.runs, image, block.plain, block.tokens, copies)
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

func (e *partEncoder) encodeModules(ctx context.Context) error {
	if len(e.manifest.modules) == 0 {
		return nil
	}
	var memory, moduleMemory arena.Arena
	defer memory.Free()
	defer moduleMemory.Free()
	maxSize, _ := e.manifest.findMaxModuleSizes()
	moduleHints := hints.NewCoder(&memory, e.compressor.Coder, maxSize)
	runBuffer := allocateRuns(&memory, maxSize)
	for _, current := range e.manifest.modules {
		old := e.source.modules[path.Base(e.manifest.files[current.fileIndex].path)]
		base, baseErr := decodeModule(ctx, &moduleMemory, old.compressed)
		target, err := decodeModule(ctx, &moduleMemory, current.slice(e.plain))
		if err := errors.Join(baseErr, err); err != nil {
			return err
		}
		alignments := patch.NewIndex(&moduleMemory, base.plain).FindAlignments(target.plain)
		copies, _ := patch.SelectCopies(base.plain, target.plain, target.tokens, alignments)
		target.runs, err = e.patch.Encode(runBuffer, newSectionReader(base.plain), target.plain, target.tokens, copies)
		if err != nil {
			return err
		}
		if err := e.compressor.compress(ctx, io.Discard, moduleHints, target); err != nil {
			return err
		}
		moduleMemory.Free()
	}
	return nil
}
