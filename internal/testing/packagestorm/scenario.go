package packagestorm

import (
	"maps"
	"slices"

	"pkgswarm/internal/testing/workload"
)

const (
	desktopShare = 0.7
	// omittedShare of a profile's packages that are not essential are not installed.
	omittedShare = 0.2
	// storingShare of the machines store the file of each installed package. minimalShare of the others exclude
	// documentation and locales.
	storingShare = 0.5
	minimalShare = 0.1
	// chainShare of the sources change twice, if the pool has a third version.
	chainShare = 0.5
	// A draw of sources ends within sizeTolerance of a generation's size above its goal.
	sizeTolerance = 0.25
)

// machine adds the bases to a machine of the trace.
type machine struct {
	storesPackages, isMinimal bool
}

// scenario is a pure function of the pool and the options. The trace's package indexes refer to pairs.
type scenario struct {
	*workload.Trace
	pairs []packagePair
	// changeGenerations holds the generation that publishes the new version of each pair.
	changeGenerations []int
	// earlierGenerations holds the generation that publishes the old version of each pair. It is 1 without a chain.
	earlierGenerations []int
	bases              []machine
}

func newScenario(pool []packagePair, options Options) *scenario {
	config := workload.NewStormConfig(options.Seed, options.MachineCount)
	// The generated archive supplies only the signing key, and the lag and start of each machine.
	config.Archive = workload.NewArchiveConfig(options.Seed, 2, 1)
	config.Servers.MirrorCount = mirrorCount
	if rate := workload.Rate(options.LinkRate); rate > 0 {
		config.Classes = []workload.Class{{Name: "uniform", Fraction: 1, Uplink: rate, Downlink: rate}}
		config.Servers.OriginUplink, config.Servers.MirrorUplink, config.Servers.MirrorSyncDelay = rate, rate, 0
		config.HistoryGenerationCount = 1
	}
	s := &scenario{Trace: workload.GenerateStorm(config)}
	s.drawGenerations(pool, options)
	upgrades := s.Upgrades
	s.Upgrades = nil
	for _, upgrade := range upgrades {
		s.drawMachine(upgrade, options)
	}
	return s
}

func (s *scenario) timedGeneration() int { return s.HistoryGenerationCount + 1 }

// drawGenerations gives the timed generation random sources of GenerationSize for a desktop, and the earlier ones
// the same on average. A source that is much larger, such as a browser, can therefore be only in an earlier one.
func (s *scenario) drawGenerations(pool []packagePair, options Options) {
	desktopSizes := map[string]float64{}
	for _, pair := range pool {
		desktopSizes[pair.Source] += 0
		if slices.Contains(pair.Profiles, "desktop") {
			desktopSizes[pair.Source] += float64(pair.New.Size)
		}
	}
	random := workload.NewRandom(options.Seed, "sources")
	sources := slices.Sorted(maps.Keys(desktopSizes))
	random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	generations := map[string]int{}
	drawSources := func(firstGeneration, generationCount int) {
		remainingSize := float64(generationCount) * float64(options.GenerationSize)
		for _, source := range sources {
			fits := desktopSizes[source] <= remainingSize+sizeTolerance*float64(options.GenerationSize)
			if generations[source] == 0 && remainingSize > 0 && fits {
				generations[source] = firstGeneration + random.IntN(generationCount)
				remainingSize -= desktopSizes[source]
			}
		}
	}
	drawSources(s.timedGeneration(), 1)
	drawSources(2, s.HistoryGenerationCount-1)
	for _, pair := range pool {
		if generations[pair.Source] != 0 {
			s.pairs = append(s.pairs, pair)
			s.changeGenerations = append(s.changeGenerations, generations[pair.Source])
			s.earlierGenerations = append(s.earlierGenerations, 1)
			// The packages of a source change together.
			sourceRandom := workload.NewRandom(options.Seed, "chain of "+pair.Source)
			last := generations[pair.Source]
			if pair.Earlier != nil && last > 2 && sourceRandom.Float64() < chainShare {
				s.earlierGenerations[len(s.pairs)-1] = 2 + sourceRandom.IntN(last-2)
			}
		}
	}
}

// drawMachine replaces the packages of the machine of upgrade, and adds upgrade unless it becomes empty.
func (s *scenario) drawMachine(upgrade workload.Upgrade, options Options) {
	random := workload.NewRandom(options.Seed, "packages", upgrade.MachineIndex)
	profile := "server"
	if random.Float64() < desktopShare || options.MachineCount == 1 {
		profile = "desktop"
	}
	storesPackages, isMinimal := random.Float64() < storingShare, random.Float64() < minimalShare
	s.bases = append(s.bases, machine{storesPackages: storesPackages, isMinimal: isMinimal && !storesPackages})
	state := &s.Machines[upgrade.MachineIndex]
	state.Installed, state.Stored, upgrade.Files = nil, nil, nil
	for pairIndex, pair := range s.pairs {
		if !slices.Contains(pair.Profiles, profile) || !pair.Old.IsEssential && random.Float64() < omittedShare {
			continue
		}
		state.Installed = append(state.Installed, pairIndex)
		file := workload.File{PackageIndex: pairIndex, Generation: s.changeGenerations[pairIndex], Size: pair.New.Size}
		if file.Generation <= state.Generation {
			state.Stored = append(state.Stored, file)
		} else if !options.Prefetch || pair.Old.Name == pair.New.Name {
			// The archive has no dependencies, through which prefetch could find a renamed package.
			upgrade.Files = append(upgrade.Files, file)
		}
	}
	if len(upgrade.Files) > 0 {
		s.Upgrades = append(s.Upgrades, upgrade)
	}
}

// selectVersion returns the version of the pair at pairIndex that is live in generation.
func (s *scenario) selectVersion(pairIndex, generation int) packageFile {
	if s.changeGenerations[pairIndex] <= generation {
		return s.pairs[pairIndex].New
	}
	if s.earlierGenerations[pairIndex] > generation {
		return s.pairs[pairIndex].Earlier.Old
	}
	return s.pairs[pairIndex].Old
}

// listChanges returns the upgrades of the package at pairIndex that generations from first to last publish.
func (s *scenario) listChanges(pairIndex, first, last int) (changes []packagePair) {
	if generation := s.earlierGenerations[pairIndex]; generation >= max(first, 2) && generation <= last {
		changes = append(changes, *s.pairs[pairIndex].Earlier)
	}
	if generation := s.changeGenerations[pairIndex]; generation >= first && generation <= last {
		changes = append(changes, s.pairs[pairIndex])
	}
	return changes
}

// findUpgrade returns an upgrade without files if the machine has none.
func (s *scenario) findUpgrade(machineIndex int) workload.Upgrade {
	for _, upgrade := range s.Upgrades {
		if upgrade.MachineIndex == machineIndex {
			return upgrade
		}
	}
	return workload.Upgrade{}
}
