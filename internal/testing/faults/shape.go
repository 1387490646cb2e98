package faults

import (
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/testing/workload"
)

const (
	// DefaultArchiveSize is small, so that many schedules run at once.
	DefaultArchiveSize = 2_000_000
	packageCount       = 40
	// The largest packages have 1/commonPackageRatio of the archive's size. One of them changes in every version.
	commonPackageRatio = 10
	changedFraction    = 0.1
	// These bound the archive versions that the publishers use.
	baseVersionCount = 300
	versionsPerFault = 30

	// An archive with many files has manyPackageCount packages, and replaces all in each rebuildInterval versions.
	manyPackageCount = 1200
	rebuildInterval  = 10
	minLargeFileSize = 20_000_000
	maxLargeFileSize = 100_000_000
	// fullInstallationIndex is the peer that installs every package of an archive with many files or a large one.
	fullInstallationIndex = 1

	linkQueueDelay = 100 * time.Millisecond
)

// Links describes the links of all peers and mirrors. The zero value is unshaped and has no delay.
type Links struct {
	// A mirror's uplink equals Downlink.
	Uplink, Downlink           workload.Rate
	MinRoundTrip, MaxRoundTrip time.Duration
}

var (
	slowLinks = Links{4 * workload.Mbit, 40 * workload.Mbit, 20 * time.Millisecond, 150 * time.Millisecond}
	fastLinks = Links{100 * workload.Mbit, 200 * workload.Mbit, 2 * time.Millisecond, 30 * time.Millisecond}
)

// Shape is the workload and the network of a schedule.
type Shape struct {
	Links        Links
	HasManyFiles bool
	// LargeFileSize, unless it is zero, is the size of the last package.
	LargeFileSize int64
	// LacksReplica makes the first peer an ordinary one instead of an exporting replica, so rare files come from
	// servers.
	LacksReplica bool
	// HasDeltas is set by [GenerateDeltaSchedule].
	HasDeltas bool
}

func (s Shape) formatShape() string {
	return fmt.Sprintf("uplink=%.0fMbit/s many-files=%t large-file=%dMB replica=%t",
		s.Links.Uplink/workload.Mbit, s.HasManyFiles, s.LargeFileSize/1e6, !s.LacksReplica)
}

func (s Shape) hasLargeWorkload() bool { return s.HasManyFiles || s.LargeFileSize > 0 }

// drawShape returns the shape of seed.
func drawShape(seed uint64) (s Shape) {
	random := workload.NewRandom(seed, "shape")
	s.Links = drawItem(random, []Links{{}, slowLinks, slowLinks, fastLinks})
	s.LacksReplica = random.IntN(3) == 0
	switch random.IntN(5) {
	case 0:
		s.HasManyFiles = true
	case 1:
		s.LargeFileSize = minLargeFileSize + random.Int64N(maxLargeFileSize-minLargeFileSize)
		if s.Links == slowLinks {
			s.Links = fastLinks
		}
	}
	return s
}

// addOutageRound appends a round with an outage of up to maxOutageDuration and with canceled clients.
// It is the last, so that no restart hides its lasting effects from the liveness phase.
func (s *Schedule) addOutageRound() {
	random := workload.NewRandom(s.Seed, "outage")
	outage := s.drawFault(random, findKind(drawItem(random, []string{
		"peer/partition", "peer/partition", "peer/no-sessions", "peer/no-servers", "tracker/partition",
		"origin/partition",
	})))
	outage.Duration = drawLogUniformDuration(random, minOutageDuration, maxOutageDuration)
	if outage.Name() == "peer/no-sessions" {
		outage.Targets = s.newSustainedFault(outage.kind).Targets
	}
	cancellation := s.drawFault(random, findKind("peer/canceled-clients"))
	cancellation.Duration += outage.Duration
	s.Rounds = append(s.Rounds, []Fault{outage, cancellation})
}

func newArchive(schedule Schedule, archiveSize int64) *workload.Archive {
	config := workload.NewArchiveConfig(schedule.Seed, packageCount, archiveSize)
	if schedule.HasManyFiles {
		config = workload.NewArchiveConfig(schedule.Seed, manyPackageCount, 2*archiveSize)
	}
	config.CommonPackageSize = archiveSize / commonPackageRatio
	if schedule.HasDeltas {
		config = workload.NewArchiveConfig(schedule.Seed, packageCount, deltaArchiveSize)
		config.Content, config.CommonPackageSize = workload.CompressedContent, deltaArchiveSize/commonPackageRatio
	}
	archive := workload.NewArchive(config)
	if schedule.LargeFileSize > 0 {
		archive.Packages[config.PackageCount-1].Size = schedule.LargeFileSize
	}
	for range baseVersionCount + versionsPerFault*len(schedule.listFaults()) {
		fraction := changedFraction
		if schedule.HasManyFiles && archive.GenerationCount()%rebuildInterval == 0 {
			fraction = 1
		}
		archive.AddGeneration(fraction, workload.CommonPackage)
	}
	return archive
}

func (r *run) shapeLinks() error {
	links := r.schedule.Links
	if links == (Links{}) {
		return nil
	}
	err := r.cluster.Config.Network.AddDelay(links.MinRoundTrip, links.MaxRoundTrip)
	for _, m := range r.machines {
		err = errors.Join(err, m.node().Host.Shape(links.Uplink, links.Downlink, linkQueueDelay))
	}
	for _, mirror := range r.cluster.Mirrors {
		err = errors.Join(err, mirror.Router.Shape(links.Downlink, 0, linkQueueDelay))
	}
	return err
}
