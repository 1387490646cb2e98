// Package deltabuild selects the deltas that a generation should have, and builds them in worker processes.
//
// The selection is a function of the catalog and the publish, and each result is a file in one directory. A crash
// therefore loses only the builds in progress.
package deltabuild

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"unicode"

	"pault.ag/go/debian/version"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

const (
	// A delta, or a chain of them, is kept if it has at most maxSizeRatio of its target's bytes and saves at least
	// minSavedBytes, which is about the cost of its index entry and of a rebuild's process on a fast link.
	maxSizeRatio  = 0.85
	minSavedBytes = 8 << 10
	// maxFamilySize bounds the search for a base with another name. A larger family is not one package.
	maxFamilySize = 256
	// maxDirectCount limits the deltas from the versions before a package's base. Machines that lag further use
	// a chain.
	maxDirectCount = 2
	// minSiblingSize is the size from which a package gets a delta from a sibling.
	minSiblingSize = 1 << 20
)

// savesEnough reports whether deltas of deltaSize bytes are worth publishing for a package of targetSize bytes.
func savesEnough(deltaSize, targetSize int64) bool {
	return float64(deltaSize) <= maxSizeRatio*float64(targetSize) && targetSize-deltaSize >= minSavedBytes
}

// Package is a .deb file that is live or retained.
type Package struct {
	// Generation is zero for content that is not yet published.
	index.Entry
	IsLive bool
	// RetiredGeneration is zero unless a published generation has retired the package.
	RetiredGeneration uint64
}

// Pair names the two files of a delta.
type Pair struct {
	Base, Target index.Entry
	// IsAlternative is set unless the pair is the first of [Inventory.ListPairs]. Such a delta only makes some
	// machines' download smaller still.
	IsAlternative bool
}

// PairID identifies the contents of a [Pair].
type PairID struct {
	Base, Target index.Hash
}

// ID returns the hashes of p.
func (p Pair) ID() PairID { return PairID{p.Base.SHA256, p.Target.SHA256} }

// Inventory holds the packages and the deltas of the generation that is being built. It omits withdrawn packages.
type Inventory struct {
	// MinGeneration is the first generation whose packages and deltas are recent enough.
	MinGeneration uint64
	// Deltas are the live entries below [deltapath.Prefix], except for those in Pending. The Generation of a new one
	// is zero.
	Deltas, Pending []index.Entry
	// ReadEpoch, unless nil, returns the epoch of a package's version, which its file name omits.
	ReadEpoch func(index.Entry) uint
	// ListIndexChanges, unless nil, describes the Packages files that the generation changes.
	ListIndexChanges func() []IndexChange

	// versions groups the packages by name and architecture. Its keys have no version.
	versions map[fileName][]Package
	// families groups those keys by architecture and by name without its numbers.
	families map[string][]fileName
}

// fileName holds the fields of NAME_VERSION_ARCHITECTURE.deb.
type fileName struct {
	name, version, architecture string
}

func parseFileName(archivePath string) (fileName, bool) {
	stem, isPackage := strings.CutSuffix(path.Base(archivePath), ".deb")
	fields := strings.Split(stem, "_")
	if !isPackage || len(fields) != 3 {
		return fileName{}, false
	}
	// An archive's file names omit the epoch. Those in apt's cache have it.
	_, withoutEpoch, hasEpoch := strings.Cut(fields[1], "%3a")
	if hasEpoch {
		fields[1] = withoutEpoch
	}
	return fileName{fields[0], fields[1], fields[2]}, true
}

// formatFamily replaces each number in the name with 0, and appends the architecture.
func (f fileName) formatFamily() string {
	family := make([]byte, 0, 128)
	for _, character := range []byte(f.name) {
		if character < '0' || character > '9' {
			family = append(family, character)
		} else if len(family) == 0 || family[len(family)-1] != '0' {
			family = append(family, '0')
		}
	}
	return string(append(append(family, '_'), f.architecture...))
}

// AddPackage ignores a file whose name is not that of a binary package.
func (i *Inventory) AddPackage(pkg Package) {
	name, isPackage := parseFileName(pkg.Path)
	if !isPackage {
		return
	}
	if i.families == nil {
		i.versions = map[fileName][]Package{}
		i.families = map[string][]fileName{}
	}
	name.version = ""
	if i.versions[name] == nil {
		family := name.formatFamily()
		i.families[family] = append(i.families[family], name)
	}
	i.versions[name] = append(i.versions[name], pkg)
}

// listCandidates returns the packages of the family of name, or only those called name if the family is too large.
func (i *Inventory) listCandidates(name fileName) (candidates []Package) {
	family := i.families[name.formatFamily()]
	if len(family) > maxFamilySize {
		name.version = ""
		return i.versions[name]
	}
	for _, member := range family {
		candidates = append(candidates, i.versions[member]...)
	}
	return candidates
}

// The ranks of a candidate for a base, from the worst to the best.
const (
	// rankLowerEpoch is a version that only its epoch makes lower than the target's.
	rankLowerEpoch = iota
	// rankSimilarName is a lower version whose name differs only in numbers, as those of kernels and libraries do.
	rankSimilarName
	rankSameName
)

// rankedBase is a candidate for a base.
type rankedBase struct {
	Package
	rank    int
	version version.Version
}

// listBases returns the usable versions that were published before target: the best rank first, and within it the
// highest version.
func (i *Inventory) listBases(target index.Entry) (bases []rankedBase) {
	targetName, isPackage := parseFileName(target.Path)
	targetVersion, err := version.Parse(targetName.version)
	if !isPackage || err != nil {
		return nil
	}
	for _, candidate := range i.listCandidates(targetName) {
		if candidate.Generation == 0 || target.Generation != 0 && candidate.Generation >= target.Generation {
			continue
		}
		name, _ := parseFileName(candidate.Path)
		base := rankedBase{Package: candidate}
		if base.version, err = version.Parse(name.version); err != nil {
			continue
		}
		isLower, isSameName := version.Compare(base.version, targetVersion) < 0, name.name == targetName.name
		switch {
		case isLower && isSameName:
			base.rank = rankSameName
		case isLower:
			base.rank = rankSimilarName
		case isSameName && i.ReadEpoch != nil && i.ReadEpoch(candidate.Entry) < i.ReadEpoch(target):
			base.rank = rankLowerEpoch
		default:
			continue
		}
		bases = append(bases, base)
	}
	slices.SortStableFunc(bases, func(a, b rankedBase) int {
		return cmp.Or(b.rank-a.rank, version.Compare(b.version, a.version))
	})
	return bases
}

// SelectBase returns the highest version of the best rank among those that were published before target.
func (i *Inventory) SelectBase(target index.Entry) (base index.Entry, isFound bool) {
	if bases := i.listBases(target); len(bases) > 0 {
		return bases[0].Entry, true
	}
	return base, false
}

// ListPairs returns the deltas for a new target: first those from the versions that its suites listed before, then the
// one from [Inventory.SelectBase], and then the direct ones from the versions before that, which lagging machines have.
func (i *Inventory) ListPairs(target index.Entry) (pairs []Pair) {
	bases := i.listBases(target)
	addPair := func(base index.Entry) {
		if !slices.ContainsFunc(pairs, func(pair Pair) bool { return pair.Base.SHA256 == base.SHA256 }) {
			pairs = append(pairs, Pair{Base: base, Target: target, IsAlternative: len(pairs) > 0})
		}
	}
	for _, base := range i.listSuiteBases(target, bases) {
		addPair(base)
	}
	bases = slices.CompactFunc(bases, func(a, b rankedBase) bool { return version.Compare(a.version, b.version) == 0 })
	for baseIndex, base := range bases[:min(len(bases), 1+maxDirectCount)] {
		isExpired := base.RetiredGeneration != 0 && base.RetiredGeneration < i.MinGeneration
		if base.rank != bases[0].rank || base.SHA256 == target.SHA256 || baseIndex > 0 && isExpired {
			break
		}
		addPair(base.Entry)
	}
	return pairs
}

// ListSiblingPairs returns deltas between those of the new packages that are probably two builds of one library,
// such as libwebkit2gtk-4.1-0 and libwebkitgtk-6.0-4. A machine that upgrades both needs their common change once.
// Siblings have the same directory, version, architecture and letters in their names, and a similar size.
func ListSiblingPairs(packages []index.Entry) (pairs []Pair) {
	firstSiblings := map[fileName]index.Entry{}
	for _, target := range slices.SortedFunc(slices.Values(packages), func(a, b index.Entry) int {
		return cmp.Compare(path.Base(a.Path), path.Base(b.Path))
	}) {
		name, isPackage := parseFileName(target.Path)
		if !isPackage || target.Size < minSiblingSize {
			continue
		}
		name.name = path.Dir(target.Path) + "/" + strings.Join(strings.FieldsFunc(name.name, func(character rune) bool {
			return !unicode.IsLetter(character)
		}), "")
		if base, isFound := firstSiblings[name]; !isFound {
			firstSiblings[name] = target
		} else if base.SHA256 != target.SHA256 && 2*min(base.Size, target.Size) >= max(base.Size, target.Size) {
			pairs = append(pairs, Pair{Base: base, Target: target, IsAlternative: true})
		}
	}
	return pairs
}

// groupDeltas maps each target to the first segments of its deltas.
func (i *Inventory) groupDeltas() map[deltapath.ShortHash][]index.Entry {
	deltas := map[deltapath.ShortHash][]index.Entry{}
	for _, entry := range i.Deltas {
		if name, isValid := deltapath.Parse(entry.Path); isValid && name.Segment == 0 {
			deltas[name.Target] = append(deltas[name.Target], entry)
		}
	}
	return deltas
}

func (i *Inventory) isRecent(entry index.Entry) bool {
	return entry.Generation == 0 || entry.Generation >= i.MinGeneration
}

// iterateRecentPackages yields the live packages that should have deltas.
func (i *Inventory) iterateRecentPackages(yield func(index.Entry) bool) {
	for _, packages := range i.versions {
		for _, pkg := range packages {
			if pkg.IsLive && i.isRecent(pkg.Entry) && savesEnough(0, pkg.Size) && !yield(pkg.Entry) {
				return
			}
		}
	}
}

// MatchPending returns the pair of each path in Pending whose packages are both retained.
func (i *Inventory) MatchPending() map[string]Pair {
	pairs := map[string]Pair{}
	if len(i.Pending) == 0 {
		return pairs
	}
	contents := map[deltapath.ShortHash]*Package{}
	for _, entry := range i.Pending {
		name, _ := deltapath.Parse(entry.Path)
		contents[name.Target], contents[deltapath.Shorten(name.Base)] = nil, nil
	}
	for _, packages := range i.versions {
		for packageIndex := range packages {
			shortHash := deltapath.Shorten(packages[packageIndex].SHA256)
			if known, isNeeded := contents[shortHash]; isNeeded && (known == nil || !known.IsLive) {
				contents[shortHash] = &packages[packageIndex]
			}
		}
	}
	for _, entry := range i.Pending {
		name, _ := deltapath.Parse(entry.Path)
		base, target := contents[deltapath.Shorten(name.Base)], contents[name.Target]
		if base != nil && target != nil && base.SHA256 == name.Base && i.isRecent(target.Entry) {
			selected, _ := i.SelectBase(target.Entry)
			pairs[entry.Path] = Pair{
				Base: base.Entry, Target: target.Entry, IsAlternative: selected.SHA256 != name.Base,
			}
		}
	}
	return pairs
}

// ListMissingPairs returns the pairs of Pending, all those of each new content, and one for each other recent content
// that has a base and no delta. The first include superseded targets, through which lagging machines' chains lead.
func (i *Inventory) ListMissingPairs() (pairs []Pair) {
	deltas := i.groupDeltas()
	for _, pair := range i.MatchPending() {
		pairs = append(pairs, pair)
		deltas[deltapath.Shorten(pair.Target.SHA256)] = nil
	}
	var newPackages []index.Entry
	for target := range i.iterateRecentPackages {
		shortHash := deltapath.Shorten(target.SHA256)
		if _, isCovered := deltas[shortHash]; isCovered {
			continue
		}
		targetPairs := i.ListPairs(target)
		if len(targetPairs) == 0 {
			continue
		}
		deltas[shortHash] = nil
		if target.Generation == 0 {
			pairs, newPackages = append(pairs, targetPairs...), append(newPackages, target)
		} else {
			pairs = append(pairs, targetPairs[0])
		}
	}
	return append(pairs, ListSiblingPairs(newPackages)...)
}

// ListObsoletePaths returns the deltas that are older than MinGeneration, or in no shortest chain that
// leads to a live package and saves enough. The deltas of pendingPairs count as empty, but replace no chain.
func (i *Inventory) ListObsoletePaths(pendingPairs []Pair) (paths []string) {
	deltas := i.groupDeltas()
	isUsed := map[string]bool{}
	markChains := func(target index.Hash, packageSize int64) {
		if len(deltas[deltapath.Shorten(target)]) == 0 {
			return
		}
		chainSizes := map[index.Hash]int64{target: 0}
		for queue := []index.Hash{target}; len(queue) > 0; queue = queue[1:] {
			for _, entry := range deltas[deltapath.Shorten(queue[0])] {
				name, _ := deltapath.Parse(entry.Path)
				chainSize := chainSizes[queue[0]] + entry.Size
				if _, isReached := chainSizes[name.Base]; !isReached && i.isRecent(entry) &&
					savesEnough(chainSize, packageSize) {
					isUsed[entry.Path], chainSizes[name.Base], queue = true, chainSize, append(queue, name.Base)
				}
			}
		}
	}
	for target := range i.iterateRecentPackages {
		markChains(target.SHA256, target.Size)
	}
	for _, pair := range pendingPairs {
		markChains(pair.Base.SHA256, pair.Target.Size)
	}
	for _, entry := range i.Deltas {
		if firstPath, _ := deltapath.CutSegment(entry.Path); !isUsed[firstPath] {
			paths = append(paths, entry.Path)
		}
	}
	return paths
}
