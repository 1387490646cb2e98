package answer

import (
	"context"
	"errors"
	"io"
	"time"

	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/rebuild"
	"pkgswarm/internal/peer/resolver"
)

// openPlainOrPublished waits for the rebuild of a package, if it has a usable delta, and returns the form that results.
func (a *Archive) openPlainOrPublished(
	ctx context.Context, resolved resolver.Resolution, expected plainlist.Form,
) (gateway.File, error) {
	if err := a.CheckWithdrawal(resolved.SHA256); err != nil {
		return nil, err
	}
	file := a.FetchPlain(ctx, a.Fetcher.LocateEntry(resolved.Entry), expected)
	if file == nil {
		return a.openResolved(rebuild.WithoutDeltas(ctx), resolved)
	}
	return gateway.PlainFile{File: plainFile{file, a, resolved, expected.Size}, PublishedSize: resolved.Size}, nil
}

// plainFile is a complete file that fails once its published form is withdrawn.
type plainFile struct {
	*rebuild.PlainFile
	archive  *Archive
	resolved resolver.Resolution
	size     int64
}

func (f plainFile) Size() int64 { return f.size }

func (f plainFile) ModTime() time.Time { return f.resolved.ModTime }

func (f plainFile) CountInputPieces() int { return 0 }

func (f plainFile) ReadAt(_ context.Context, buffer []byte, offset int64) (int, error) {
	byteCount, err := f.PlainFile.ReadAt(buffer, offset)
	if byteCount > 0 && errors.Is(err, io.EOF) {
		err = nil
	}
	return byteCount, f.archive.translateFileError(f.resolved.SHA256, err)
}

func (f plainFile) WaitComplete(context.Context) error {
	return f.archive.CheckWithdrawal(f.resolved.SHA256)
}
