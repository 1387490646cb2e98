package origin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/origin/changeset"
	"pkgswarm/internal/origin/policy"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/storage/catalog"
)

func (p *publication) addWarning(format string, arguments ...any) {
	p.result.Warnings = appendMissing(p.result.Warnings, []string{fmt.Sprintf(format, arguments...)})
}

// omitWithdrawnFiles keeps withdrawn content, and so its numbers, out of the generation.
func (p *publication) omitWithdrawnFiles() {
	p.omittedPaths = map[index.Hash]string{}
	p.source.Files = slices.DeleteFunc(p.source.Files, func(file archive.File) bool {
		isWithdrawn := p.importer.IsWithdrawn(file.SHA256)
		if isWithdrawn {
			p.omittedPaths[file.SHA256] = file.Path
			p.addWarning("%s is withdrawn and was omitted; remove it from the archive, or mirrors keep serving it",
				file.Path)
		}
		return isWithdrawn
	})
}

// hasOmittedRestoredFile reports whether the withdrawal of an omitted file was undone during the publish.
func (p *publication) hasOmittedRestoredFile() bool {
	if len(p.omittedPaths) == 0 {
		return false
	}
	// An undo that began before the commit ends first. A later one finds the omission and warns.
	p.rosterMutex.Lock()
	defer p.rosterMutex.Unlock()
	return len(slices.DeleteFunc(slices.Collect(maps.Keys(p.omittedPaths)), p.states.Roster().IsWithdrawn)) > 0
}

// startsEpoch reports whether a stolen key may have signed the catalog's generation.
func (o *origin) startsEpoch() bool {
	return index.ComputeEpoch(o.catalog.Generation()) < o.states.State().Certificate.Epoch
}

// readClockRange returns the local time and, if a majority of the origin and the voters agrees on another one, that
// time too.
func (o *origin) readClockRange() policy.ClockRange {
	now := time.Now()
	median, err := o.proposer.ReadMedianTime()
	if err != nil || median.Sub(now).Abs() <= quorum.MaxClockError {
		return policy.ClockRange{Earliest: now, Latest: now, Majority: now}
	}
	note := fmt.Sprintf(" (the voters' clocks show %s and the origin's %s; correct the wrong ones)",
		median.UTC().Format(time.RFC1123), now.UTC().Format(time.RFC1123))
	if median.Before(now) {
		return policy.ClockRange{Earliest: median, Latest: now, Majority: median, Note: note}
	}
	return policy.ClockRange{Earliest: now, Latest: median, Majority: median, Note: note}
}

func (r PublishRequest) buildDateRules() policy.DateRules {
	return policy.DateRules{
		AllowOlderDate: r.AllowOlderDate, AllowExpired: r.AllowExpired, RefusesFutureDate: r.Keyring != "",
	}
}

func (p *publication) checkValidityPeriods() error {
	warnings, err := p.request.buildDateRules().CheckValidityPeriods(p.source.Releases, p.readClockRange())
	p.result.Warnings = appendMissing(p.result.Warnings, warnings)
	return err
}

// checkAgainstPublished refuses the changes that would make an apt with the published lists ignore a suite or fail.
func (p *publication) checkAgainstPublished(
	view catalog.Reader, lookup policy.LookupFunc, changes *changeset.Set,
) error {
	warnings, err := p.request.buildDateRules().CheckOrder(p.source.Releases, lookup)
	p.result.Warnings = appendMissing(p.result.Warnings, warnings)
	return errors.Join(err, policy.CheckPackagesUnchanged(p.source, changes.Entries, view, lookup))
}
