package index

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A restored or second origin can sign a roster that lacks the changes of another one. Each roster
// therefore records when its settings were last changed, and two rosters merge as last-writer-wins maps.

const (
	// maxChangeTimeCount limits the settings whose change time a roster records.
	maxChangeTimeCount = 512
	// reservedRemovalCount of them are the latest removals, however many other changes follow.
	reservedRemovalCount = maxChangeTimeCount / 2
	// legacySequenceLimit is above the sequences of version 0.1, which are Unix seconds, and below all later ones.
	legacySequenceLimit = 4_000_000_000
)

// changeTimes holds the Unix milliseconds of the latest change, or removal, of recently changed settings.
type changeTimes struct {
	byKey map[settingKey]uint64
	// horizon is the latest time that was dropped from byKey. It applies to every other key.
	horizon uint64
	// removalOffset is how long before horizon the latest removal was whose time was dropped.
	// It is zero in the rosters of earlier releases, in which any dropped time may be that of a removal.
	removalOffset uint64
	// seen is the immutable ancestry. It is empty in the rosters of earlier releases.
	seen []timeRange
}

func (c changeTimes) lookup(key settingKey) uint64 { return max(c.byKey[key], c.horizon) }

// lookupRemoval is lookup for a setting that the roster lacks.
func (c changeTimes) lookupRemoval(key settingKey) uint64 {
	return max(c.byKey[key], c.horizon-c.removalOffset)
}

// dropOldest reduces byKey to maxChangeTimeCount elements. settings are those of the roster.
func (c *changeTimes) dropOldest(settings map[settingKey]any) {
	removalHorizon := c.horizon - c.removalOffset
	keys := slices.SortedFunc(maps.Keys(c.byKey), func(left, right settingKey) int {
		return cmp.Or(cmp.Compare(c.byKey[left], c.byKey[right]), cmp.Compare(left, right))
	})
	excessCount := max(0, len(keys)-maxChangeTimeCount)
	// Only the time of a removal tells an ended withdrawal from one that the roster has missed.
	removedKeys := slices.DeleteFunc(slices.Clone(keys), func(key settingKey) bool { return settings[key] != nil })
	reservedKeys := removedKeys[max(0, len(removedKeys)-reservedRemovalCount):]
	keys = slices.DeleteFunc(keys, func(key settingKey) bool { return slices.Contains(reservedKeys, key) })
	for _, key := range keys[:excessCount] {
		c.horizon = c.lookup(key)
		if settings[key] == nil {
			removalHorizon = max(removalHorizon, c.byKey[key])
		}
		delete(c.byKey, key)
	}
	c.removalOffset = c.horizon - removalHorizon
}

func (e *encoder) writeChangeTimes(times changeTimes) {
	e.writeUint(times.horizon)
	e.writeCount(len(times.byKey))
	for _, key := range slices.Sorted(maps.Keys(times.byKey)) {
		e.writeSettingKey(key)
		e.writeUint(times.byKey[key])
	}
}

func (d *decoder) readChangeTimes() changeTimes {
	times := changeTimes{horizon: d.readCounter("change time horizon")}
	for range d.readCount("change time count", maxChangeTimeCount) {
		key := d.readSettingKey()
		setNonzero(&times.byKey, key, d.readCounter("change time"))
	}
	return times
}

// isLegacy reports whether r has the sequence of version 0.1, and no change times.
func (r Roster) isLegacy() bool {
	return r.Sequence < legacySequenceLimit && len(r.changeTimes.byKey) == 0
}

// computeChangeTimes dates every setting of a legacy roster by its sequence.
func (r Roster) computeChangeTimes() changeTimes {
	if r.isLegacy() {
		return changeTimes{horizon: r.Sequence * uint64(time.Second/time.Millisecond)}
	}
	return r.changeTimes
}

// RecordChanges gives each setting in which r differs from previous the change time now,
// or a later one if the clock is behind that setting's previous time. The assigned settings get it even if they
// are equal, because they may differ in a roster that previous has missed.
func (r *Roster) RecordChanges(previous Roster, now time.Time, assigned ...Setting) {
	r.changeTimes.horizon = max(r.changeTimes.horizon, previous.computeChangeTimes().horizon)
	settings := r.listSettings()
	keys := listDifferences(previous.listSettings(), settings)
	for _, setting := range assigned {
		keys = append(keys, setting.key)
	}
	slices.Sort(keys)
	nowMilliseconds := uint64(max(now.UnixMilli(), 0))
	seen, recorded := r.changeTimes.listSeen(), timeRange{nowMilliseconds, nowMilliseconds}
	for _, key := range slices.Compact(keys) {
		changeTime := max(nowMilliseconds, r.changeTimes.lookup(key)+1)
		setNonzero(&r.changeTimes.byKey, key, changeTime)
		recorded.last = max(recorded.last, changeTime)
	}
	if len(keys) > 0 {
		r.changeTimes.seen = addTimeRanges(seen, recorded)
	}
	r.changeTimes.dropOldest(settings)
}

// listDifferences returns the keys whose values differ between left and right.
func listDifferences(left, right map[settingKey]any) (keys []settingKey) {
	for key, value := range left {
		if value != right[key] {
			keys = append(keys, key)
		}
	}
	for key := range right {
		if left[key] == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// listMissingChanges returns the sorted keys of the settings that other changed later than r did.
func (r Roster) listMissingChanges(other Roster) []settingKey {
	times := r.computeChangeTimes()
	keys := r.listUnrecordedChanges(other)
	for key, changeTime := range other.changeTimes.byKey {
		if changeTime > times.lookup(key) {
			keys = append(keys, key)
		}
	}
	keys = append(keys, r.listWithdrawalsBeforeHorizon(other)...)
	slices.Sort(keys)
	return slices.Compact(keys)
}

// listWithdrawalsBeforeHorizon returns the keys of the withdrawals of other that r lacks and cannot have ended,
// although its horizon may be later.
func (r Roster) listWithdrawalsBeforeHorizon(other Roster) (keys []settingKey) {
	if r.changeTimes.removalOffset == 0 && len(r.changeTimes.seen) == 0 {
		return nil
	}
	settings := r.listSettings()
	for _, contentHash := range other.Withdrawn {
		key := deriveWithdrawalKey(contentHash)
		changeTime := other.changeTimes.byKey[key]
		if changeTime == 0 && len(other.changeTimes.byKey) == maxChangeTimeCount {
			changeTime = other.changeTimes.horizon
		}
		if settings[key] != nil || changeTime <= r.changeTimes.byKey[key] {
			continue
		}
		if changeTime > r.changeTimes.lookupRemoval(key) || !r.changeTimes.hasSeen(changeTime) {
			keys = append(keys, key)
		}
	}
	return keys
}

// ListMissedWithdrawals returns the withdrawals that a merge with revoked would add to r. revoked is the roster of
// a key that was replaced at revocationTime. Its change times may be a thief's, so no later removal in r loses to them.
func (r Roster) ListMissedWithdrawals(revoked Roster, revocationTime time.Time) []Hash {
	keys, revocationMilliseconds := r.listMissingChanges(revoked), uint64(revocationTime.UnixMilli())
	return slices.DeleteFunc(slices.Clone(revoked.Withdrawn), func(contentHash Hash) bool {
		key := deriveWithdrawalKey(contentHash)
		_, isMissing := slices.BinarySearch(keys, key)
		return !isMissing || r.IsWithdrawn(contentHash) || r.changeTimes.byKey[key] >= revocationMilliseconds
	})
}

// listUnrecordedChanges returns the keys of the settings that other changed after r did and before its horizon.
// A horizon is only an upper bound of a change time, so it ends no withdrawal and overrides no other recorded change.
func (r Roster) listUnrecordedChanges(other Roster) []settingKey {
	times, otherTimes := r.computeChangeTimes(), other.computeChangeTimes()
	// Version 0.2.0 did not date the legacy roster that it edited, so r may descend from any of them.
	isUndated := times.horizon == 0 && len(otherTimes.byKey) < maxChangeTimeCount
	if isUndated || otherTimes.horizon <= times.horizon {
		return nil
	}
	settings, otherSettings := r.listSettings(), other.listSettings()
	return slices.DeleteFunc(listDifferences(settings, otherSettings), func(key settingKey) bool {
		if otherTimes.byKey[key] != 0 || otherTimes.horizon <= times.lookup(key) {
			return true
		}
		_, isWithdrawn := settings[key].(withdrawalSetting)
		_, isWithdrawnInOther := otherSettings[key].(withdrawalSetting)
		if isWithdrawn || isWithdrawnInOther {
			return isWithdrawn
		}
		return times.byKey[key] != 0 || key == votersKey && !other.isLegacy()
	})
}

// mergeChanges returns a copy of r with the later changes of other.
func (r Roster) mergeChanges(other Roster) Roster {
	merged := r.Clone()
	merged.changeTimes.horizon = r.computeChangeTimes().horizon
	merged.EncryptedArchivePath = cmp.Or(r.EncryptedArchivePath, other.EncryptedArchivePath)
	settings, otherSettings, otherTimes := r.listSettings(), other.listSettings(), other.computeChangeTimes()
	merged.MinCountersignedSerial = max(r.MinCountersignedSerial, other.MinCountersignedSerial)
	merged.changeTimes.seen = addTimeRanges(r.computeChangeTimes().listSeen(), otherTimes.listSeen()...)
	keys := r.listMissingChanges(other)
	// A tracker that has lost its vote can be added only after the voters have changed.
	if keyIndex := slices.Index(keys, votersKey); keyIndex > 0 {
		keys[0], keys[keyIndex] = keys[keyIndex], keys[0]
	}
	for _, key := range keys {
		merged.replaceSetting(settings[key], otherSettings[key])
		setNonzero(&merged.changeTimes.byKey, key, cmp.Or(otherTimes.byKey[key], otherTimes.horizon))
	}
	merged.changeTimes.dropOldest(merged.listSettings())
	return merged
}

// InheritChanges returns the merge of r, which a key rotation starts from, and the swarm's newest roster.
// Their sequences cannot be compared, so newest decides each setting of which r has no later change.
func (r Roster) InheritChanges(newest Roster) Roster {
	merged, newestTimes := newest.mergeChanges(r), newest.computeChangeTimes()
	for _, contentHash := range r.Withdrawn {
		// Restored trackers may lack a withdrawal that has no change time.
		if !merged.IsWithdrawn(contentHash) && newestTimes.lookup(deriveWithdrawalKey(contentHash)) == 0 {
			merged.SetWithdrawal(contentHash, r.WithdrawalReasons[contentHash])
		}
	}
	return merged
}
