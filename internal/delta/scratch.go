package delta

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync"

	"pkgswarm/internal/delta/arena"
)

// scratchBase keeps a package's plain stream in an unlinked sparse file, and produces each block on first use.
type scratchBase struct {
	file       *os.File
	blocks     []Range
	checkBlock func(blockIndex int) error
	writeBlock func(ctx context.Context, blockIndex int) error
	states     []blockState
}

// blockState is locked while the block is written.
type blockState struct {
	mu     sync.Mutex
	isDone bool
	err    error
}

func newScratchBase(blocks []Range, directory string) (*scratchBase, error) {
	file, err := os.CreateTemp(directory, "delta-base-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		file.Close()
		return nil, err
	}
	return &scratchBase{file: file, blocks: blocks, states: make([]blockState, len(blocks))}, nil
}

// NewPackageBase returns the files of oldDeb. It decompresses the blocks that a rebuild needs into an unlinked file in
// scratchDirectory.
func NewPackageBase(oldDeb *io.SectionReader, scratchDirectory string) (Base, error) {
	old, err := openPackage(oldDeb)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBaseMismatch, err)
	}
	if old.members != nil {
		old.plainRanges = []Range{{Size: maxBaseSize}}
	}
	b, err := newScratchBase(old.plainRanges, scratchDirectory)
	if err != nil {
		return nil, err
	}
	b.checkBlock = func(int) error { return nil }
	b.writeBlock = func(ctx context.Context, blockIndex int) error {
		if old.members != nil {
			_, _, err := old.decompressMembers(ctx, io.NewOffsetWriter(b.file, 0), maxBaseSize)
			return classifyError(err, ErrBaseMismatch)
		}
		var memory arena.Arena
		defer memory.Free()
		plain := arena.Allocate[byte](&memory, old.blocks[blockIndex].PlainSize)
		if _, err := old.decodeBlocks(ctx, plain, blockIndex, nil); err != nil {
			return classifyError(err, ErrBaseMismatch)
		}
		_, err := b.file.WriteAt(plain, b.blocks[blockIndex].Offset)
		return err
	}
	return b, nil
}

// NewPatchedBase returns the files of the package that d yields from previous, as the base for the next delta of a
// chain. It applies the patches that a rebuild needs into an unlinked file in scratchDirectory. It reads the inputs of
// [FormPlain]. The caller closes previous after the result.
func NewPatchedBase(d *Delta, previous Base, scratchDirectory string) (Base, error) {
	var blocks []Range
	for _, part := range d.Parts {
		blocks = append(blocks, part.block)
	}
	b, err := newScratchBase(blocks, scratchDirectory)
	if err != nil {
		return nil, err
	}
	// Without memoization, the number of checks would grow exponentially with the length of a chain.
	checks := make([]func() error, len(blocks))
	for index := range checks {
		checks[index] = sync.OnceValue(func() error { return d.CheckPart(index, previous) })
	}
	b.checkBlock = func(blockIndex int) error { return checks[blockIndex]() }
	b.writeBlock = func(ctx context.Context, blockIndex int) error {
		var memory arena.Arena
		defer memory.Free()
		block, _, err := d.decodeBlock(ctx, &memory, blockIndex, FormPlain, previous)
		if err == nil {
			_, err = b.file.WriteAt(block.plain, blocks[blockIndex].Offset)
		}
		return classifyError(err, ErrCorrupt)
	}
	return b, nil
}

func (b *scratchBase) Close() error { return b.file.Close() }

// listBlocks returns the indexes of the blocks that contain files.
func (b *scratchBase) listBlocks(files []baseFile) ([]int, error) {
	isNeeded := make([]bool, len(b.blocks))
	var indexes []int
	for _, file := range files {
		if file.End() > b.blocks[len(b.blocks)-1].End() {
			return nil, fmt.Errorf("%w: %s at %+v is outside the package", ErrBaseMismatch, file.path, file.Range)
		}
		index := sort.Search(len(b.blocks), func(index int) bool { return b.blocks[index].End() > file.Offset })
		for ; index < len(b.blocks) && b.blocks[index].Offset < file.End(); index++ {
			if !isNeeded[index] {
				isNeeded[index] = true
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes, nil
}

func (b *scratchBase) checkFiles(files []baseFile) error {
	indexes, err := b.listBlocks(files)
	for _, index := range indexes {
		if err := b.checkBlock(index); err != nil {
			return err
		}
	}
	return err
}

func (b *scratchBase) prepareFiles(ctx context.Context, files []baseFile) error {
	indexes, err := b.listBlocks(files)
	if err != nil {
		return err
	}
	// The first pass skips the blocks that other goroutines are writing, so that concurrent parts share the work.
	for _, waits := range []bool{false, true} {
		for _, index := range indexes {
			if err := b.prepareBlock(ctx, index, waits); err != nil {
				return fmt.Errorf("block %d of the base: %w", index, err)
			}
		}
	}
	return nil
}

func (b *scratchBase) prepareBlock(ctx context.Context, index int, waits bool) error {
	state := &b.states[index]
	if waits {
		state.mu.Lock()
	} else if !state.mu.TryLock() {
		return nil
	}
	defer state.mu.Unlock()
	if !state.isDone {
		state.err = b.writeBlock(ctx, index)
		state.isDone = state.err == nil || ctx.Err() == nil
	}
	return state.err
}

func (b *scratchBase) openFile(file baseFile) (openedFile, error) {
	return openedFile{SectionReader: io.NewSectionReader(b.file, file.Offset, file.Size)}, nil
}
