package scheduler

import (
	"testing"

	"pkgswarm/internal/format/discovery"
)

func TestStarvedDownloadReportsItsPriorityOnceWithoutAnOffer(t *testing.T) {
	r := newRecorder()
	r.start(Download{Blob: waitBlob, Demand: Demand{Client: 1}}, discovery.FileReply{HolderCount: 1})
	r.messages = nil
	r.advanceBy(maxFallbackDelay + stallThreshold)
	var priorities []uint32
	for _, message := range r.messages {
		for _, progress := range message.Progress {
			priorities = append(priorities, progress.Scarcity)
		}
	}
	if len(priorities) != 1 || priorities[0] == 0 {
		t.Errorf("expected one report of a positive priority, actual %v", priorities)
	}
}
