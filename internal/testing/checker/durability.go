package checker

import (
	"math"
	"slices"
)

// checkDurability checks that one node neither loses nor fetches again a protected file that it reported complete.
func (a *analysis) checkDurability(events []*Event, views []view) {
	reportsByContent := make(map[Content][]*Event)
	losses := selectEvents(events, KindFetch, KindOfflineMiss)
	for _, event := range events {
		if event.Kind == KindResponse || event.Kind == KindGet {
			reportsByContent[event.Content] = append(reportsByContent[event.Content], event)
		}
		if event.Kind != KindList {
			continue
		}
		for _, file := range event.Files {
			if file.Complete {
				reportsByContent[file.Content] = append(reportsByContent[file.Content], event)
			} else {
				loss := *event
				loss.Path, loss.Content = file.Path, file.Content
				losses = append(losses, &loss)
			}
		}
	}
	damages, diskReplacements := selectEvents(events, KindStoreDamage), selectEvents(events, KindDiskReplacement)
	removals := selectEvents(events, KindDiskReplacement, KindLowerSizeLimit)
	for _, loss := range losses {
		for _, report := range reportsByContent[loss.Content] {
			// Only a response proves that the node has read the file since earlier damage.
			isDamaged := slices.ContainsFunc(damages, func(damage *Event) bool {
				return !loss.isBefore(damage) && (report.Kind != KindResponse || !damage.isBefore(report))
			})
			if report.isBefore(loss) && !isDamaged && !hasEventBetween(removals, report, loss) &&
				a.isProtected(report, loss, views, diskReplacements) {
				a.reportViolation(PromiseDurableFile, loss, "%s %v was reported complete by %s",
					loss.Path, loss.Content, report)
				break
			}
		}
	}
}

// isProtected reports whether loss.Content is in every archive version that the
// node may have shown between report and loss. Any other content may have been evicted.
func (a *analysis) isProtected(report, loss *Event, views []view, diskReplacements []*Event) bool {
	minVersion, maxVersion := 0, math.MaxInt
	for _, view := range views {
		if (view.Event == report || view.isBefore(report)) && !hasEventBetween(diskReplacements, view.Event, report) {
			minVersion = max(minVersion, view.minVersion)
		}
		if loss.isBefore(view.Event) && !hasEventBetween(diskReplacements, loss, view.Event) {
			maxVersion = min(maxVersion, view.maxVersion)
		}
	}
	return !slices.ContainsFunc(a.versions, func(version int) bool {
		return minVersion <= version && version <= maxVersion &&
			!slices.Contains(a.versionsByContent[loss.Content], version)
	})
}
