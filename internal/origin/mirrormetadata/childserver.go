package mirrormetadata

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

const (
	serviceName     = "Archive"
	temporarySuffix = ".tmp"
)

// Chunk is a part of a file. The first one creates a temporary file, and the last one renames it to Path.
type Chunk struct {
	Path   string
	Offset int64
	Data   []byte
	IsLast bool
	// IsDurable requests a sync of the content before the rename, and of the directory after it.
	IsDurable bool
}

// ServeWrites executes the requests of the parent process, until that closes standard input or ctx ends.
func ServeWrites(ctx context.Context) error {
	server := rpc.NewServer()
	if err := server.RegisterName(serviceName, &writeService{}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// ServeConn would wait for the running requests, which may hang.
	go server.ServeConn(pipePair{cancelingReader{os.Stdin, cancel}, os.Stdout})
	<-ctx.Done()
	return nil
}

// cancelingReader calls cancel after a failed read.
type cancelingReader struct {
	source io.Reader
	cancel context.CancelFunc
}

func (r cancelingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	if err != nil {
		r.cancel()
	}
	return byteCount, err
}

// writeService has the methods that a childClient calls. Open precedes the others.
type writeService struct {
	root *os.Root
	// lock stays open until the process exits.
	lock *os.File
}

func (s *writeService) Open(archiveDirectory string, _ *struct{}) (err error) {
	if s.root, err = os.OpenRoot(archiveDirectory); err != nil {
		return err
	}
	if err := s.createPublicDirectory(index.MetadataDirectory); err != nil {
		return err
	}
	if s.lock, err = s.root.OpenFile(index.MetadataDirectory, os.O_RDONLY|syscall.O_DIRECTORY, 0); err != nil {
		return err
	}
	return os.NewSyscallError("flock", syscall.Flock(int(s.lock.Fd()), syscall.LOCK_EX))
}

func (s *writeService) Write(chunk Chunk, _ *struct{}) error {
	flags, temporaryPath := os.O_WRONLY|syscall.O_NONBLOCK, chunk.Path+temporarySuffix
	if chunk.Offset == 0 {
		flags |= os.O_CREATE | os.O_TRUNC
		if err := s.createPublicDirectory(path.Dir(chunk.Path)); err != nil {
			return err
		}
	}
	file, err := s.root.OpenFile(temporaryPath, flags, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(chunk.Data, chunk.Offset)
	if err == nil && chunk.IsLast {
		// A web server must be able to read the file, whatever the umask.
		err = file.Chmod(0o644)
	}
	if err == nil && chunk.IsLast && chunk.IsDurable {
		err = ignoreUnsupportedSync(file.Sync())
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", chunk.Path, errors.Join(err, s.root.Remove(temporaryPath)))
	}
	if !chunk.IsLast {
		return nil
	}
	if err := s.root.Rename(temporaryPath, chunk.Path); err != nil || !chunk.IsDurable {
		return err
	}
	return ignoreUnsupportedSync(durable.SyncDirectory(filepath.Join(s.root.Name(), path.Dir(chunk.Path))))
}

func (s *writeService) Remove(filePath string, _ *struct{}) error { return s.root.RemoveAll(filePath) }

func (s *writeService) Sync(paths []string, _ *struct{}) error {
	return ignoreUnsupportedSync(durable.SyncPaths(context.Background(), s.root.Name(), slices.Values(paths)))
}

func (s *writeService) createPublicDirectory(directory string) error {
	if _, err := s.root.Stat(directory); !errors.Is(err, os.ErrNotExist) || directory == "." {
		return err
	}
	if err := s.createPublicDirectory(path.Dir(directory)); err != nil {
		return err
	}
	if err := s.root.Mkdir(directory, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return s.root.Chmod(directory, 0o755)
}

// ignoreUnsupportedSync returns nil if err says that the file system has no fsync for the file's type.
func ignoreUnsupportedSync(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
