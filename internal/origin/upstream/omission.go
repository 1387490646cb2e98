package upstream

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/origin/archive"
)

// omissionDelay is how long a release waits for a file before it is published without it.
const omissionDelay = time.Hour

// candidate is a release whose copy has ended.
type candidate struct {
	record suiteRecord
	// failures maps each of record.OmittedPaths to its cause.
	failures       map[string]error
	hasAbsentForms bool
}

func (c *releaseCopy) buildCandidate() *candidate {
	record := suiteRecord{
		releaseNames: c.release.names, Date: c.release.Date, Files: c.files,
		OmittedPaths: slices.Sorted(maps.Keys(c.failures)),
	}
	causes := slices.Compact(slices.Sorted(slices.Values(c.defects)))
	for _, filePath := range record.OmittedPaths {
		causes = append(causes, c.failures[filePath].Error())
	}
	if len(causes) > 0 {
		record.Omission = fmt.Sprintf("the swarm omits %d of the release's files, which apt takes from the upstream: "+
			"%.500s", len(causes), causes[0])
	}
	return &candidate{record: record, failures: c.failures, hasAbsentForms: c.hasAbsentForms}
}

// failureTimes maps each path that the upstream has not delivered to the time of its first failure.
type failureTimes map[string]time.Time

// update returns the times of failures, which happened at now.
func (t failureTimes) update(failures map[string]error, now time.Time) failureTimes {
	updated := failureTimes{}
	for filePath := range failures {
		if updated[filePath] = t[filePath]; t[filePath].IsZero() {
			updated[filePath] = now
		}
	}
	return updated
}

// excludeOutage advances each time by duration, during which no file was requested.
func (t failureTimes) excludeOutage(duration time.Duration) {
	for filePath, failureTime := range t {
		t[filePath] = failureTime.Add(duration)
	}
}

// checkOmissions returns an error while c must wait for a file. published is nil before a suite's first publication,
// which waits only for the files that the upstream has not denied.
func (c *candidate) checkOmissions(published *suiteRecord, times failureTimes, now time.Time) error {
	var awaited []error
	for _, filePath := range c.record.OmittedPaths {
		isAccepted := isDenial(c.failures[filePath])
		if published != nil {
			_, isAccepted = slices.BinarySearch(published.OmittedPaths, filePath)
		}
		if !isAccepted && now.Sub(times[filePath]) < omissionDelay {
			awaited = append(awaited, c.failures[filePath])
		}
	}
	if len(awaited) > 0 {
		return fmt.Errorf("the upstream lacks %d of the release's files, and may be synchronizing: %w",
			len(awaited), awaited[0])
	}
	for filePath := range c.record.Files {
		if archive.IsPoolIndex(filePath) {
			return nil
		}
	}
	if c.record.Omission != "" {
		return errors.New("the upstream has no usable package index; " + c.record.Omission)
	}
	return nil
}
