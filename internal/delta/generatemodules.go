package delta

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"path"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/hints"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

// groupPlainSize is the uncompressed size at which a group ends. Its rebuild then takes about a second.
const groupPlainSize = 12 << 20

// modulePair is a kernel module of the new package and its older version, of which only the headers have been read.
type modulePair struct {
	module
	base, target *archive
}

// listModuleGroups returns the block's modules that have an older version.
func (e *partEncoder) listModuleGroups() (groups [][]modulePair) {
	groupSize := groupPlainSize
	for _, file := range e.moduleFiles {
		if file.intersect(e.part.block).Size == 0 {
			continue
		}
		old := e.source.modules[path.Base(file.path)]
		base, baseErr := openModule(newSectionReader(old.compressed))
		target, targetErr := openModule(newSectionReader(file.slice(e.plain)))
		if errors.Join(baseErr, targetErr) != nil {
			continue
		}
		if groupSize >= groupPlainSize {
			groups, groupSize = append(groups, nil), 0
		}
		current := module{Range: file.Range, fileIndex: old.fileIndex}
		current.plainSize, current.basePlainSize = int(target.plainSize), int(base.plainSize)
		groups[len(groups)-1] = append(groups[len(groups)-1], modulePair{current, base, target})
		groupSize += current.plainSize
	}
	return groups
}

// encodeModules adds the block's modules to the manifest, and returns the streams of their groups.
func (e *partEncoder) encodeModules(ctx context.Context) (streams [][]byte, _ error) {
	pairs := e.listModuleGroups()
	groups := make([]moduleGroup, len(pairs))
	err := e.threads.forEach(len(pairs), func(index int) error { return groups[index].encode(ctx, pairs[index]) })
	for _, group := range groups {
		for _, current := range group.modules {
			e.part.PlainSize += int64(current.plainSize)
		}
		if len(group.modules) > 0 {
			e.manifest.modules = append(e.manifest.modules, group.modules...)
			streams = append(streams, group.patch, group.hints)
		}
	}
	return streams, err
}

// encode makes g the group of those pairs of which both versions can be decoded. The others stay in the remainder.
func (g *moduleGroup) encode(ctx context.Context, pairs []modulePair) error {
	var memory, moduleMemory arena.Arena
	defer memory.Free()
	defer moduleMemory.Free()
	maxSize := 0
	for _, pair := range pairs {
		maxSize = max(maxSize, pair.plainSize)
	}
	encoder, c := patch.NewEncoder(&memory), newCompressor(entropy.NewEncoder())
	moduleHints, checked := hints.NewPredictingCoder(&memory, c.Coder, maxSize), &checkedWriter{output: io.Discard}
	runBuffer := allocateRuns(&memory, maxSize)
	for _, pair := range pairs {
		moduleMemory.Free()
		base := arena.Allocate[byte](&moduleMemory, pair.basePlainSize)
		baseTokens := arena.Allocate[xz.Token](&moduleMemory, len(base))[:0]
		baseTokens, baseErr := pair.base.decodeBlocks(ctx, base, 0, baseTokens)
		target, err := pair.target.readTarget(ctx, &moduleMemory, Range{Size: pair.Size}, 0, len(pair.target.blocks))
		if errors.Join(baseErr, err) != nil {
			continue
		}
		copies, _ := findCopiesBetween(base, target.plain, target.tokens)
		target.runs, err = encoder.Encode(runBuffer, bytes.NewReader(base), target.plain, target.tokens, copies)
		if err != nil {
			return err
		}
		checked.remaining = pair.Size
		target.reference = hints.Reference{Plain: base, Tokens: baseTokens, Copies: copies}
		if err := c.compress(ctx, checked, moduleHints, target); err != nil {
			return err
		}
		pair.checksum, pair.startsGroup = crc32.Checksum(target.plain, checksumTable), len(g.modules) == 0
		g.modules = append(g.modules, pair.module)
	}
	c.codeChecksum(checked.checksum)
	g.patch, g.hints = encoder.Finish(), c.Finish()
	return ctx.Err()
}
