package origin

import (
	"context"
	"io"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// openBlob returns the content of a complete blob.
func (o *origin) openBlob(blob index.Blob) (io.ReadCloser, error) {
	return o.store.OpenContent(blob.SHA256)
}

// openObject is a [catalog.FetchFunc] that reads only the store.
func (o *origin) openObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	return o.openBlob(object.Blob)
}

// restoreBlob makes blob complete under its key. It calls fill unless the content is already stored.
func (o *origin) restoreBlob(blob index.Blob, fill func(*store.File) error) error {
	file, err := o.store.Acquire(blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if !file.IsComplete() {
		if err := fill(file); err != nil {
			return err
		}
	}
	return file.Commit()
}

// bufferOnDisk passes the output of produce to consume through an unlinked file.
func (o *origin) bufferOnDisk(produce func(io.Writer) error, consume func(*io.SectionReader) error) error {
	return durable.BufferOnDisk(o.StateDirectory, produce, consume)
}
