package origin

import (
	"context"
	"io"

	"pkgswarm/internal/format/index"
)

// openBlob returns the content of a complete blob.
func (o *origin) openBlob(blob index.Blob) (io.ReadCloser, error) {
	return o.store.OpenContent(blob.SHA256)
}

// openObject is a [catalog.FetchFunc] that reads only the store.
func (o *origin) openObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	return o.openBlob(object.Blob)
}
