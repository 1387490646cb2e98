package delta

import (
	"context"
	"fmt"
	"io"
	"os"
	"sort"
	"strings"
)

const (
	tarRecordSize = 512
	moduleSuffix  = ".ko.xz"
	gzipSuffix    = ".gz"
	// maxOpenFileCount bounds the file descriptors of one part.
	maxOpenFileCount = 64
)

// Base provides the files of the old package. It is safe for concurrent use until it is closed.
type Base interface {
	io.Closer

	// checkFiles returns an error if one of files is known to be unavailable without reading it.
	checkFiles(files []baseFile) error
	// prepareFiles does the work that files need before they are opened, and frees the memory for it.
	prepareFiles(ctx context.Context, files []baseFile) error
	openFile(file baseFile) (openedFile, error)
}

// openedFile is the content of a baseFile.
type openedFile struct {
	*io.SectionReader
	// descriptor is nil if the file has none of its own.
	descriptor *os.File
}

func (f openedFile) close() {
	if f.descriptor != nil {
		f.descriptor.Close()
	}
}

func padToRecord(size int64) int64 { return (size + tarRecordSize - 1) &^ (tarRecordSize - 1) }

func (f baseFile) isModule() bool { return strings.HasSuffix(f.path, moduleSuffix) }

// imageContentSize returns the number of the file's bytes in a base image. An image has none of a compressed module,
// which is the base of a patch of its own.
func (f baseFile) imageContentSize() int64 {
	if f.isModule() {
		return 0
	}
	return f.Size
}

// formatTarHeader returns the header that dpkg-deb would most likely write for the file in the new package.
func (f baseFile) formatTarHeader(modificationTime int) (header [tarRecordSize]byte) {
	mode := 0o644
	if f.isExecutable {
		mode = 0o755
	}
	copy(header[:100], "./"+f.path)
	// The fields are the mode, owner, group, size, time, a blank checksum and the type.
	const format = "%07o\x000000000\x000000000\x00%011o\x00%011o\x00        0"
	copy(header[100:], fmt.Sprintf(format, mode, f.Size, modificationTime))
	copy(header[257:], "ustar  \x00root")
	copy(header[297:], "root")
	sum := 0
	for _, value := range header {
		sum += int(value)
	}
	copy(header[148:], fmt.Sprintf("%06o\x00", sum))
	return header
}

// listImageOffsets returns the offset of each file's header in the image of files, followed by the image's size.
func listImageOffsets(files []baseFile) []int64 {
	offsets := make([]int64, len(files)+1)
	for index, file := range files {
		offsets[index+1] = offsets[index] + tarRecordSize + padToRecord(file.imageContentSize())
	}
	return offsets
}

// findImageFile returns the index of the file that contains offset, or the number of files.
func findImageFile(offsets []int64, offset int64) int {
	return sort.Search(len(offsets)-1, func(index int) bool { return offsets[index+1] > offset })
}

// imageReader reads the base image of a manifest: a tar archive of its files, from which the patch copies. Because
// the image has headers, one copy can span many unchanged files.
type imageReader struct {
	base     Base
	manifest *manifest
	files    []baseFile
	offsets  []int64
	// gzipContents holds the last files, which are not in base.
	gzipContents [][]byte
	openFiles    map[int]openedFile
}

func newImageReader(base Base, m *manifest, gzipContents [][]byte) *imageReader {
	files := m.listImageFiles()
	return &imageReader{base, m, files, listImageOffsets(files), gzipContents, map[int]openedFile{}}
}

func (r *imageReader) closeFiles() {
	for _, file := range r.openFiles {
		file.close()
	}
	clear(r.openFiles)
}

func (r *imageReader) ReadAt(buffer []byte, offset int64) (int, error) {
	for count := 0; count < len(buffer); {
		position := offset + int64(count)
		index := findImageFile(r.offsets, position)
		if index == len(r.files) {
			return count, io.EOF
		}
		file := r.files[index]
		piece := buffer[count:min(int64(len(buffer)), r.offsets[index+1]-offset)]
		switch contentOffset := position - r.offsets[index] - tarRecordSize; {
		case contentOffset < 0:
			header := file.formatTarHeader(r.manifest.modificationTime)
			piece = piece[:copy(piece, header[contentOffset+tarRecordSize:])]
		case contentOffset < file.imageContentSize():
			piece = piece[:min(int64(len(piece)), file.Size-contentOffset)]
			if err := r.readContent(index, piece, contentOffset); err != nil {
				return count, fmt.Errorf("read %s: %w", file.path, err)
			}
		default:
			clear(piece)
		}
		count += len(piece)
	}
	return len(buffer), nil
}

func (r *imageReader) readContent(index int, buffer []byte, offset int64) error {
	if gzipIndex := index - len(r.manifest.files); gzipIndex >= 0 {
		copy(buffer, r.gzipContents[gzipIndex][offset:])
		return nil
	}
	file, isOpen := r.openFiles[index]
	if !isOpen {
		if len(r.openFiles) == maxOpenFileCount {
			r.closeFiles()
		}
		var err error
		if file, err = r.base.openFile(r.files[index]); err != nil {
			return err
		}
		r.openFiles[index] = file
	}
	return readFull(file, buffer, offset, ErrBaseMismatch)
}
