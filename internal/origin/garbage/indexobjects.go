package garbage

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// Peers may still be fetching the objects of a superseded head. The origin keeps those of the last
// one, and of up to MaxSupersededHeadCount that were current within supersededHeadRetention.
const (
	// MaxSupersededHeadCount limits the superseded heads whose objects stay.
	MaxSupersededHeadCount  = 8
	supersededHeadRetention = 10 * time.Minute
)

// indexObjects lists the snapshots, deltas, histories and retired lists that the origin keeps.
type indexObjects struct {
	mutex      sync.Mutex
	generation uint64
	current    []index.Location
	// superseded has the oldest head first.
	superseded []supersededHead
}

type supersededHead struct {
	objects []index.Location
	endTime time.Time
}

// ListIndexObjects returns the objects of the catalog's head, and all objects to keep.
func (c *Collector) ListIndexObjects(ctx context.Context) (current []index.Location, kept []index.Blob) {
	objects := &c.indexObjects
	objects.mutex.Lock()
	defer objects.mutex.Unlock()
	head, _ := c.Catalog.Head()
	if head.Generation != objects.generation {
		objects.generation = head.Generation
		objects.superseded = append(objects.superseded, supersededHead{objects.current, time.Now()})
	}
	for len(objects.superseded) > MaxSupersededHeadCount ||
		len(objects.superseded) > 1 && time.Since(objects.superseded[0].endTime) > supersededHeadRetention {
		objects.superseded = objects.superseded[1:]
	}
	// Without a lost history the list omits that history's deltas, which no peer can find either.
	objects.current, _ = catalog.ListObjects(ctx, head, c.openObject)
	for _, listed := range append([]supersededHead{{objects: objects.current}}, objects.superseded...) {
		for _, object := range listed.objects {
			kept = append(kept, object.Blob)
		}
	}
	slices.SortFunc(kept, func(a, b index.Blob) int { return slices.Compare(a.SHA256[:], b.SHA256[:]) })
	return objects.current, slices.Compact(kept)
}

func (c *Collector) openObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	return c.Store.OpenContent(object.SHA256)
}
