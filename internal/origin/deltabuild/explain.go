package deltabuild

import (
	"cmp"
	"fmt"
	"math"
	"os"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// reasonSuffix turns the name of an empty result into that of the file with its cause.
const reasonSuffix = ".reason"

// describeSaving explains why a delta of deltaSize bytes fails savesEnough.
func describeSaving(deltaSize, targetSize int64) string {
	return fmt.Sprintf("a delta must save %.0f%% and %d bytes, but has %d of the package's %d",
		100*(1-maxSizeRatio), minSavedBytes, deltaSize, targetSize)
}

// ExplainResult returns why pair, whose build is not pending, has no delta, or "" if it has one.
func (b *Builder) ExplainResult(pair Pair) string {
	if !savesEnough(0, pair.Target.Size) {
		return fmt.Sprintf("the package has less than %d bytes", minSavedBytes)
	}
	if info, err := os.Stat(b.formatResultPath(pair)); err == nil && info.Size() > 0 {
		return ""
	} else if err == nil {
		reason, _ := os.ReadFile(b.formatResultPath(pair) + reasonSuffix) // An earlier release wrote none.
		return cmp.Or(string(reason), "its delta saves too little, or cannot reproduce the compression")
	}
	if target, err := os.Open(b.config.FormatPath(pair.Target.SHA256)); err == nil {
		defer target.Close()
		if err := b.CheckTarget(target, pair.Target.Size); err != nil {
			return err.Error()
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if failure := b.failures[pair.ID()]; failure.err != nil {
		return fmt.Sprintf("the build from %s failed: %v", pair.Base.Path, failure.err)
	}
	return "its delta is not built yet"
}

// ListNewestPackages returns the live packages that are not yet published or, without any, those published last.
func (i *Inventory) ListNewestPackages() (newest []index.Entry) {
	var newestGeneration uint64
	for _, packages := range i.versions {
		for _, pkg := range packages {
			generation := cmp.Or(pkg.Generation, math.MaxUint64)
			if pkg.IsLive && generation > newestGeneration {
				newest, newestGeneration = nil, generation
			}
			if pkg.IsLive && generation == newestGeneration {
				newest = append(newest, pkg.Entry)
			}
		}
	}
	return newest
}

// ListDeltaTargets returns the set of the contents that Deltas rebuild.
func (i *Inventory) ListDeltaTargets() map[deltapath.ShortHash]bool {
	targets := map[deltapath.ShortHash]bool{}
	for target := range i.groupDeltas() {
		targets[target] = true
	}
	return targets
}
