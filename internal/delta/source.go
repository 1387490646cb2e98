package delta

import (
	"bytes"
	"context"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

const dpkgInfoDirectory = "var/lib/dpkg/info/"

// optionalPaths matches the files that small installations exclude with dpkg's path-exclude option.
var optionalPaths = regexp.MustCompile(`^usr/share/(doc|man|info|locale|help|gnome/help|groff|lintian|linda)/`)

// IsOptionalBaseFile reports whether small installations often lack the file at filePath, which is relative to the root
// directory. Most deltas work without such files.
func IsOptionalBaseFile(filePath string) bool { return optionalPaths.MatchString(filePath) }

// A part uses optional files only if they save minOptionalGain bytes, and 1/optionalGainDivisor of what the others do.
const (
	minOptionalGain     = 8 << 10
	optionalGainDivisor = 4
)

// source is the old package as the generator sees it. It is safe for concurrent use.
type source struct {
	// files has the control files first and the optional files last. offsets locates them in their base image.
	files   []baseFile
	offsets []int64
	image   []byte
	// controlSize and requiredSize are the sizes of the image up to the data files and up to the optional files.
	controlSize, requiredSize int
	index                     *patch.Index
	// modules is keyed by file name, because the directory contains the kernel's version.
	modules map[string]sourceModule
	// gzipIndexes maps the path of each gzip file, and also that path without its numbers, to its index in files.
	gzipIndexes map[string]int
}

type sourceModule struct {
	fileIndex  int
	compressed []byte
}

// loadSource indexes the files in the first maxBaseSize uncompressed bytes of old.
func loadSource(ctx context.Context, memory *arena.Arena, old *archive, modificationTime int) (*source, error) {
	var plainMemory arena.Arena
	defer plainMemory.Free()
	plain, err := old.decodePrefix(ctx, &plainMemory, maxBaseSize)
	if err != nil {
		return nil, err
	}
	var required, optional []baseFile
	for _, file := range listInstalledFiles(plain, old.dataOffset) {
		if IsOptionalBaseFile(file.path) {
			optional = append(optional, file)
		} else {
			required = append(required, file)
		}
	}
	s := &source{files: slices.Concat(required, optional), modules: map[string]sourceModule{}}
	s.offsets, s.gzipIndexes = listImageOffsets(s.files), map[string]int{}
	s.requiredSize = int(s.offsets[len(required)])
	s.image = arena.Allocate[byte](memory, int(s.offsets[len(s.files)]))
	moduleBuffer := arena.Allocate[byte](memory, len(plain))
	for index, file := range s.files {
		if file.Offset < old.dataOffset {
			s.controlSize = int(s.offsets[index+1])
		}
		if strings.HasSuffix(file.path, gzipSuffix) && file.Size <= maxGzipSize && file.Offset >= old.dataOffset {
			s.gzipIndexes[versionNumbers.ReplaceAllString(file.path, "\x00")], s.gzipIndexes[file.path] = index, index
		}
		header := file.formatTarHeader(modificationTime)
		copy(s.image[s.offsets[index]:], header[:])
		if file.isModule() {
			size := copy(moduleBuffer, file.slice(plain))
			s.modules[path.Base(file.path)] = sourceModule{index, moduleBuffer[:size]}
			moduleBuffer = moduleBuffer[size:]
		} else {
			copy(s.image[s.offsets[index]+tarRecordSize:], file.slice(plain))
		}
	}
	plainMemory.Free()
	s.index = patch.NewIndex(memory, s.image)
	return s, nil
}

// decodePrefix returns the blocks that end within the first maxSize bytes of the plain stream.
func (a *archive) decodePrefix(ctx context.Context, memory *arena.Arena, maxSize int64) ([]byte, error) {
	if a.members != nil {
		err := a.loadMembers(ctx, memory)
		return a.content[:min(a.plainSize, maxSize)], err
	}
	var size int64
	for _, block := range a.plainRanges {
		if block.End() <= maxSize {
			size = block.End()
		}
	}
	plain := arena.Allocate[byte](memory, int(size))
	_, err := a.decodeBlocks(ctx, plain, 0, nil)
	return plain, err
}

// listInstalledFiles returns the files of a package that dpkg installs unchanged and that administrators do not edit.
func listInstalledFiles(plain []byte, dataOffset int64) []baseFile {
	var files []baseFile
	fields, isConffile := map[string]string{}, map[string]bool{}
	for _, file := range listFiles(plain[:min(dataOffset, int64(len(plain)))], 0) {
		switch file.path {
		case "control":
			for line := range strings.Lines(string(file.slice(plain))) {
				name, value, _ := strings.Cut(line, ":")
				fields[name] = strings.TrimSpace(value)
			}
		case "conffiles":
			for line := range strings.Lines(string(file.slice(plain))) {
				_, conffile, _ := strings.Cut(strings.TrimSpace(line), "/")
				isConffile[conffile] = true
			}
		default:
			files = append(files, file)
		}
	}
	prefix := dpkgInfoDirectory + fields["Package"]
	if fields["Multi-Arch"] == "same" {
		prefix += ":" + fields["Architecture"]
	}
	for index := range files {
		files[index].path = prefix + "." + files[index].path
	}
	return slices.DeleteFunc(append(files, listFiles(plain, dataOffset)...), func(file baseFile) bool {
		return isConffile[file.path] || strings.HasPrefix(file.path, "etc/") || !isValidPath(file.path)
	})
}

// findCopiesBetween returns the copies from base for target, and the estimated number of bytes that they save.
func findCopiesBetween(base, target []byte, tokens []xz.Token) (copies []patch.Copy, savedSize int) {
	var memory arena.Arena
	defer memory.Free()
	alignments := []patch.Copy{{Length: int32(len(base))}}
	if !bytes.Equal(base, target) {
		alignments = patch.NewIndex(&memory, base).FindAlignments(target)
	}
	return patch.SelectCopies([]patch.Region{{Data: base}}, target, tokens, alignments)
}

// findCopies returns the copies from the image and from gzipImage for target, a block of the control member or of the
// data member. Each member copies only from its own older version.
func (s *source) findCopies(
	target plainTarget, isControl bool, gzipImage patch.Region, gzipAlignments []patch.Copy,
) []patch.Copy {
	alignments := s.index.FindAlignments(target.plain)
	// optionalLength counts the bytes of the target that are aligned with optional files.
	optionalLength, end := 0, len(target.plain)
	for _, alignment := range slices.Backward(alignments) {
		if int(alignment.Source+alignment.Length) > s.requiredSize {
			optionalLength += end - int(alignment.Position)
		}
		end = int(alignment.Position)
	}
	alignments = append(alignments, gzipAlignments...)
	slices.SortStableFunc(alignments, compareAlignments)
	selectWithin := func(start, end int) ([]patch.Copy, int) {
		regions := []patch.Region{{Offset: start, Data: s.image[start:end]}, gzipImage}
		return patch.SelectCopies(regions, target.plain, target.tokens, alignments)
	}
	if isControl {
		copies, _ := selectWithin(0, s.controlSize)
		return copies
	}
	requiredCopies, requiredSavedSize := selectWithin(s.controlSize, s.requiredSize)
	if minGain := max(requiredSavedSize/optionalGainDivisor, minOptionalGain); optionalLength > minGain {
		if copies, savedSize := selectWithin(s.controlSize, len(s.image)); savedSize-requiredSavedSize > minGain {
			return copies
		}
	}
	return requiredCopies
}

// selectFiles sets the files of m to those that copies and m's modules use, and makes both refer to that selection.
// It returns the base image of the selection, and the candidates in it.
func (s *source) selectFiles(m *manifest, copies []patch.Copy, gzipImage patch.Region, candidates []gzipCandidate) (
	_ io.ReaderAt, usedCandidates []gzipCandidate,
) {
	files := slices.Clip(s.files)
	for _, candidate := range candidates {
		files = append(files, candidate.describeInImage())
	}
	offsets, isUsed := listImageOffsets(files), make([]bool, len(files))
	for _, current := range copies {
		index := findImageFile(offsets, int64(current.Source))
		for ; offsets[index] < int64(current.Source+current.Length); index++ {
			isUsed[index] = true
		}
	}
	for _, current := range m.modules {
		isUsed[current.fileIndex] = true
	}
	selection := &selectedImage{}
	var selectedFiles []baseFile
	selectedIndexes := make([]int, len(files))
	for index, file := range files {
		if !isUsed[index] {
			continue
		}
		selectedIndexes[index], selectedFiles = len(selectedFiles), append(selectedFiles, file)
		if index < len(s.files) {
			m.files = append(m.files, file)
			selection.contents = append(selection.contents, s.image[offsets[index]:])
		} else {
			usedCandidates = append(usedCandidates, candidates[index-len(s.files)])
			selection.contents = append(selection.contents, gzipImage.Data[int(offsets[index])-gzipImage.Offset:])
		}
	}
	selection.offsets = listImageOffsets(selectedFiles)
	for copyIndex, current := range copies {
		index := findImageFile(offsets, int64(current.Source))
		copies[copyIndex].Source += int32(selection.offsets[selectedIndexes[index]] - offsets[index])
	}
	for moduleIndex, current := range m.modules {
		m.modules[moduleIndex].fileIndex = selectedIndexes[current.fileIndex]
	}
	return selection, usedCandidates
}

// selectedImage reads the base image of some files from the image of all. A read must be that of a copy, whose files
// are adjacent in both.
type selectedImage struct {
	offsets []int64
	// contents holds the image of all from each selected file on.
	contents [][]byte
}

func (s *selectedImage) ReadAt(buffer []byte, offset int64) (int, error) {
	index := findImageFile(s.offsets, offset)
	return copy(buffer, s.contents[index][offset-s.offsets[index]:]), nil
}
