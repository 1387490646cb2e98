package workload

import (
	"archive/tar"
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"io"
	"path"
)

// ContentKind selects what package files contain.
type ContentKind int

// Kinds of content.
const (
	// RandomContent is incompressible bytes, which apt downloads but dpkg rejects.
	RandomContent ContentKind = iota
	// InstallableContent is a valid .deb with one incompressible file at [Archive.FormatPayloadPath].
	InstallableContent
	// SparseContent is a short unique prefix followed by zeros, which [Writer] stores as a hole.
	SparseContent
	// CompressedContent is a valid .deb with xz members, of which each version changes a few percent.
	CompressedContent
)

const (
	sparsePrefixSize = 64
	tarBlockSize     = 512
	// debOverheadSize is the size of a .deb without its payload: the ar signature,
	// three member headers, debian-binary, 4 blocks of control.tar and 6 of data.tar.
	debOverheadSize = 8 + 3*60 + 4 + (4+6)*tarBlockSize
)

// roundSize returns the nearest size that a file of this kind can have.
func (k ContentKind) roundSize(size int64) int64 {
	if k != InstallableContent {
		return size
	}
	return debOverheadSize + max(1, (size-debOverheadSize)/tarBlockSize)*tarBlockSize
}

// OpenContent returns the file.Size bytes of file.
func (a *Archive) OpenContent(file File) io.Reader {
	switch a.Config.Content {
	case InstallableContent:
		return bytes.NewReader(a.buildDeb(file))
	case CompressedContent:
		return bytes.NewReader(a.buildCompressed(file.PackageIndex, file.Generation).content)
	case SparseContent:
		return io.LimitReader(io.MultiReader(a.openKeyStream(file, sparsePrefixSize), zeroReader{}), file.Size)
	default:
		return a.openKeyStream(file, file.Size)
	}
}

// FormatPayloadPath returns the path, relative to dpkg's root, that an installable package creates.
func (a *Archive) FormatPayloadPath(packageIndex int) string {
	return "usr/share/" + a.Packages[packageIndex].Name + "/payload"
}

// GeneratePayload returns the bytes that the installable file puts at [Archive.FormatPayloadPath].
func (a *Archive) GeneratePayload(file File) []byte {
	return must(io.ReadAll(a.openKeyStream(file, file.Size-debOverheadSize)))
}

func (a *Archive) openKeyStream(file File, size int64) io.Reader {
	key := deriveKey(a.Config.Seed, "content", file.PackageIndex, file.Generation)
	stream := cipher.NewCTR(must(aes.NewCipher(key[:aes.BlockSize])), key[aes.BlockSize:])
	return io.LimitReader(cipher.StreamReader{S: stream, R: zeroReader{}}, size)
}

func (a *Archive) buildDeb(file File) []byte {
	deb := append(make([]byte, 0, file.Size), "!<arch>\n"...)
	appendMember := func(name string, content []byte) {
		deb = fmt.Appendf(deb, "%-16s%-12d%-6d%-6d%-8o%-10d`\n",
			name, archiveEpoch.Unix(), 0, 0, 0o100644, len(content))
		deb = append(deb, content...)
	}
	payloadPath := a.FormatPayloadPath(file.PackageIndex)
	appendMember("debian-binary", []byte("2.0\n"))
	appendMember("control.tar", buildTar("control", []byte(a.FormatControl(file))))
	appendMember("data.tar", buildTar(payloadPath, a.GeneratePayload(file), "usr", "usr/share", path.Dir(payloadPath)))
	return deb
}

func buildTar(filePath string, content []byte, directories ...string) []byte {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	for _, directory := range directories {
		must(0, writer.WriteHeader(&tar.Header{
			Typeflag: tar.TypeDir, Name: "./" + directory + "/", Mode: 0o755, ModTime: archiveEpoch,
		}))
	}
	must(0, writer.WriteHeader(&tar.Header{
		Name: "./" + filePath, Mode: 0o644, Size: int64(len(content)), ModTime: archiveEpoch,
	}))
	must(writer.Write(content))
	must(0, writer.Close())
	return buffer.Bytes()
}

// must unwraps the result of an in-memory operation that fails only through a programming error.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}
