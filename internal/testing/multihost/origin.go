package multihost

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

func (d *driver) formatArchiveDirectory() string { return filepath.Join(d.WorkDirectory, "archive") }

// copyOriginState durably copies the output of "pkgswarm init", with its file modes, to the state directory.
func (d *driver) copyOriginState(ctx context.Context) error {
	_, err := d.Host.RunCommand(testbed.NewCommand(ctx, "sh", "-c",
		`mkdir -p "$2" && cp -a "$1/." "$2" && sync --file-system "$2"`,
		"sh", filepath.Join(d.PlanDirectory, initDirectoryName), d.StateDirectory))
	return err
}

func (d *driver) runOrigin(ctx context.Context) (err error) {
	publisher := d.node.NewPublisher(d.archive, d.formatArchiveDirectory())
	var resumedGeneration, writtenGeneration int
	for _, earlier := range d.earlierRecords {
		writtenGeneration = max(writtenGeneration, earlier.WrittenGeneration)
		if earlier.isAcknowledgement() {
			resumedGeneration = earlier.Event.ArchiveVersion
			d.acknowledgement.Store(earlier.Event)
			d.acknowledgementTimes.setFirst(resumedGeneration, earlier.Time)
		}
	}
	for generation := resumedGeneration + 1; generation <= d.plan.computeFinalGeneration(); generation++ {
		// Writing the archive late keeps its CPU time out of the previous storm.
		publishStart := d.plan.computePublishStart(generation)
		if err := d.sleepUntil(ctx, publishStart-d.plan.Interval*2/5); err != nil {
			return err
		}
		if writtenGeneration > 0 && generation == resumedGeneration+1 {
			if err := d.resumeArchive(ctx, publisher, writtenGeneration); err != nil {
				return err
			}
		}
		if generation > writtenGeneration {
			if err := publisher.WriteGeneration(generation); err != nil {
				return err
			}
			d.appendRecord(record{WrittenGeneration: generation})
		}
		if err := d.sleepUntil(ctx, publishStart); err != nil {
			return err
		}
		if err := d.publishGeneration(ctx, publisher, d.plan.hasPowerLoss(generation)); err != nil {
			return err
		}
	}
	return d.recordFinalStatus(ctx)
}

// resumeArchive continues with an archive that has writtenGeneration. If the origin had
// acknowledged that before its restart, it must do so again with the same generation.
func (d *driver) resumeArchive(ctx context.Context, publisher *testbed.Publisher, writtenGeneration int) (err error) {
	publisher.Generation = writtenGeneration
	publisher.Writer, err = workload.ResumeWriter(d.archive, publisher.Directory, writtenGeneration)
	if last := d.acknowledgement.Load(); err != nil || last == nil || last.ArchiveVersion != writtenGeneration {
		return err
	}
	return d.publishGeneration(ctx, publisher, false)
}

// publishGeneration publishes until the origin acknowledges. With suspendsOrigin, it
// then stops the process at once, so that a power loss within half an interval finds
// the disk as it was at the acknowledgement.
func (d *driver) publishGeneration(ctx context.Context, publisher *testbed.Publisher, suspendsOrigin bool) error {
	publisher.OnEvent = func(startTime time.Time, event checker.Event) {
		if suspendsOrigin && event.Error == "" {
			d.node.Pause()
		}
		acknowledgementTime := d.measureElapsed()
		d.recordObservation(startTime, event)
		if event.Error == "" {
			d.acknowledgementTimes.setFirst(publisher.Generation, acknowledgementTime)
		}
	}
	generation := publisher.Generation
	var result testbed.PublishResult
	if err := d.retryUntilAudit(ctx, func(ctx context.Context) (err error) {
		result, err = publisher.Publish(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("publish generation %d: %w", generation, err)
	}
	previous := d.acknowledgement.Swap(&checker.Event{ArchiveVersion: generation, Generation: result.Generation})
	if previous != nil && previous.ArchiveVersion == generation && previous.Generation != result.Generation {
		d.appendRecord(record{
			Error: fmt.Sprintf("archive generation %d was acknowledged as %d and again as %d",
				generation, previous.Generation, result.Generation),
		})
	}
	if suspendsOrigin {
		if err := d.sleepUntil(ctx, d.measureElapsed()+d.plan.Interval/2); err != nil {
			return err
		}
		d.node.Resume()
	}
	return nil
}

func (r record) isAcknowledgement() bool {
	return r.Event != nil && r.Event.Kind == checker.KindPublish && r.Event.Error == ""
}
