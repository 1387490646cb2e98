package delta

import (
	"fmt"
	"slices"
	"strings"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

// The limits of one manifest.
const (
	maxFileCount     = 1 << 16
	maxGroupCount    = 256
	maxPathLength    = 4096
	maxTotalPathSize = 8 << 20
	maxBaseSize      = 768 << 20
	// maxModuleSize bounds both sizes of one kernel module.
	maxModuleSize = 40 << 20
	// maxGzipSize bounds both forms of one gzip file that is opened, and maxTotalGzipSize their sums in a part.
	maxGzipSize      = 16 << 20
	maxTotalGzipSize = 128 << 20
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
	// startsGroup tells that the module has other streams than the one before.
	startsGroup bool
}

// gzipFile is a gzip file of the new package. The part produces it first, and then copies from it.
type gzipFile struct {
	base baseFile
	size int64
	// openedSize is zero if the file equals its base.
	openedSize int
}

// manifest lists the inputs and outputs of a part's patch. The patch's main target is the remainder, which is the
// block without the bytes of modules. Each module and each changed gzip file is a target of its own.
type manifest struct {
	modificationTime  int
	remainderChecksum uint32
	files             []baseFile
	modules           []module
	// requiredGzip and optionalGzip follow files in the base image. The supplement has the content of optionalGzip.
	requiredGzip, optionalGzip gzipList
}

// gzipList holds gzip files and the checksum of their concatenation.
type gzipList struct {
	files    []gzipFile
	checksum uint32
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
	numberOpenedSize
)

// fieldCoder codes the fields of manifests and layouts in either direction. After the first value outside its
// limits, err is set and every number is zero.
type fieldCoder struct {
	*entropy.Coder
	err           error
	totalPathSize int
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
	if part.version > 1 {
		size := m.requiredGzip.code(c) + m.optionalGzip.code(c)
		c.require(size <= part.block.Size, "gzip files of %d bytes", size)
	}
	return c.err
}

func (m *manifest) codeFiles(c *fieldCoder) {
	m.files = resize(m.files, c.codeNumber(numberCount, len(m.files), maxFileCount))
	var previous baseFile
	for index := 0; index < len(m.files) && c.err == nil; index++ {
		c.codeFile(&m.files[index], &previous)
	}
}

// codeFile codes file, and then assigns it to previous.
func (c *fieldCoder) codeFile(file, previous *baseFile) {
	path := []byte(file.path)
	prefixLength := xz.CountCommonPrefix(path, []byte(previous.path))
	removedLength := c.codeNumber(numberPrefixLength, len(previous.path)-prefixLength, len(previous.path))
	prefixLength = len(previous.path) - removedLength
	path = resize(path, prefixLength+c.codeNumber(numberSuffixLength, len(path)-prefixLength, maxPathLength))
	copy(path, previous.path[:prefixLength])
	c.codeBytes(path, prefixLength, nil)
	file.path = string(path)
	c.totalPathSize += len(path)
	c.require(isValidPath(file.path) && c.totalPathSize <= maxTotalPathSize, "path %q", file.path)
	file.Range = c.codeRange(file.Range, previous.Range)
	file.isExecutable = c.CodeFlag(0, file.isExecutable)
	*previous = *file
}

// code codes the list, and returns the size of its files.
func (l *gzipList) code(c *fieldCoder) (size int64) {
	l.files = resize(l.files, c.codeNumber(numberCount, len(l.files), maxFileCount))
	if len(l.files) > 0 {
		l.checksum = c.codeChecksum(l.checksum)
	}
	var previous baseFile
	var baseSize, openedSize int64
	for index := 0; index < len(l.files) && c.err == nil; index++ {
		file := &l.files[index]
		c.codeFile(&file.base, &previous)
		c.require(file.base.Size <= maxGzipSize && strings.HasSuffix(file.base.path, gzipSuffix),
			"gzip file %q of %d bytes", file.base.path, file.base.Size)
		if c.CodeFlag(1, file.openedSize > 0) {
			file.size = int64(c.codeChange(numberSizeChange, int(file.size), int(file.base.Size), maxGzipSize))
			file.openedSize = c.codeNumber(numberOpenedSize, file.openedSize, maxGzipSize)
		}
		if file.openedSize == 0 {
			file.size = file.base.Size
		}
		size, baseSize, openedSize = size+file.size, baseSize+file.base.Size, openedSize+int64(file.openedSize)
	}
	c.require(max(baseSize, openedSize) <= maxTotalGzipSize,
		"gzip files of %d opened bytes with bases of %d bytes", openedSize, baseSize)
	return size
}

func (m *manifest) codeModules(c *fieldCoder, part *Part) {
	m.modules = resize(m.modules, c.codeNumber(numberCount, len(m.modules), maxFileCount))
	var previous module
	var plainSize, basePlainSize int64
	groupCount := 0
	for index := 0; index < len(m.modules) && c.err == nil; index++ {
		current := &m.modules[index]
		current.Range = c.codeRange(current.Range, previous.Range)
		isInBlock := current.intersect(part.block).Size > 0 && current.Offset >= previous.End()
		c.require(isInBlock && current.Size <= maxModuleSize, "module at %+v", current.Range)
		current.plainSize = c.codeNumber(numberSize, current.plainSize, maxModuleSize)
		current.checksum = c.codeChecksum(current.checksum)
		current.fileIndex = c.codeChange(numberFileIndex, current.fileIndex, previous.fileIndex, len(m.files)-1)
		current.basePlainSize = c.codeChange(numberSizeChange, current.basePlainSize, current.plainSize, maxModuleSize)
		current.startsGroup = index == 0 || part.version > 1 && c.CodeFlag(0, current.startsGroup)
		groupCount += entropy.ToBit(current.startsGroup)
		c.require(groupCount <= maxGroupCount, "more than %d groups of modules", maxGroupCount)
		plainSize += int64(current.plainSize)
		basePlainSize += int64(current.basePlainSize)
		previous = *current
	}
	c.require(part.block.Size+plainSize == part.PlainSize && basePlainSize <= maxModulePlainSize,
		"modules of %d bytes with bases of %d bytes", plainSize, basePlainSize)
}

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

// listRequiredFiles returns the files without which the part fails.
func (m *manifest) listRequiredFiles() []baseFile {
	return append(m.requiredGzip.listBases(), m.files...)
}

func (l *gzipList) listBases() (bases []baseFile) {
	for _, file := range l.files {
		bases = append(bases, file.base)
	}
	return bases
}

// listImageFiles returns the files of the base image.
func (m *manifest) listImageFiles() []baseFile {
	files := slices.Clip(m.files)
	for _, file := range slices.Concat(m.requiredGzip.files, m.optionalGzip.files) {
		files = append(files, file.describeInImage())
	}
	return files
}

func (f gzipFile) describeInImage() baseFile {
	f.base.Size = f.size
	return f.base
}
