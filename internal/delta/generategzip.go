package delta

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/deflate"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

const (
	// openedByteCost estimates a byte of an opened gzip file in a gap, in the unit of [xz.Token.Cost].
	openedByteCost = 13 * xz.CostPerBit / 2
	// minGzipGain is about the size of a gzip file's entry in the manifest, and of its copy.
	minGzipGain = 48
)

// versionNumbers matches the parts of a path that differ between the versions of a kernel or a library.
var versionNumbers = regexp.MustCompile(`[0-9]+`)

// gzipCandidate is a gzip file within a block for which the old package has a useful base.
type gzipCandidate struct {
	gzipFile
	// position locates content in the block.
	position int64
	content  []byte
	// These fields are the arguments for the patch of a changed file.
	openedBase, opened []byte
	copies             []patch.Copy
}

func (c gzipCandidate) isOptional() bool { return IsOptionalBaseFile(c.base.path) }

// findGzipBase returns the index of the file with filePath, or else of one whose path differs only in numbers.
func (s *source) findGzipBase(filePath string) (index int, isFound bool) {
	if index, isFound = s.gzipIndexes[filePath]; !isFound {
		index, isFound = s.gzipIndexes[versionNumbers.ReplaceAllString(filePath, "\x00")]
	}
	return index, isFound
}

// listGzipCandidates returns the candidates of a block of the data member, the optional ones last. The block starts at
// blockOffset in the member.
func (s *source) listGzipCandidates(block []byte, blockOffset int64) (candidates []gzipCandidate) {
	if len(s.gzipIndexes) == 0 {
		return nil
	}
	var size, baseSize, openedSize int64
	for _, file := range listFiles(block, findTarHeader(block, blockOffset)) {
		if !strings.HasSuffix(file.path, gzipSuffix) || file.Size <= minGzipGain || file.Size > maxGzipSize {
			continue
		}
		index, isFound := s.findGzipBase(file.path)
		if !isFound {
			continue
		}
		base := s.files[index]
		baseContent := s.image[s.offsets[index]+tarRecordSize:][:base.Size]
		candidate := gzipCandidate{gzipFile: gzipFile{base: base, size: file.Size}, position: file.Offset}
		candidate.content = file.slice(block)
		// An ordinary copy serves an unchanged file that every machine has.
		isUseful := candidate.isOptional()
		if !bytes.Equal(candidate.content, baseContent) {
			isUseful = candidate.openFiles(baseContent)
		}
		if !isUseful {
			continue
		}
		size, baseSize, openedSize = size+file.Size, baseSize+base.Size, openedSize+int64(candidate.openedSize)
		if max(size, baseSize, openedSize) > maxTotalGzipSize || len(candidates) == maxFileCount {
			break
		}
		candidates = append(candidates, candidate)
	}
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(candidates, func(a, b gzipCandidate) int {
		return cmp.Compare(rank[a.isOptional()], rank[b.isOptional()])
	})
	return candidates
}

// findTarHeader returns the position of the first record of block that looks like a header, or the block's size.
func findTarHeader(block []byte, blockOffset int64) int64 {
	const magicOffset = 257
	position := padToRecord(blockOffset) - blockOffset
	for ; position+tarRecordSize <= int64(len(block)); position += tarRecordSize {
		if bytes.HasPrefix(block[position+magicOffset:], []byte("ustar")) {
			return position
		}
	}
	return int64(len(block))
}

func newOpenedTokens(memory *arena.Arena, opened []byte) []xz.Token {
	tokens := arena.Allocate[xz.Token](memory, len(opened))
	for index := range tokens {
		tokens[index] = xz.Token{Length: 1, Cost: openedByteCost}
	}
	return tokens
}

// openFiles prepares the patch of a changed file, and reports whether that is smaller than the file.
func (c *gzipCandidate) openFiles(baseContent []byte) bool {
	var err error
	if c.openedBase, err = deflate.Open(nil, baseContent, maxGzipSize); err != nil {
		return false
	}
	if c.opened, err = deflate.Open(nil, c.content, maxGzipSize); err != nil {
		return false
	}
	if closed, _ := deflate.Close(nil, c.opened, len(c.content)); !bytes.Equal(closed, c.content) {
		return false
	}
	var memory arena.Arena
	defer memory.Free()
	var savedSize int
	c.copies, savedSize = findCopiesBetween(c.openedBase, c.opened, newOpenedTokens(&memory, c.opened))
	c.openedSize = len(c.opened)
	return len(c.opened)*openedByteCost/(8*xz.CostPerBit)-savedSize+minGzipGain < len(c.content)
}

// buildGzipImage returns the end of the base image, which has candidates and starts at offset, and their alignments.
func buildGzipImage(memory *arena.Arena, candidates []gzipCandidate, offset, modificationTime int) (
	patch.Region, []patch.Copy,
) {
	var files []baseFile
	for _, candidate := range candidates {
		files = append(files, candidate.describeInImage())
	}
	offsets := listImageOffsets(files)
	image := arena.Allocate[byte](memory, int(offsets[len(files)]))
	var alignments []patch.Copy
	for index, candidate := range candidates {
		header := files[index].formatTarHeader(modificationTime)
		copy(image[offsets[index]:], header[:])
		copy(image[offsets[index]+tarRecordSize:], candidate.content)
		alignments = append(alignments, patch.Copy{
			Position: int32(candidate.position - tarRecordSize), Source: int32(offset) + int32(offsets[index]),
			Length: int32(tarRecordSize + candidate.size),
		})
	}
	slices.SortFunc(alignments, compareAlignments)
	alignments = slices.CompactFunc(alignments, func(a, b patch.Copy) bool {
		return a.Source-a.Position == b.Source-b.Position
	})
	return patch.Region{Offset: offset, Data: image}, alignments
}

func compareAlignments(a, b patch.Copy) int { return cmp.Compare(a.Position, b.Position) }

// encodeGzipFiles adds candidates to the manifest, and returns their patch and the supplement. A supplement is useless
// if the part needs optional files anyway, and saves little if it exceeds maxSupplementSize.
func (m *manifest) encodeGzipFiles(candidates []gzipCandidate, maxSupplementSize int64) (
	encodedPatch, supplement []byte, _ error,
) {
	var memory, fileMemory arena.Arena
	defer memory.Free()
	defer fileMemory.Free()
	var optionalSize int64
	for _, candidate := range candidates {
		if candidate.isOptional() {
			optionalSize += candidate.size
		}
	}
	hasSupplement := optionalSize <= maxSupplementSize &&
		!slices.ContainsFunc(m.files, func(file baseFile) bool { return IsOptionalBaseFile(file.path) })
	var encoder *patch.Coder
	for _, candidate := range candidates {
		list := &m.requiredGzip
		if hasSupplement && candidate.isOptional() {
			list, supplement = &m.optionalGzip, append(supplement, candidate.content...)
		}
		list.files = append(list.files, candidate.gzipFile)
		list.checksum = crc32.Update(list.checksum, checksumTable, candidate.content)
		if candidate.openedSize == 0 {
			continue
		}
		if encoder == nil {
			encoder = patch.NewEncoder(&memory)
		}
		base, tokens := bytes.NewReader(candidate.openedBase), newOpenedTokens(&fileMemory, candidate.opened)
		if _, err := encoder.Encode(nil, base, candidate.opened, tokens, candidate.copies); err != nil {
			return nil, nil, err
		}
		fileMemory.Free()
	}
	if encoder != nil {
		encodedPatch = encoder.Finish()
	}
	return encodedPatch, supplement, nil
}
