package retention

import (
	"context"
	"io"
	"maps"
	"slices"

	"pkgswarm/internal/format/index"
)

// listNamedRetiredLists returns the retired lists that the head names for the loaded sections, by section name.
func (r *Regenerator) listNamedRetiredLists() map[string]index.Blob {
	head, _ := r.config.Catalog.Head()
	lists := map[string]index.Blob{}
	for _, name := range r.config.Catalog.LoadedSections() {
		if section, _ := head.FindSection(name); section.Retired.Size > 0 {
			lists[name] = section.Retired
		}
	}
	return lists
}

// listRetiredLists returns the current retired lists that the catalog is known to give.
func (r *Regenerator) listRetiredLists() []derivedObject {
	head, _ := r.config.Catalog.Head()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.retiredLists = slices.DeleteFunc(r.retiredLists, func(list derivedObject) bool {
		return !slices.ContainsFunc(head.Sections, func(section index.Section) bool {
			return section.Retired == list.Blob
		})
	})
	return slices.Clone(r.retiredLists)
}

// runRetiredListChecks offers each new retired list after a trial regeneration, which fails in a
// catalog that has skipped a generation.
func (r *Regenerator) runRetiredListChecks(ctx context.Context) {
	checked, current := map[string]index.Blob{}, map[string]index.Blob{}
	hasNewList := func() bool {
		current = r.listNamedRetiredLists()
		return !maps.Equal(current, checked)
	}
	for ; r.changes.WaitUntil(ctx, hasNewList) == nil && ctx.Err() == nil; checked = current {
		for name, blob := range current {
			if checked[name] == blob || r.config.Store.IsComplete(blob.SHA256) {
				continue
			}
			if encoded, _ := r.config.Catalog.RegenerateRetiredList(name); encoded == nil {
				continue
			}
			writeContent := func(output io.Writer) error {
				encoded, err := r.config.Catalog.RegenerateRetiredList(name)
				if err == nil {
					_, err = output.Write(encoded)
				}
				return err
			}
			r.mutex.Lock()
			r.retiredLists = append(r.retiredLists, derivedObject{blob, writeContent})
			r.mutex.Unlock()
			r.OfferObjects()
		}
	}
}
