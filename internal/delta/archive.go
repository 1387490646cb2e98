package delta

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/delta/xz"
	"pkgswarm/internal/format/debian"
)

// maxMemberCount bounds the ar members before the data member.
const maxMemberCount = 16

// archive is a file with xz blocks: a package or a compressed kernel module.
type archive struct {
	reader *io.SectionReader
	// blocks have offsets in the whole file.
	blocks []xz.Block
	// plainRanges locates each block in the plain stream.
	plainRanges []Range
	plainSize   int64
	// dataOffset is the offset of a package's data member in the plain stream. The control member precedes it.
	dataOffset int64
	// members is set instead of blocks for a package that only a library can decompress. Its deltas yield only the
	// plain form. content is its plain stream, which loadMembers sets together with plainRanges.
	members []debian.Member
	content []byte
}

// CheckPackage returns an error wrapping [ErrUnsupported], which gives the reason, if the headers of deb show that no
// delta can yield it in form. It decompresses nothing.
func CheckPackage(deb *io.SectionReader, form Form) error {
	if form == FormPublished {
		_, err := openBlocks(deb)
		return err
	}
	_, _, err := plainform.FindMembers(deb)
	return classifyError(err, ErrUnsupported)
}

func openPackage(deb *io.SectionReader) (*archive, error) {
	a, err := openBlocks(deb)
	if !errors.Is(err, ErrUnsupported) {
		return a, err
	}
	control, data, plainErr := plainform.FindMembers(deb)
	if plainErr != nil {
		return nil, err
	}
	return &archive{reader: deb, members: []debian.Member{control, data}}, nil
}

// openBlocks opens a package whose data member consists of supported xz blocks.
func openBlocks(deb *io.SectionReader) (*archive, error) {
	a := &archive{reader: deb}
	memberCount := 0
	for member, err := range debian.IterateMembers(deb) {
		if err != nil {
			return nil, classifyError(err, ErrUnsupported)
		}
		if member.Name == "control.tar.xz" || member.Name == "data.tar.xz" {
			a.dataOffset = a.plainSize
			if err := a.addStream(Range{member.Offset, member.Content.Size()}); err != nil {
				return nil, fmt.Errorf("member %s: %w", member.Name, classifyError(err, ErrUnsupported))
			}
		}
		if member.Name == "data.tar.xz" && len(a.blocks) > 0 {
			return a, nil
		}
		if strings.HasPrefix(member.Name, "data.tar") {
			return nil, fmt.Errorf("%w: member %s is not compressed with xz", ErrUnsupported, member.Name)
		}
		if memberCount++; memberCount == maxMemberCount {
			break
		}
	}
	return nil, fmt.Errorf("%w: no data.tar.xz among the first %d members", ErrUnsupported, maxMemberCount)
}

// openModule opens a compressed kernel module.
func openModule(reader *io.SectionReader) (*archive, error) {
	a := &archive{reader: reader}
	if err := a.addStream(Range{Size: reader.Size()}); err != nil {
		return nil, err
	}
	if a.plainSize == 0 || max(a.plainSize, reader.Size()) > maxModuleSize {
		return nil, fmt.Errorf("%w: module of %d uncompressed bytes", xz.ErrInvalid, a.plainSize)
	}
	return a, nil
}

func newSectionReader(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func (a *archive) addStream(stream Range) error {
	blocks, err := xz.ListBlocks(io.NewSectionReader(a.reader, stream.Offset, stream.Size), maxBlockSize)
	for _, block := range blocks {
		if block.Size > maxTargetSize {
			return fmt.Errorf("%w: block of %d compressed bytes", xz.ErrInvalid, block.Size)
		}
		block.Offset += stream.Offset
		a.blocks = append(a.blocks, block)
		a.plainRanges = append(a.plainRanges, Range{a.plainSize, int64(block.PlainSize)})
		a.plainSize += int64(block.PlainSize)
	}
	return err
}

// decodeBlocks fills plain with whole blocks from firstIndex on. Unless tokens is nil, it appends their tokens.
func (a *archive) decodeBlocks(ctx context.Context, plain []byte, firstIndex int, tokens []xz.Token) (
	[]xz.Token, error,
) {
	var memory arena.Arena
	defer memory.Free()
	var decoder xz.Decoder
	for _, block := range a.blocks[firstIndex:] {
		if block.PlainSize > len(plain) || ctx.Err() != nil {
			break
		}
		chunks := arena.Allocate[byte](&memory, int(block.Size))
		err := readFull(a.reader, chunks, block.Offset, xz.ErrInvalid)
		if err != nil {
			return nil, err
		}
		if tokens == nil {
			err = decoder.Decode(plain[:block.PlainSize], chunks)
		} else {
			tokens, err = decoder.AppendTokens(tokens, plain[:block.PlainSize], chunks)
		}
		if err != nil {
			return nil, err
		}
		plain = plain[block.PlainSize:]
		memory.Free()
	}
	return tokens, ctx.Err()
}

// listFiles returns the regular files of the tar archive plain[start:] that every user can read once they are
// installed. It stops at the first malformed or truncated entry: a file that is not listed only makes a delta larger.
func listFiles(plain []byte, start int64) []baseFile {
	var files []baseFile
	reader := bytes.NewReader(plain[min(start, int64(len(plain))):])
	for entries := tar.NewReader(reader); ; {
		header, err := entries.Next()
		if err != nil && !errors.Is(err, tar.ErrInsecurePath) || header.Size > int64(reader.Len()) {
			return files
		}
		file := baseFile{path: path.Clean(header.Name), Range: Range{int64(len(plain) - reader.Len()), header.Size}}
		if header.Typeflag == tar.TypeReg && header.Mode&0o004 != 0 && header.Size > 0 && isValidPath(file.path) {
			file.isExecutable = header.Mode&0o100 != 0
			files = append(files, file)
		}
	}
}

func isValidPath(filePath string) bool {
	return len(filePath) <= maxPathLength && fs.ValidPath(filePath)
}

// readModificationTime returns the time of the first ar member, to which dpkg-deb also clamps the times of the files.
func (a *archive) readModificationTime() int {
	var field [12]byte
	_, _ = a.reader.ReadAt(field[:], int64(len(debian.ArSignature))+16) // A wrong time only makes a delta larger.
	seconds, _ := strconv.ParseUint(strings.TrimSpace(string(field[:])), 10, 31)
	return int(seconds)
}

// countControlBlocks returns the number of blocks before the data member, or zero if the plain stream does not yield
// the package's plain form.
func (a *archive) countControlBlocks() int {
	if CheckPackage(a.reader, FormPlain) != nil {
		return 0
	}
	return max(slices.IndexFunc(a.plainRanges, func(block Range) bool { return block.Offset >= a.dataOffset }), 0)
}
