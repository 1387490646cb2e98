package mirrormetadata

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"slices"

	"pkgswarm/internal/origin/archiveaccess"
)

// A write to a frozen file system ignores every signal, and would keep the origin from exiting. A child process
// therefore makes all writes to an archive. It is killed when its context ends, and holds a lock of the metadata
// directory until it has exited, so its last system call precedes the first one of the next writer.

// WriterCommandName is the argument with which the running program must call [ServeWrites].
const WriterCommandName = "archive-writer"

const (
	maxChunkSize = 1 << 20
	// syncBatchLength is the number of paths whose sync is one step of progress.
	syncBatchLength = 256
)

// childClient is the client of a child process. Paths are relative to the archive. It is safe for concurrent use.
type childClient struct {
	command *exec.Cmd
	client  *rpc.Client
}

// pipePair joins the two directions of the connection to or from a child process.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// startChild returns once the child has created and locked the metadata directory of archiveDirectory.
func startChild(ctx context.Context, archiveDirectory string) (*childClient, error) {
	// This path names the running program even after an upgrade has replaced its file.
	command := exec.CommandContext(ctx, "/proc/self/exe", WriterCommandName)
	command.Args[0] = os.Args[0]
	requests, inputErr := command.StdinPipe()
	responses, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", WriterCommandName, err)
	}
	w := &childClient{command: command, client: rpc.NewClient(pipePair{responses, requests})}
	if err := w.callMethod(ctx, "Open", archiveDirectory); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Close returns once the child has exited.
func (w *childClient) Close() {
	_ = w.command.Process.Kill()
	_ = w.command.Wait()
	_ = w.client.Close()
}

func (w *childClient) callMethod(ctx context.Context, method string, argument any) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	defer archiveaccess.RecordProgress(ctx)
	err := w.client.Call(serviceName+"."+method, argument, &struct{}{})
	if _, isRemote := errors.AsType[rpc.ServerError](err); err != nil && !isRemote {
		return fmt.Errorf("%s has ended: %w", WriterCommandName, errors.Join(context.Cause(ctx), err))
	}
	return err
}

// replaceFile atomically replaces filePath with the size bytes of content. Unless isDurable, it syncs nothing.
func (w *childClient) replaceFile(
	ctx context.Context, filePath string, content io.Reader, size int64, isDurable bool,
) error {
	buffer := make([]byte, min(size, maxChunkSize))
	for chunk := (Chunk{Path: filePath, IsDurable: isDurable}); !chunk.IsLast; chunk.Offset += maxChunkSize {
		chunk.Data, chunk.IsLast = buffer[:min(size-chunk.Offset, maxChunkSize)], size-chunk.Offset <= maxChunkSize
		if _, err := io.ReadFull(content, chunk.Data); err != nil {
			return fmt.Errorf("write %s: %w", filePath, errors.Join(err, w.removePath(ctx, filePath+temporarySuffix)))
		}
		if err := w.callMethod(ctx, "Write", chunk); err != nil {
			return err
		}
	}
	return nil
}

func (w *childClient) replaceFileDurably(ctx context.Context, filePath string, content []byte) error {
	return w.replaceFile(ctx, filePath, bytes.NewReader(content), int64(len(content)), true)
}

// removePath returns nil if filePath does not exist.
func (w *childClient) removePath(ctx context.Context, filePath string) error {
	return w.callMethod(ctx, "Remove", filePath)
}

// syncPaths skips the paths that do not exist.
func (w *childClient) syncPaths(ctx context.Context, paths []string) error {
	for batch := range slices.Chunk(paths, syncBatchLength) {
		if err := w.callMethod(ctx, "Sync", batch); err != nil {
			return err
		}
	}
	return nil
}
