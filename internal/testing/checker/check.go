package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Promise names a promise of docs/reference/guarantees.md.
type Promise string

const (
	PromiseIntegrity       Promise = "P1"
	PromiseOneGeneration   Promise = "P2"
	PromiseDurableFile     Promise = "P3"
	PromiseDurablePublish  Promise = "P4"
	PromiseCorrectFallback Promise = "P5"
	PromiseUnchangedApt    Promise = "P6"
)

// Violation is an event that contradicts a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Message string  `json:"message"`
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Message }

type publishedFile struct {
	path    string
	content Content
}

// analysis holds the indexes and the result of one [Check].
type analysis struct {
	History
	// versions lists the keys of Archives. It and the values of both maps are ascending.
	versions          []int
	versionsByFile    map[publishedFile][]int
	versionsByContent map[Content][]int
	// acknowledgements holds the successful publishes by ascending generation.
	acknowledgements []*Event
	violations       []Violation
}

// Check returns every violation in history.
func Check(history History) []Violation {
	a := newAnalysis(history)
	a.checkContents()
	a.checkPieceNumbers()
	a.checkAcknowledgements()
	eventsByNode := make(map[string][]*Event)
	for _, event := range a.Events {
		eventsByNode[event.Node] = append(eventsByNode[event.Node], event)
	}
	for _, node := range slices.Sorted(maps.Keys(eventsByNode)) {
		events := eventsByNode[node]
		views := a.listViews(events)
		a.checkViewOrder(events, views)
		a.checkDurability(events, views)
		a.checkExports(events)
	}
	return a.violations
}

func newAnalysis(history History) *analysis {
	a := &analysis{
		History:           history,
		versions:          slices.Sorted(maps.Keys(history.Archives)),
		versionsByFile:    make(map[publishedFile][]int),
		versionsByContent: make(map[Content][]int),
	}
	for _, version := range a.versions {
		for path, content := range a.Archives[version] {
			file := publishedFile{path, content}
			a.versionsByFile[file] = append(a.versionsByFile[file], version)
			a.versionsByContent[content] = append(a.versionsByContent[content], version)
		}
	}
	a.acknowledgements = slices.DeleteFunc(
		selectEvents(a.Events, KindPublish),
		func(event *Event) bool { return event.Error != "" },
	)
	slices.SortStableFunc(
		a.acknowledgements,
		func(first, second *Event) int { return cmp.Compare(first.Generation, second.Generation) },
	)
	return a
}

func selectEvents(events []*Event, kinds ...Kind) []*Event {
	return slices.DeleteFunc(slices.Clone(events), func(event *Event) bool {
		return !slices.Contains(kinds, event.Kind)
	})
}

// hasEventBetween reports whether one of events may have taken effect between first and second.
func hasEventBetween(events []*Event, first, second *Event) bool {
	return slices.ContainsFunc(
		events,
		func(event *Event) bool { return !event.isBefore(first) && !second.isBefore(event) },
	)
}

func (a *analysis) reportViolation(promise Promise, event *Event, format string, arguments ...any) {
	a.violations = append(a.violations, Violation{promise, event.String() + ": " + fmt.Sprintf(format, arguments...)})
}

// checkContents applies the rules that need only one event and the archives.
func (a *analysis) checkContents() {
	for _, event := range a.Events {
		switch event.Kind {
		case KindResponse:
			if a.versionsByFile[publishedFile{event.Path, event.Content}] == nil {
				a.reportViolation(PromiseCorrectFallback, event, "%s never had the served content %v",
					event.Path, event.Content)
			}
		case KindWrongBytes, KindUnfinishedUpgrade:
			a.reportViolation(PromiseCorrectFallback, event, "%s", event.Error)
		case KindOfflineRelease:
			a.reportViolation(PromiseUnchangedApt, event, "InRelease was served although no source could confirm it")
		case KindHeadConflict:
			a.reportViolation(PromiseIntegrity, event, "two heads were signed for generation %d", event.Generation)
		case KindStoredFile:
			if event.Path != event.Content.SHA256 {
				a.reportViolation(
					PromiseIntegrity,
					event,
					"corrupt data is kept: expected SHA-256 %s, actual %s",
					event.Path,
					event.Content.SHA256,
				)
			}
		case KindList:
			for _, file := range event.Files {
				if a.versionsByContent[file.Content] == nil && !a.isDeltaPath(file.Path) {
					a.reportViolation(PromiseIntegrity, event, "%s is listed with the unpublished content %v",
						file.Path, file.Content)
				}
			}
		}
	}
}

// checkPieceNumbers checks that all listings agree on the meaning of each piece number.
func (a *analysis) checkPieceNumbers() {
	type pieceRange struct {
		First, End uint64
		Content    Content
	}
	listings := make(map[pieceRange]*Event)
	for _, event := range selectEvents(a.Events, KindList) {
		for _, file := range event.Files {
			if (file.PieceCount == 0) != (file.Size == 0) {
				a.reportViolation(PromiseIntegrity, event, "%s has %d bytes and %d pieces",
					file.Path, file.Size, file.PieceCount)
			} else if file.PieceCount > 0 {
				listings[pieceRange{
					file.FirstPieceNumber, file.FirstPieceNumber + file.PieceCount, file.Content,
				}] = event
			}
		}
	}
	ranges := slices.SortedFunc(
		maps.Keys(listings),
		func(first, second pieceRange) int { return cmp.Compare(first.First, second.First) },
	)
	for i := 1; i < len(ranges); i++ {
		if previous, current := ranges[i-1], ranges[i]; current.First < previous.End {
			a.reportViolation(
				PromiseIntegrity,
				listings[current],
				"piece range %+v overlaps %+v of %s",
				current,
				previous,
				listings[previous],
			)
		}
	}
}

// checkAcknowledgements checks that no acknowledged generation is redefined, lost or missed.
func (a *analysis) checkAcknowledgements() {
	finalStatuses := selectEvents(a.Events, KindFinalStatus)
	for position, current := range a.acknowledgements {
		for _, lower := range a.acknowledgements[:position] {
			switch {
			case lower.Generation == current.Generation:
				if lower.ArchiveVersion != current.ArchiveVersion || lower.NextPieceNumber != current.NextPieceNumber {
					a.reportViolation(
						PromiseDurablePublish,
						current,
						"generation %d was acknowledged with other content by %s",
						current.Generation,
						lower,
					)
				}
			case current.isBefore(lower):
				a.reportViolation(
					PromiseDurablePublish,
					lower,
					"generation %d was acknowledged after generation %d",
					lower.Generation,
					current.Generation,
				)
			case current.NextPieceNumber < lower.NextPieceNumber:
				a.reportViolation(
					PromiseIntegrity,
					current,
					"next_piece_number fell from %d to %d",
					lower.NextPieceNumber,
					current.NextPieceNumber,
				)
			}
		}
	}
	if len(a.acknowledgements) == 0 {
		return
	}
	latest := a.acknowledgements[len(a.acknowledgements)-1]
	for _, status := range finalStatuses {
		if status.Generation < latest.Generation {
			a.reportViolation(
				PromiseDurablePublish,
				status,
				"expected at least the acknowledged generation %d, actual %d",
				latest.Generation,
				status.Generation,
			)
		}
	}
}
