package rebuild

import (
	"slices"
	"strings"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

const (
	// maxChainLength limits the scratch files of a worker, which has one for each intermediate version.
	maxChainLength = 8
	// minPresentShare of a base's Installed-Size must exist. A delta avoids optional files unless they are large.
	minPresentShare = 0.7
)

// chain leads from a version that the machine has to a requested package.
type chain struct {
	// deltas are in the order of their application.
	deltas []index.Entry
	// base is the hash of the first delta's base. Its package is stored or installed, or both.
	base        index.Hash
	isInstalled bool
	// isBaseUnverified is set if only a rebuild can show whether the installed files exist.
	isBaseUnverified bool
}

func (c chain) sumSizes() (size int64) {
	for _, entry := range c.deltas {
		size += entry.Size
	}
	return size
}

// findChain returns a chain with the fewest deltas among those that are smaller than the package at location.
func (r *Rebuilder) findChain(location index.Location) (chain, bool) {
	if !slices.ContainsFunc(location.Paths, func(path string) bool { return strings.HasSuffix(path, ".deb") }) {
		return chain{}, false
	}
	isVisited := map[index.Hash]bool{location.SHA256: true}
	for queue := []chain{{base: location.SHA256}}; len(queue) > 0; queue = queue[1:] {
		for entry, err := range r.config.ListEntries(deltapath.FormatTargetPrefix(queue[0].base)) {
			name, isValid := deltapath.Parse(entry.Path)
			longer := chain{deltas: append([]index.Entry{entry}, queue[0].deltas...), base: name.Base}
			if err != nil || !isValid || isVisited[name.Base] || entry.Size == 0 || longer.sumSizes() >= location.Size {
				continue
			}
			isVisited[name.Base] = true
			if r.findBase(&longer, name, location.Size) {
				return longer, true
			}
			if len(longer.deltas) < maxChainLength {
				queue = append(queue, longer)
			}
		}
	}
	return chain{}, false
}

// findBase sets the fields of c that describe the base of the delta with name, and reports whether that is usable for
// a package of targetSize bytes. A part fails if one of its files is missing, so a package of one part needs every
// required file.
func (r *Rebuilder) findBase(c *chain, name deltapath.Name, targetSize int64) bool {
	installed, isInstalled := r.installed.lookupPackage(name.Installed)
	c.isInstalled = isInstalled
	if isStored := r.config.Store.IsComplete(name.Base); isStored || !isInstalled {
		return isStored
	}
	files := r.installed.checkFiles(installed)
	c.isBaseUnverified = !files.isListed
	if !files.lacksRequired && !files.lacksOptional {
		return true
	}
	hasMostBytes := files.presentBytes > 0 && float64(files.presentBytes) >= minPresentShare*float64(installed.Size)
	return hasMostBytes && (!files.lacksRequired || targetSize > typicalPartSize)
}
