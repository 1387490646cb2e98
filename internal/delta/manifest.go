package delta

import (
	"fmt"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

// The limits of one manifest.
const (
	maxFileCount     = 1 << 16
	maxPathLength    = 4096
	maxTotalPathSize = 8 << 20
	maxBaseSize      = 768 << 20
	// maxModuleSize bounds both sizes of one kernel module.
	maxModuleSize = 40 << 20
)

var (
	numberField = entropy.Field{ID: 30, LearningRate: 120}
	byteField   = entropy.Field{ID: 31, LearningRate: 500}
)

// baseFile is a file of the old package.
type baseFile struct {
	// path is where dpkg installs the file, relative to the root directory.
	path string
	// Range locates the file in the old package's plain stream.
	Range
	isExecutable bool
}

// module is a compressed kernel module of the new package, which the patch describes uncompressed.
type module struct {
	// Range locates the compressed module in the new package's plain stream. It may extend beyond the part's block.
	Range
	plainSize int
	checksum  uint32
	// fileIndex identifies the older module among the manifest's files.
	fileIndex     int
	basePlainSize int
}

// manifest lists the inputs and outputs of a part's patch. The patch's first target is the remainder, which is the
// block without the bytes of modules. Each module follows as a target of its own.
type manifest struct {
	modificationTime  int
	remainderChecksum uint32
	files             []baseFile
	modules           []module
}

// The kinds of numbers in manifests and layouts. Each kind has its own statistics.
const (
	numberCount = iota
	numberTime
	numberPrefixLength
	numberSuffixLength
	numberGap
	numberSize
	numberSizeChange
	numberFileIndex
	numberFramingSize
	numberDictionarySize
	numberChunkHeader
	numberChunkSize
)

// fieldCoder codes the fields of manifests and layouts in either direction. After the first value outside its
// limits, err is set and every number is zero.
type fieldCoder struct {
	*entropy.Coder
	err error
}

func (c *fieldCoder) require(isValid bool, format string, arguments ...any) {
	if !isValid && c.err == nil {
		c.err = fmt.Errorf("%w: "+format, append([]any{errInvalidField}, arguments...)...)
	}
}

func (c *fieldCoder) selectKind(kind int) {
	c.SelectContexts(numberField, kind, kind, kind, kind, kind, kind)
}

// codeNumber codes a value from 0 to limit.
func (c *fieldCoder) codeNumber(kind, value, limit int) int {
	c.selectKind(kind)
	value = c.CodeNumber(value)
	c.require(value <= limit, "number of kind %d is %d, limit %d", kind, value, limit)
	if c.err != nil {
		return 0
	}
	return value
}

// codeChange codes a value from 0 to limit as its difference from reference.
func (c *fieldCoder) codeChange(kind, value, reference, limit int) int {
	c.selectKind(kind)
	value = reference + int(c.CodeSigned(int32(value-reference)))
	c.require(value >= 0 && value <= limit, "number of kind %d is %d, limit %d", kind, value, limit)
	if c.err != nil {
		return 0
	}
	return value
}

func (c *fieldCoder) codeChecksum(checksum uint32) uint32 {
	return uint32(c.CodeUniform(int(checksum>>16), 16))<<16 | uint32(c.CodeUniform(int(checksum&0xffff), 16))
}

// codeBytes codes data[start:] in place. similar is an earlier value with similar bytes at the same offsets.
func (c *fieldCoder) codeBytes(data []byte, start int, similar []byte) {
	previous := 0
	for offset := range data {
		if offset >= start {
			expected, prefix := 0, 1
			if offset < len(similar) {
				expected = int(similar[offset])
			}
			for shift := 4; shift >= 0; shift -= 4 {
				c.SelectContexts(byteField, prefix, previous&0xff<<5|prefix, previous&0xffff<<5|prefix,
					previous<<5|prefix, expected<<5|prefix, (len(data)<<8|offset)<<5|prefix)
				prefix = prefix<<4 | c.CodeTree(0, int(data[offset])>>shift, 4)
			}
			data[offset] = byte(prefix)
		}
		previous = previous&0xffff<<8 | int(data[offset])
	}
}

// codeRange codes the range of a file in a tar archive, which usually follows previous after one header.
func (c *fieldCoder) codeRange(current, previous Range) Range {
	expectedOffset := previous.Offset + padToRecord(previous.Size) + tarRecordSize
	offset := c.codeChange(numberGap, int(current.Offset), int(expectedOffset), maxBaseSize)
	return Range{int64(offset), int64(c.codeNumber(numberSize, int(current.Size), maxBaseSize))}
}

// resize returns elements with count elements. In an encoder it has that length already.
func resize[Element any](elements []Element, count int) []Element {
	if len(elements) == count {
		return elements
	}
	return make([]Element, count)
}

// code encodes or decodes the manifest of part.
func (m *manifest) code(coder *entropy.Coder, part *Part) error {
	c := &fieldCoder{Coder: coder}
	m.modificationTime = c.codeNumber(numberTime, m.modificationTime, 1<<31-1)
	m.remainderChecksum = c.codeChecksum(m.remainderChecksum)
	m.codeFiles(c)
	m.codeModules(c, part)
	return c.err
}

func (m *manifest) codeFiles(c *fieldCoder) {
	m.files = resize(m.files, c.codeNumber(numberCount, len(m.files), maxFileCount))
	var previous baseFile
	totalPathSize := 0
	for index := 0; index < len(m.files) && c.err == nil; index++ {
		file := &m.files[index]
		path := []byte(file.path)
		prefixLength := xz.CountCommonPrefix(path, []byte(previous.path))
		removedLength := c.codeNumber(numberPrefixLength, len(previous.path)-prefixLength, len(previous.path))
		prefixLength = len(previous.path) - removedLength
		path = resize(path, prefixLength+c.codeNumber(numberSuffixLength, len(path)-prefixLength, maxPathLength))
		copy(path, previous.path[:prefixLength])
		c.codeBytes(path, prefixLength, nil)
		file.path = string(path)
		totalPathSize += len(path)
		c.require(isValidPath(file.path) && totalPathSize <= maxTotalPathSize, "path %q", file.path)
		file.Range = c.codeRange(file.Range, previous.Range)
		file.isExecutable = c.CodeFlag(0, file.isExecutable)
		previous = *file
	}
}

func (m *manifest) codeModules(c *fieldCoder, part *Part) {
	m.modules = resize(m.modules, c.codeNumber(numberCount, len(m.modules), maxFileCount))
	var previous module
	var plainSize, basePlainSize int64
	for index := 0; index < len(m.modules) && c.err == nil; index++ {
		current := &m.modules[index]
		current.Range = c.codeRange(current.Range, previous.Range)
		isInBlock := current.intersect(part.block).Size > 0 && current.Offset >= previous.End()
		c.require(isInBlock && current.Size <= maxModuleSize, "module at %+v", current.Range)
		current.plainSize = c.codeNumber(numberSize, current.plainSize, maxModuleSize)
		current.checksum = c.codeChecksum(current.checksum)
		current.fileIndex = c.codeChange(numberFileIndex, current.fileIndex, previous.fileIndex, len(m.files)-1)
		current.basePlainSize = c.codeChange(numberSizeChange, current.basePlainSize, current.plainSize, maxModuleSize)
		plainSize += int64(current.plainSize)
		basePlainSize += int64(current.basePlainSize)
		previous = *current
	}
	c.require(part.block.Size+plainSize == part.PlainSize && basePlainSize <= maxModulePlainSize,
		"modules of %d bytes with bases of %d bytes", plainSize, basePlainSize)
}

// intersect returns the bytes of r within outer, relative to the start of outer.
func (r Range) intersect(outer Range) Range {
	start := max(r.Offset, outer.Offset)
	return Range{start - outer.Offset, max(min(r.End(), outer.End())-start, 0)}
}

func (r Range) slice(data []byte) []byte { return data[r.Offset:r.End()] }

// listRemainder returns the ranges of block, relative to its start, that are outside the modules, and their size.
func (m *manifest) listRemainder(block Range) (ranges []Range, size int) {
	var offset int64
	size = int(block.Size)
	for _, current := range m.modules {
		hole := current.intersect(block)
		ranges = append(ranges, Range{offset, hole.Offset - offset})
		offset = hole.End()
		size -= int(hole.Size)
	}
	return append(ranges, Range{offset, block.Size - offset}), size
}

// findMaxModuleSizes returns the largest uncompressed sizes among the modules and among their bases.
func (m *manifest) findMaxModuleSizes() (plainSize, basePlainSize int) {
	for _, current := range m.modules {
		plainSize, basePlainSize = max(plainSize, current.plainSize), max(basePlainSize, current.basePlainSize)
	}
	return plainSize, basePlainSize
}
