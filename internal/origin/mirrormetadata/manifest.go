package mirrormetadata

import (
	"context"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/storage/catalog"
)

// objectKind selects what a Writer does with an object.
type objectKind int

const (
	// retiredObject is kept for one more generation, but is not written.
	retiredObject objectKind = iota + 1
	storedBlob
	pieceHashList
)

// manifest lists the content of a metadata directory for one generation.
type manifest struct {
	head    index.Head
	objects map[index.Hash]objectKind
	deltas  []index.Entry
}

// viewCatalog calls read with one generation. read must not access the archive, which could keep the view open forever.
func (e *Writer) viewCatalog(ctx context.Context, read func(catalog.Reader) error) error {
	defer archiveaccess.Suspend(ctx)()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return e.Catalog.View(read)
}

func (e *Writer) buildManifest(ctx context.Context) (*manifest, error) {
	built, indexObjects := &manifest{}, e.ListIndexObjects(ctx)
	return built, e.viewCatalog(ctx, func(view catalog.Reader) (err error) {
		built.head, _ = view.Head()
		for _, object := range built.head.Objects() {
			indexObjects = append(indexObjects, object.Blob)
		}
		for entry, err := range view.Entries(deltapath.Prefix) {
			if err != nil {
				return err
			}
			if !deltapath.IsPending(entry) {
				built.deltas = append(built.deltas, entry)
			}
		}
		built.objects, err = listObjects(view, indexObjects)
		return err
	})
}

func listObjects(view catalog.Reader, indexObjects []index.Blob) (map[index.Hash]objectKind, error) {
	objects := map[index.Hash]objectKind{}
	addBlob := func(blob index.Blob, isRetired bool) {
		blobKind, listKind := storedBlob, pieceHashList
		if isRetired {
			blobKind, listKind = retiredObject, retiredObject
		}
		if !blob.Key.IsNumbered() {
			objects[blob.SHA256] = max(objects[blob.SHA256], blobKind)
		}
		if blob.NeedsPieceHashes() {
			objects[blob.PieceRoot] = max(objects[blob.PieceRoot], listKind)
		}
	}
	for _, object := range indexObjects {
		addBlob(object, false)
	}
	for record, err := range view.Records("") {
		if err != nil {
			return nil, err
		}
		if record.Retired && record.RetiredGeneration < view.Generation() {
			continue
		}
		addBlob(record.Blob, record.Retired)
		for _, patch := range record.Patches {
			addBlob(patch.Blob, record.Retired)
		}
	}
	return objects, nil
}
