package workload

import "time"

// GenerateSmallFix returns the storm of journal/large-swarm.md, which loads the servers and not the peers' links.
// Every peer prefetches a package of 1 MB and a few small ones, and a quarter run apt within 10 s.
func GenerateSmallFix(config StormConfig) *Trace {
	const clientFraction, meanPackageSize = 0.25, 40_000
	config.Archive.TotalSize, config.Archive.MaxFileSize = int64(config.Archive.PackageCount)*meanPackageSize, 400_000
	config.Archive.BasePackageCount, config.Archive.CommonPackageSize = min(100, config.Archive.PackageCount), 1_000_000
	config.Servers.OriginUplink, config.Servers.TrackerCount = 200*Mbit, 5
	config.Servers.MirrorCount, config.Servers.MirrorUplink = 12, 100*Mbit
	config.RoundTrips = RoundTripRange{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}
	config.HistoryGenerationCount, config.StartWindow, config.LaggingFraction = 1, 10*time.Second, 0
	trace := GenerateStorm(config)
	trace.HasPrefetch = true
	s := sampler{NewRandom(config.Archive.Seed, "clients")}
	for upgradeIndex := range trace.Upgrades {
		if !s.drawBool(clientFraction) {
			trace.Upgrades[upgradeIndex].Start, trace.Upgrades[upgradeIndex].HasNoClient = 0, true
		}
	}
	return trace
}
