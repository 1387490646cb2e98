package scheduler

import (
	"slices"
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

func (r *recorder) listReportedPriorities() (priorities []uint32) {
	for _, message := range r.messages {
		for _, progress := range message.Progress {
			priorities = append(priorities, progress.Scarcity)
		}
	}
	return priorities
}

func TestStarvedDownloadReportsItsPriorityOnceWithoutAnOffer(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: waitBlob, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 1})
	r.messages = nil
	r.advanceBy(maxFallbackDelay + stallThreshold)
	priorities := r.listReportedPriorities()
	if len(priorities) != 1 || priorities[0] == 0 {
		t.Errorf("expected one report of a positive priority, actual %v", priorities)
	}
}

func TestDownloadThatBlocksAReaderReportsItsPriorityOnceWithoutAnOffer(t *testing.T) {
	r := newRecorder()
	smallBlob := index.Blob{Key: 500, Size: 150e3}
	r.start(Download{Blob: smallBlob, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 1})
	r.Prioritize(smallBlob.Key, 0)
	r.messages = nil
	r.advanceBy(starvationTimeout)
	expected := []uint32{encodePriority(maxPriority)}
	if actual := r.listReportedPriorities(); !slices.Equal(actual, expected) {
		t.Errorf("reported priorities: expected %v, actual %v", expected, actual)
	}
}
