package content

import (
	"context"
	"io"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// ListKnownObjects returns the objects that head names, and the deltas in those of its histories that blobs has.
func ListKnownObjects(ctx context.Context, blobs *store.Store, head index.Head) []index.Location {
	objects, _ := catalog.ListObjects(ctx, head, NewStoredObjectOpener(blobs))
	return objects
}

// NewStoredObjectOpener returns a function that opens the index objects in blobs, and downloads none.
func NewStoredObjectOpener(blobs *store.Store) catalog.FetchFunc {
	return func(_ context.Context, object index.Location) (io.ReadCloser, error) {
		file, isStored := blobs.AcquireHash(object.SHA256)
		if !isStored {
			return nil, store.ErrMissing
		}
		return objectReader{file.NewReader(), file}, nil
	}
}
