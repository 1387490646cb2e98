package delta

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	securejoin "github.com/cyphar/filepath-securejoin"
)

// diversionsPath has three lines for each diversion: the path, its replacement, and the diverting package.
const diversionsPath = "var/lib/dpkg/diversions"

type installedBase struct {
	root *os.Root
	// err tells why root is nil.
	err error
	// diversions maps paths to their replacements. Neither has a leading slash.
	diversions map[string]string
	// directories caches the results of resolvePath for directories.
	directories sync.Map
}

// NewInstalledBase returns the files that dpkg has installed below rootDirectory. It reads only regular files within
// that directory, and follows symbolic links and diversions as dpkg does there.
func NewInstalledBase(rootDirectory string) Base {
	base := &installedBase{diversions: map[string]string{}}
	if base.root, base.err = os.OpenRoot(rootDirectory); base.err != nil {
		return base
	}
	content, _ := base.root.ReadFile(base.resolvePath(diversionsPath)) // A root without one has no diversion.
	for lines := strings.Split(string(content), "\n"); len(lines) >= 3; lines = lines[3:] {
		base.diversions[strings.TrimPrefix(lines[0], "/")] = strings.TrimPrefix(lines[1], "/")
	}
	return base
}

func (b *installedBase) Close() error {
	if b.root == nil {
		return nil
	}
	return b.root.Close()
}

// resolvePath replaces the symbolic links in the directory of filePath, because [os.Root] refuses absolute ones.
func (b *installedBase) resolvePath(filePath string) string {
	directory, name := path.Split(filePath)
	resolved, isCached := b.directories.Load(directory)
	if !isCached {
		rootDirectory := filepath.Clean(b.root.Name())
		fullPath, err := securejoin.SecureJoin(rootDirectory, directory)
		if err == nil {
			resolved, err = filepath.Rel(rootDirectory, fullPath)
		}
		if err != nil {
			return filePath // Its use reports the error.
		}
		b.directories.Store(directory, resolved)
	}
	return path.Join(resolved.(string), name)
}

// locateFile returns the path of file within the root. A diversion does not apply to the package that has made it,
// whose name is unknown here, so the size decides.
func (b *installedBase) locateFile(file baseFile) string {
	if replacement, isDiverted := b.diversions[file.path]; isDiverted {
		if resolved := b.resolvePath(replacement); b.checkFile(resolved, file.Size) == nil {
			return resolved
		}
	}
	return b.resolvePath(file.path)
}

func (b *installedBase) checkFile(resolvedPath string, size int64) error {
	info, err := b.root.Stat(resolvedPath)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBaseMismatch, err)
	}
	if !info.Mode().IsRegular() || info.Size() != size {
		return fmt.Errorf("%w: %s is not a regular file of %d bytes", ErrBaseMismatch, resolvedPath, size)
	}
	return nil
}

func (b *installedBase) checkFiles(files []baseFile) error {
	for _, file := range files {
		if b.err != nil {
			return fmt.Errorf("%w: %w", ErrBaseMismatch, b.err)
		}
		if err := b.checkFile(b.locateFile(file), file.Size); err != nil {
			return err
		}
	}
	return nil
}

func (b *installedBase) prepareFiles(_ context.Context, files []baseFile) error {
	return b.checkFiles(files)
}

func (b *installedBase) openFile(file baseFile) (openedFile, error) {
	// O_NONBLOCK matters if a FIFO has replaced the file since it was checked.
	descriptor, err := b.root.OpenFile(b.locateFile(file), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return openedFile{}, fmt.Errorf("%w: %w", ErrBaseMismatch, err)
	}
	return openedFile{SectionReader: io.NewSectionReader(descriptor, 0, file.Size), descriptor: descriptor}, nil
}
