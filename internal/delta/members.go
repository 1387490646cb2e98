package delta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/ulikunitz/xz/lzma"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/delta/xz"
)

// The generator divides members without xz blocks as dpkg-deb and xz's default preset would.
const (
	memberBlockSize      = 24 << 20
	memberDictionarySize = 8 << 20
)

// contextWriter fails once its context has ended.
type contextWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// decompressMembers writes up to maxSize bytes of the plain stream to output.
func (a *archive) decompressMembers(ctx context.Context, output io.Writer, maxSize int64) (
	controlSize, dataSize int64, err error,
) {
	output = contextWriter{ctx, output}
	if controlSize, err = plainform.DecompressMember(output, a.members[0], maxSize); err == nil {
		dataSize, err = plainform.DecompressMember(output, a.members[1], maxSize-controlSize)
	}
	if _, isFileError := errors.AsType[*fs.PathError](err); err != nil && !isFileError && ctx.Err() == nil {
		err = fmt.Errorf("%w: %w", errInvalidField, err)
	}
	return controlSize, dataSize, err
}

// loadMembers decompresses the members, up to one byte more than maxBaseSize, unless that has been done. The result is
// valid until memory is freed.
func (a *archive) loadMembers(ctx context.Context, memory *arena.Arena) error {
	if a.content != nil {
		return nil
	}
	content := bytes.NewBuffer(arena.Allocate[byte](memory, maxBaseSize+1)[:0])
	controlSize, dataSize, err := a.decompressMembers(ctx, content, maxBaseSize+1)
	a.content, a.dataOffset, a.plainSize = content.Bytes(), controlSize, controlSize+dataSize
	for _, member := range []Range{{0, controlSize}, {controlSize, dataSize}} {
		for offset := member.Offset; offset < member.End(); offset += memberBlockSize {
			a.plainRanges = append(a.plainRanges, Range{offset, min(memberBlockSize, member.End()-offset)})
		}
	}
	return err
}

// tokenize returns plain with the tokens of an LZMA encoder, which the patch needs for its gaps.
func tokenize(memory *arena.Arena, plain []byte) (plainTarget, error) {
	var chunks bytes.Buffer
	dictionarySize := max(min(len(plain), memberDictionarySize), lzma.MinDictCap)
	encoder, err := lzma.Writer2Config{DictCap: dictionarySize}.NewWriter2(&chunks)
	if err != nil {
		return plainTarget{}, err
	}
	_, err = encoder.Write(plain)
	if err := errors.Join(err, encoder.Close()); err != nil {
		return plainTarget{}, err
	}
	target := plainTarget{plain: arena.Allocate[byte](memory, len(plain))}
	tokens := arena.Allocate[xz.Token](memory, len(plain))[:0]
	target.tokens, err = new(xz.Decoder).AppendTokens(tokens, target.plain, chunks.Bytes())
	return target, err
}
