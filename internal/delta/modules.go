package delta

import (
	"bytes"
	"context"
	"fmt"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

// moduleGroup is a sequence of kernel modules that share a patch and hints, and need no other group. In format version
// 1, a part has one group, which continues the streams of the part.
type moduleGroup struct {
	modules      []module
	patch, hints []byte
}

func (m *manifest) listGroups() (groups []moduleGroup) {
	for _, current := range m.modules {
		if current.startsGroup {
			groups = append(groups, moduleGroup{})
		}
		last := &groups[len(groups)-1]
		last.modules = append(last.modules, current)
	}
	return groups
}

// findMaxSizes returns the largest uncompressed sizes among the modules and among their bases.
func (g *moduleGroup) findMaxSizes() (plainSize, basePlainSize int) {
	for _, current := range g.modules {
		plainSize, basePlainSize = max(plainSize, current.plainSize), max(basePlainSize, current.basePlainSize)
	}
	return plainSize, basePlainSize
}

// rebuildModules writes the compressed modules into block. partHints is needed only in format version 1.
func (p *patcher) rebuildModules(ctx context.Context, block []byte, partHints *compressor) error {
	return p.delta.Threads.forEach(len(p.groups), func(groupIndex int) error {
		var memory arena.Arena
		defer memory.Free()
		group, c := p.groups[groupIndex], partHints
		maxSize, _ := group.findMaxSizes()
		var moduleHints *hints.Coder
		if p.part.version == 1 {
			moduleHints = hints.NewCoder(&memory, c.Coder, p.part.version, maxSize)
		} else {
			c = newCompressor(entropy.NewDecoder(group.hints))
			moduleHints = hints.NewPredictingCoder(&memory, c.Coder, maxSize)
		}
		checked := &checkedWriter{}
		err := p.decodeGroup(ctx, group, func(current module, target plainTarget) error {
			checked.output = &windowWriter{window: block, offset: current.Offset - p.part.block.Offset}
			checked.remaining = current.Size
			return c.compress(ctx, checked, moduleHints, target)
		})
		if err == nil && p.part.version > 1 && checked.checksum != c.codeChecksum(0) {
			return fmt.Errorf("%w: wrong checksum of the modules of group %d", ErrCorrupt, groupIndex)
		}
		return err
	})
}

// decodeGroup calls visit with each uncompressed module, which is valid during the call.
func (p *patcher) decodeGroup(ctx context.Context, group moduleGroup, visit func(module, plainTarget) error) error {
	var memory arena.Arena
	defer memory.Free()
	maxSize, maxBaseSize := group.findMaxSizes()
	// Format version 1 needs neither the tokens of the base nor the copies.
	decoder, listCopies := p.decoder, func() []patch.Copy { return nil }
	var tokenBuffer []xz.Token
	if p.part.version > 1 {
		groupDecoder, err := patch.NewDecoder(&memory, group.patch)
		if err != nil {
			return err
		}
		decoder, listCopies = groupDecoder, groupDecoder.Copies
		tokenBuffer = arena.Allocate[xz.Token](&memory, maxBaseSize)[:0]
	}
	plainBuffer, baseBuffer := arena.Allocate[byte](&memory, maxSize), arena.Allocate[byte](&memory, maxBaseSize)
	runBuffer := allocateRuns(&memory, maxSize)
	for _, current := range group.modules {
		if err := ctx.Err(); err != nil {
			return err
		}
		file := p.files[current.fileIndex]
		plain, base := plainBuffer[:current.plainSize], baseBuffer[:current.basePlainSize]
		baseTokens, err := readModule(ctx, base, tokenBuffer, p.base, file)
		if err != nil {
			return fmt.Errorf("read %s: %w", file.path, err)
		}
		runs, err := decodeTarget(decoder, runBuffer, bytes.NewReader(base), plain, current.checksum)
		if err != nil {
			return fmt.Errorf("patch %s: %w", file.path, err)
		}
		reference := hints.Reference{Plain: base, Tokens: baseTokens, Copies: listCopies()}
		if err := visit(current, plainTarget{plain: plain, runs: runs, reference: reference}); err != nil {
			return err
		}
	}
	return nil
}

// readModule fills plain with the uncompressed content of a kernel module of base. Unless tokens is nil, it appends
// the module's tokens.
func readModule(ctx context.Context, plain []byte, tokens []xz.Token, base Base, file baseFile) ([]xz.Token, error) {
	opened, err := base.openFile(file)
	if err != nil {
		return nil, err
	}
	defer opened.close()
	compressed, err := openModule(opened.SectionReader)
	if err != nil {
		return nil, classifyError(err, ErrBaseMismatch)
	}
	if compressed.plainSize != int64(len(plain)) {
		return nil, fmt.Errorf("%w: expected %d uncompressed bytes, actual %d",
			ErrBaseMismatch, len(plain), compressed.plainSize)
	}
	tokens, err = compressed.decodeBlocks(ctx, plain, 0, tokens)
	return tokens, classifyError(err, ErrBaseMismatch)
}

// windowWriter writes to window from offset on, and drops the bytes outside it.
type windowWriter struct {
	window []byte
	offset int64
}

func (w *windowWriter) Write(data []byte) (int, error) {
	written, window := Range{w.offset, int64(len(data))}, Range{Size: int64(len(w.window))}
	if visible := written.intersect(window); visible.Size > 0 {
		copy(visible.slice(w.window), window.intersect(written).slice(data))
	}
	w.offset = written.End()
	return len(data), nil
}
