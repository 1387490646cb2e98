package rebuild

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

const (
	// maxChainLength limits the scratch files of a worker, which has one for each intermediate version.
	maxChainLength = 8
	// The time to apply one delta counts like the download of the package's size divided by stepCostDivisor.
	stepCostDivisor = 25
	// minPresentShare of a base's Installed-Size must exist. A delta avoids optional files unless they are large.
	minPresentShare = 0.7
	// xzBlockSize is the uncompressed size of a part, as dpkg-deb compresses by default.
	xzBlockSize = 24 << 20
)

// chain leads from a version that the machine has to a requested package.
type chain struct {
	// deltas are in the order of their application.
	deltas []chainDelta
	// base is the hash of the first delta's base. Its package is stored or installed, or both.
	base        index.Hash
	isInstalled bool
	// isBaseUnverified is set if only a rebuild can show whether the installed files exist.
	isBaseUnverified bool
	// lacksOptionalFiles is set if the base is only installed, and may lack some of its documentation.
	lacksOptionalFiles bool
	// isPending is set if the origin is still building the deltas. deltas then has one element without segments.
	isPending bool
}

// chainDelta holds the segments of one delta. The embedded entry is the first. An absent segment has Size zero.
type chainDelta struct {
	index.Entry
	Hints, Docs index.Entry
	// name has the fields of the path in the index.
	name deltapath.Name
}

// isPlainOnly reports whether the delta lacks the hints for the published form, as that of a zstd package does.
func (d chainDelta) isPlainOnly() bool { return d.name.Format > 1 && d.Size > 0 && d.Hints.Size == 0 }

// sumSizes counts the first segments, which every rebuild needs.
func (c chain) sumSizes() (size int64) {
	for _, entry := range c.deltas {
		size += entry.Size
	}
	return size
}

// LateDeltas supplies the deltas that the index lists as pending.
type LateDeltas interface {
	// Resolve returns the delta that has been built for pending. All segments are zero if there is none.
	Resolve(pending index.Entry) (segments [index.MaxDeltaSegmentCount]index.Entry, isKnown bool)
	// FetchResults returns once Resolve knows the deltas that are already built, or after a short timeout.
	FetchResults(ctx context.Context, pending []index.Entry)
	// WaitForAny returns once Resolve knows one of pending, or ctx ends.
	WaitForAny(ctx context.Context, pending []index.Entry)
	// SaveResults makes the results that Resolve has returned durable.
	SaveResults() error
}

// findChain returns the cheapest chain that yields form and is smaller than the package at location.
func (r *Rebuilder) findChain(location index.Location, form delta.Form) (chain, bool) {
	return r.searchChain(location, form, nil)
}

// listPendingDeltas returns the pending deltas that may give the package at location a chain, or a shorter one.
func (r *Rebuilder) listPendingDeltas(location index.Location) (pending []index.Entry) {
	if r.config.Mode == ModeOff {
		return nil
	}
	if _, isFound := r.searchChain(location, delta.FormPlain, &pending); !isFound {
		return nil
	}
	return pending
}

// waitForChain reports whether the pending deltas have given the package at location a chain that yields form.
// It returns false once none is pending, or ctx ends.
func (r *Rebuilder) waitForChain(
	ctx context.Context, location index.Location, form delta.Form, pending []index.Entry,
) bool {
	for len(pending) > 0 && ctx.Err() == nil {
		r.config.LateDeltas.WaitForAny(ctx, pending)
		// In this order, a result that arrives between the two searches is not missed.
		pending = r.listPendingDeltas(location)
		if _, isFound := r.findChain(location, form); isFound {
			return true
		}
	}
	return false
}

// ListAwaitedDeltas returns the pending deltas that may let the machine rebuild entry, unless it already can.
func (r *Rebuilder) ListAwaitedDeltas(entry index.Entry) []index.Entry {
	if r.config.Mode == ModeOff || r.config.Store.IsComplete(entry.SHA256) {
		return nil
	}
	location := index.Location{Blob: entry.Blob, Paths: []string{entry.Path}, Generation: entry.Generation}
	if _, isFound := r.findChain(location, delta.FormPublished); isFound {
		return nil
	}
	return r.listPendingDeltas(location)
}

// listDeltas returns the readable deltas that rebuild target. It omits those that are still being built if pending
// is nil. Otherwise it returns them with Size zero, and also appends them to *pending.
func (r *Rebuilder) listDeltas(target index.Hash, pending *[]index.Entry) (deltas []chainDelta) {
	for entry, err := range r.config.ListEntries(deltapath.FormatTargetPrefix(target)) {
		name, isValid := deltapath.Parse(entry.Path)
		if err != nil || !isValid || name.Format > delta.FormatVersion {
			continue
		}
		if firstPath, segment := deltapath.CutSegment(entry.Path); segment > 0 {
			// The paths are sorted, so the first segment precedes the others.
			switch last := len(deltas) - 1; {
			case last < 0 || deltas[last].Path != firstPath:
			case delta.Segment(segment) == delta.SegmentHints:
				deltas[last].Hints = entry
			default:
				deltas[last].Docs = entry
			}
			continue
		}
		found := chainDelta{Entry: entry, name: name}
		if deltapath.IsPending(entry) {
			switch segments, isKnown := r.config.LateDeltas.Resolve(entry); {
			case segments[delta.SegmentPatch].Size > 0:
				found.Entry = segments[delta.SegmentPatch]
				found.Hints, found.Docs = segments[delta.SegmentHints], segments[delta.SegmentDocs]
			case !isKnown && pending != nil:
				*pending = append(*pending, entry)
			default:
				continue
			}
		}
		deltas = append(deltas, found)
	}
	return deltas
}

// searchState is a chain whose base the machine may not have.
type searchState struct {
	chain
	// cost is in bytes. isShared is set if the base is a sibling, a package that is as new as the requested one.
	// A machine that has the sibling's base upgrades that too, so the deltas that lead to it cost nothing more.
	cost     int64
	isShared bool
}

// searchChain is findChain. With pending, the chain may have the deltas that it appends there, and the installed files
// of its base are not checked.
func (r *Rebuilder) searchChain(location index.Location, form delta.Form, pending *[]index.Entry) (chain, bool) {
	if !slices.ContainsFunc(location.Paths, func(path string) bool { return strings.HasSuffix(path, ".deb") }) {
		return chain{}, false
	}
	hasBase := func(state *searchState) bool {
		if pending == nil {
			return r.findBase(&state.chain, state.deltas[0].name)
		}
		_, isInstalled := r.installed.lookupPackage(state.deltas[0].name.Installed)
		return isInstalled || r.config.Store.IsComplete(state.base)
	}
	isVisited := map[index.Hash]bool{}
	for queue := []searchState{{chain: chain{base: location.SHA256}}}; len(queue) > 0; {
		slices.SortStableFunc(queue, func(a, b searchState) int { return cmp.Compare(a.cost, b.cost) })
		state := queue[0]
		if queue = queue[1:]; isVisited[state.base] {
			continue
		}
		if isVisited[state.base] = true; len(state.deltas) > 0 && hasBase(&state) {
			return state.chain, true
		}
		deltas := r.listDeltas(state.base, pending)
		for _, first := range deltas {
			if len(state.deltas) == 0 && form == delta.FormPublished && first.isPlainOnly() {
				continue
			}
			longer := searchState{
				chain: chain{deltas: append([]chainDelta{first}, state.deltas...), base: first.name.Base},
				cost:  state.cost + location.Size/stepCostDivisor, isShared: state.isShared,
			}
			if !state.isShared {
				longer.cost += first.Size
			}
			if len(state.deltas) == 0 && len(deltas) > 1 {
				longer.isShared = r.config.LookupGeneration(longer.base) >= location.Generation
			}
			if longer.sumSizes() < location.Size && len(longer.deltas) <= maxChainLength {
				queue = append(queue, longer)
			}
		}
	}
	return chain{}, false
}

// findBase sets the fields of c that describe the base of the delta with name, and reports whether that is usable.
// A part fails if one of its files is missing, so a package of one part needs every required file.
func (r *Rebuilder) findBase(c *chain, name deltapath.Name) bool {
	installed, isInstalled := r.installed.lookupPackage(name.Installed)
	c.isInstalled = isInstalled
	if isStored := r.config.Store.IsComplete(name.Base); isStored || !isInstalled {
		return isStored
	}
	files := r.installed.checkFiles(installed)
	c.isBaseUnverified, c.lacksOptionalFiles = !files.isListed, files.lacksOptional || !files.isListed
	if !files.lacksRequired && !files.lacksOptional {
		return true
	}
	hasOnePart := installed.Size > 0 && installed.Size <= xzBlockSize
	hasMostBytes := files.presentBytes > 0 && float64(files.presentBytes) >= minPresentShare*float64(installed.Size)
	return hasMostBytes && (!files.lacksRequired || !hasOnePart)
}
