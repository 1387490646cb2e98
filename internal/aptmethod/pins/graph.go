package pins

import (
	"slices"

	"pkgswarm/internal/format/debian"
)

// packageState is one package of one architecture. Either of its versions may be nil.
type packageState struct {
	// name has an architecture only if that is foreign.
	name                 string
	installed, candidate *debian.RelatedPackage
	// isBlocked is set if the candidate needs a withdrawn file.
	isBlocked bool
}

// hasNewCandidate reports whether the candidate needs a download.
func (p *packageState) hasNewCandidate() bool {
	return p.candidate != nil && (p.installed == nil || p.installed.Version != p.candidate.Version)
}

// packageGraph finds the candidates that need a withdrawn file. It does no I/O. It takes the choice among
// alternatives from apt's plan, and also covers the upgrades that only another frontend would make.
type packageGraph struct {
	nativeArchitecture string
	installsRecommends bool
	installsSuggests   bool
	// plannedDownloads has the name of each package that a full upgrade without pins downloads.
	plannedDownloads map[string]string
	packages         map[string]*packageState
	// providers maps a name to the packages of which a version has or provides it.
	providers map[string][]*packageState
	// relevantPackages are installed or essential, or may be installed for another of them.
	relevantPackages []*packageState
	isRelevant       map[*packageState]bool
	hasChanged       bool
}

func newPackageGraph(nativeArchitecture string, installsRecommends bool) *packageGraph {
	return &packageGraph{
		nativeArchitecture: nativeArchitecture, installsRecommends: installsRecommends,
		packages: map[string]*packageState{}, providers: map[string][]*packageState{},
		isRelevant: map[*packageState]bool{},
	}
}

func (g *packageGraph) resolveArchitecture(architecture string) string {
	if architecture == "all" || architecture == "native" {
		return g.nativeArchitecture
	}
	return architecture
}

func (g *packageGraph) formatName(version *debian.RelatedPackage) string {
	if g.resolveArchitecture(version.Architecture) == g.nativeArchitecture {
		return version.Name
	}
	return version.Name + ":" + version.Architecture
}

// addVersion records version as its package's candidate, unless it is installed.
func (g *packageGraph) addVersion(version *debian.RelatedPackage) {
	name := g.formatName(version)
	if g.packages[name] == nil {
		g.packages[name] = &packageState{name: name}
	}
	state := g.packages[name]
	if version.IsInstalled {
		state.installed = version
	} else {
		state.candidate = version
	}
	if version.IsInstalled || version.IsEssential && name == version.Name {
		g.markRelevant(state)
	}
	for group := range (debian.RelationField(version.Name+",") + version.Provides).Groups() {
		g.providers[group[0].Name] = append(g.providers[group[0].Name], state)
	}
}

func (g *packageGraph) markRelevant(state *packageState) {
	if !g.isRelevant[state] {
		g.isRelevant[state], g.relevantPackages, g.hasChanged = true, append(g.relevantPackages, state), true
	}
}

func (g *packageGraph) markBlocked(state *packageState) {
	if !state.isBlocked && state.hasNewCandidate() {
		state.isBlocked, g.hasChanged = true, true
	}
}

// blockCandidates sets isBlocked for each relevant candidate that is withdrawn, or whose installation would install,
// upgrade or remove a blocked package.
func (g *packageGraph) blockCandidates(isWithdrawn func(string) bool) {
	for _, state := range g.packages {
		state.isBlocked = state.hasNewCandidate() && isWithdrawn(state.candidate.SHA256)
	}
	for g.hasChanged = true; g.hasChanged; {
		g.hasChanged = false
		for _, state := range g.relevantPackages {
			if state.isBlocked && state.installed != nil {
				g.protectInstalledVersion(state)
			} else if !state.isBlocked && state.hasNewCandidate() && g.needsBlockedPackage(state) {
				g.markBlocked(state)
			}
		}
	}
}

// protectInstalledVersion blocks the candidates that are incompatible with the installed version of kept.
func (g *packageGraph) protectInstalledVersion(kept *packageState) {
	for group := range kept.installed.Depends.Groups() {
		if g.isSatisfiedWithPins(kept.installed, group) {
			continue
		}
		for _, relation := range group {
			for _, provider := range g.providers[relation.Name] {
				if g.satisfiesDependency(provider.installed, kept.installed, relation) {
					g.markBlocked(provider)
				}
			}
		}
	}
	for group := range (debian.RelationField(kept.installed.Name+",") + kept.installed.Conflicts).Groups() {
		for _, other := range g.providers[group[0].Name] {
			if other != kept && other.candidate != nil && needsUpgradeOf(other.candidate, kept) {
				g.markBlocked(other)
			}
		}
	}
}

// needsUpgradeOf reports whether version can be installed beside the candidate of kept, but not its installed version.
func needsUpgradeOf(version *debian.RelatedPackage, kept *packageState) bool {
	return areInConflict(version, kept.installed) && !areInConflict(version, kept.candidate)
}

func areInConflict(a, b *debian.RelatedPackage) bool {
	if a.Name == b.Name {
		return a.MultiArch != "same" || b.MultiArch != "same" || a.Version != b.Version
	}
	return declaresConflict(a, b) || declaresConflict(b, a)
}

func declaresConflict(owner, other *debian.RelatedPackage) bool {
	for group := range owner.Conflicts.Groups() {
		if group[0].IsSatisfiedBy(other) {
			return true
		}
	}
	return false
}

// needsBlockedPackage reports whether a relation of the candidate of state leads apt to a blocked one.
func (g *packageGraph) needsBlockedPackage(state *packageState) bool {
	owner := state.candidate
	for group := range owner.Conflicts.Groups() {
		if slices.ContainsFunc(g.providers[group[0].Name], func(other *packageState) bool {
			return other.isBlocked && other.installed != nil && needsUpgradeOf(owner, other)
		}) {
			return true
		}
	}
	for group := range owner.Depends.Groups() {
		if selectsBlocked, needsKept := g.followGroup(owner, group); selectsBlocked || needsKept {
			return true
		}
	}
	for group := range g.listRecommendations(owner).Groups() {
		if !g.isIgnoredRecommendation(state, group) {
			if selectsBlocked, _ := g.followGroup(owner, group); selectsBlocked {
				return true
			}
		}
	}
	return false
}

// listRecommendations returns the optional relations of version that apt installs.
func (g *packageGraph) listRecommendations(version *debian.RelatedPackage) (relations debian.RelationField) {
	if g.installsRecommends {
		relations = version.Recommends
	}
	if g.installsSuggests {
		relations += "," + version.Suggests
	}
	return relations
}

// isRejectedByPlan reports whether apt's plan has the version owner, but not the candidate of provider.
func (g *packageGraph) isRejectedByPlan(owner *debian.RelatedPackage, provider *packageState) bool {
	_, hasOwner := g.plannedDownloads[g.formatName(owner)]
	_, hasProvider := g.plannedDownloads[provider.name]
	return hasOwner && !owner.IsInstalled && !hasProvider
}

// selectPinnedVersion returns the version of an installed provider beside owner after an upgrade with pins, or nil.
func (g *packageGraph) selectPinnedVersion(
	owner *debian.RelatedPackage, provider *packageState,
) *debian.RelatedPackage {
	if provider.installed == nil || provider.isBlocked || provider.candidate == nil ||
		g.isRejectedByPlan(owner, provider) {
		return provider.installed
	}
	return provider.candidate
}

// isIgnoredRecommendation reports whether the installed version has a part of group as an unmet recommendation.
func (g *packageGraph) isIgnoredRecommendation(state *packageState, group []debian.Relation) bool {
	if state.installed == nil {
		return false
	}
	for earlierGroup := range g.listRecommendations(state.installed).Groups() {
		if slices.ContainsFunc(earlierGroup, func(earlier debian.Relation) bool {
			return slices.ContainsFunc(group, func(later debian.Relation) bool { return later.Name == earlier.Name })
		}) {
			return !g.isSatisfiedWithPins(state.installed, earlierGroup)
		}
	}
	return false
}

// followGroup finds the new packages that apt may select for group: the providers of its first available alternative.
// needsKept is set if the candidate of a kept package would satisfy an earlier one.
func (g *packageGraph) followGroup(
	owner *debian.RelatedPackage, group []debian.Relation,
) (selectsBlocked, needsKept bool) {
	if g.isSatisfiedWithPins(owner, group) {
		return false, false
	}
	for _, relation := range group {
		isAvailable, hasEarlierKept := false, needsKept
		for _, provider := range g.providers[relation.Name] {
			switch {
			case !g.satisfiesDependency(provider.candidate, owner, relation):
			case !hasEarlierKept && g.isRejectedByPlan(owner, provider):
			case provider.installed != nil:
				needsKept = true
			default:
				g.markRelevant(provider)
				isAvailable, selectsBlocked = true, selectsBlocked || provider.isBlocked
			}
		}
		if isAvailable {
			return selectsBlocked, hasEarlierKept
		}
	}
	return false, needsKept
}

// isSatisfiedWithPins reports whether group needs no new package.
func (g *packageGraph) isSatisfiedWithPins(owner *debian.RelatedPackage, group []debian.Relation) bool {
	return slices.ContainsFunc(group, func(relation debian.Relation) bool {
		return slices.ContainsFunc(g.providers[relation.Name], func(provider *packageState) bool {
			return g.satisfiesDependency(g.selectPinnedVersion(owner, provider), owner, relation)
		})
	})
}

// satisfiesDependency reports whether version, which may be nil, satisfies the relation of owner.
func (g *packageGraph) satisfiesDependency(version, owner *debian.RelatedPackage, relation debian.Relation) bool {
	if version == nil || !relation.IsSatisfiedBy(version) {
		return false
	}
	switch architecture := g.resolveArchitecture(version.Architecture); relation.Architecture {
	case "any":
		return true
	case "":
		return version.MultiArch == "foreign" || architecture == g.resolveArchitecture(owner.Architecture)
	default:
		return architecture == g.resolveArchitecture(relation.Architecture)
	}
}
