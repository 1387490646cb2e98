// Package deltatest builds versions of xz-compressed Debian packages for tests and demonstrations. It needs no external
// program, and its results depend only on its arguments.
package deltatest

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ulikunitz/xz"
)

const modificationTime = 1_700_000_000

// File is a regular file of a package.
type File struct {
	// Path is relative to the root directory.
	Path string
	// Content is uncompressed. If Path ends in ".xz" or ".gz", the package contains it compressed.
	Content []byte
}

// Package describes one version of a package of architecture "all".
type Package struct {
	Name, Version string
	Files         []File
	// Control, unless it is empty, replaces the generated control file.
	Control string
	// Conffiles lists paths of Files.
	Conffiles []string
	// BlockSize is the uncompressed size of the data member's xz blocks. Zero means dpkg's 24 MiB.
	BlockSize int
}

// NewPackage returns version 1.0 of a package with about size uncompressed bytes, which compress to about 40%. It has
// a conffile, four libraries and a copyright file.
func NewPackage(name string, seed uint64, size int) Package {
	conffile := "etc/" + name + ".conf"
	p := Package{Name: name, Version: "1.0", Conffiles: []string{conffile}}
	p.Files = append(p.Files, File{conffile, []byte("# Configuration of " + name + "\nenabled = true\n")})
	for index := range uint64(4) {
		libraryPath := fmt.Sprintf("usr/lib/%s/lib%d.so", name, index)
		p.Files = append(p.Files, File{libraryPath, NewContent(seed*4+index, size/4)})
	}
	p.Files = append(p.Files, File{"usr/share/doc/" + name + "/copyright", []byte(name + " is generated test data.\n")})
	return p
}

// NewContent returns size bytes that compress like machine code: frequent sequences with random operands.
func NewContent(seed uint64, size int) []byte {
	random := rand.New(rand.NewPCG(seed, 1))
	var sequences []byte
	for range 512 {
		sequences = binary.LittleEndian.AppendUint64(sequences, random.Uint64()&random.Uint64())
	}
	var content []byte
	for len(content) < size {
		index := random.IntN(1 + random.IntN(len(sequences)/16))
		content = append(content, sequences[16*index:][:4+index%13]...)
		if index%2 == 0 {
			content = append(content, byte(random.Uint32()))
		}
	}
	return content[:size]
}

// Upgrade returns another version of p, in which about 3% of each file of at least 1 KiB is replaced, and some 32-bit
// words are incremented.
func (p Package) Upgrade(version string, seed uint64) Package {
	random := rand.New(rand.NewPCG(seed, 2))
	p.Version = version
	p.Files = slices.Clone(p.Files)
	for index, file := range p.Files {
		var content []byte
		for section := range slices.Chunk(file.Content, 32<<10) {
			if len(section) >= 1<<10 {
				size := len(section) / 32
				start := random.IntN(len(section) - size)
				inserted := NewContent(random.Uint64(), size/2+random.IntN(size))
				section = slices.Concat(section[:start], inserted, section[start+size:])
				for range len(section) >> 10 {
					word := section[random.IntN(len(section)-4):]
					binary.LittleEndian.PutUint32(word, binary.LittleEndian.Uint32(word)+uint32(len(inserted)))
				}
			}
			content = append(content, section...)
		}
		p.Files[index].Content = content
	}
	return p
}

// Build returns the .deb file, which dpkg can install.
func (p Package) Build() []byte {
	files := p.listStoredFiles()
	control := fmt.Sprintf("Package: %s\nVersion: %s\nArchitecture: all\nMaintainer: Nobody <nobody@example.org>\n"+
		"Description: generated test package\n", p.Name, p.Version)
	controlFiles := []File{{"control", []byte(cmp.Or(p.Control, control))}, {"md5sums", formatChecksums(files)}}
	if len(p.Conffiles) > 0 {
		controlFiles = append(controlFiles, File{"conffiles", []byte("/" + strings.Join(p.Conffiles, "\n/") + "\n")})
	}
	deb := []byte("!<arch>\n")
	for _, member := range []File{
		{"debian-binary", []byte("2.0\n")},
		{"control.tar.xz", compress(buildTar(controlFiles), 0)},
		{"data.tar.xz", compress(buildTar(files), p.BlockSize)},
	} {
		deb = fmt.Appendf(deb, "%-16s%-12d0     0     100644  %-10d`\n",
			member.Path, modificationTime, len(member.Content))
		deb = append(deb, member.Content...)
		if len(deb)%2 == 1 {
			deb = append(deb, '\n')
		}
	}
	return deb
}

// Install writes the package's files and its md5sums file below rootDirectory, where dpkg would.
func (p Package) Install(rootDirectory string) error {
	files := p.listStoredFiles()
	for _, file := range append(files, File{"var/lib/dpkg/info/" + p.Name + ".md5sums", formatChecksums(files)}) {
		filePath := filepath.Join(rootDirectory, file.Path)
		if err := os.MkdirAll(filepath.Dir(filePath), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(filePath, file.Content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (p Package) listStoredFiles() []File {
	files := slices.Clone(p.Files)
	for index, file := range files {
		if strings.HasSuffix(file.Path, ".xz") {
			files[index].Content = compress(file.Content, 0)
		} else if strings.HasSuffix(file.Path, ".gz") {
			files[index].Content = compressWithGzip(file.Content)
		}
	}
	return files
}

func formatChecksums(files []File) []byte {
	var checksums []byte
	for _, file := range files {
		checksums = fmt.Appendf(checksums, "%x  %s\n", md5.Sum(file.Content), file.Path)
	}
	return checksums
}

// mustSucceed panics on err. Writing to memory fails only for an invalid Package.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Errorf("build test package: %w", err))
	}
}

func buildTar(files []File) []byte {
	var buffer bytes.Buffer
	writer := tar.NewWriter(&buffer)
	writeEntry := func(name string, mode int64, content []byte) {
		mustSucceed(writer.WriteHeader(&tar.Header{
			Name: "./" + name, Mode: mode, Size: int64(len(content)), ModTime: time.Unix(modificationTime, 0),
			Uname: "root", Gname: "root", Format: tar.FormatGNU,
		}))
		_, err := writer.Write(content)
		mustSucceed(err)
	}
	writeEntry("", 0o755, nil)
	isWritten := map[string]bool{"./": true}
	for _, file := range files {
		directory := ""
		for element := range strings.SplitSeq(path.Dir(file.Path), "/") {
			directory += element + "/"
			if !isWritten[directory] {
				isWritten[directory] = true
				writeEntry(directory, 0o755, nil)
			}
		}
		writeEntry(file.Path, 0o644, file.Content)
	}
	mustSucceed(writer.Close())
	return buffer.Bytes()
}

func compress(plain []byte, blockSize int) []byte {
	if blockSize == 0 {
		blockSize = 24 << 20
	}
	var buffer bytes.Buffer
	writer, err := xz.WriterConfig{DictCap: 256 << 10, BlockSize: int64(blockSize)}.NewWriter(&buffer)
	mustSucceed(err)
	_, err = writer.Write(plain)
	mustSucceed(err)
	mustSucceed(writer.Close())
	return buffer.Bytes()
}

func compressWithGzip(plain []byte) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write(plain)
	mustSucceed(err)
	mustSucceed(writer.Close())
	return buffer.Bytes()
}
