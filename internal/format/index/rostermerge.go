package index

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"
)

// A restored or second origin can sign a roster that lacks the changes of another one. Each roster
// therefore records when its settings were last changed, and two rosters merge as last-writer-wins maps.
// The trackers are not a setting: their changes are valid only in the order of the sequence.

// maxChangeTimeCount limits the settings whose change time a roster records.
const maxChangeTimeCount = 512

// settingKey identifies the origin URL, the rollout percentage, one mirror or one withdrawal.
type settingKey uint64

func deriveSettingKey(name string) settingKey {
	digest := sha256.Sum256([]byte(name))
	return settingKey(binary.BigEndian.Uint64(digest[:]))
}

func deriveMirrorKey(mirrorURL string) settingKey { return deriveSettingKey("mirror " + mirrorURL) }

func deriveWithdrawalKey(contentHash Hash) settingKey {
	return deriveSettingKey("withdrawal " + contentHash.String())
}

func (e *encoder) writeSettingKey(key settingKey) {
	e.data = binary.BigEndian.AppendUint64(e.data, uint64(key))
}

func (d *decoder) readSettingKey() settingKey {
	var encoded [8]byte
	d.readFixed("setting key", encoded[:])
	return settingKey(binary.BigEndian.Uint64(encoded[:]))
}

// The values of settings.
type (
	originSetting  string
	rolloutSetting int
	mirrorSetting  struct {
		url  string
		rate int64
	}
	withdrawalSetting struct {
		contentHash Hash
		reason      string
	}
)

func (r Roster) listSettings() map[settingKey]any {
	settings := map[settingKey]any{
		deriveSettingKey("origin"):  originSetting(r.OriginURL),
		deriveSettingKey("rollout"): rolloutSetting(r.RolloutPercent),
	}
	for _, mirrorURL := range r.Mirrors {
		settings[deriveMirrorKey(mirrorURL)] = mirrorSetting{mirrorURL, r.MirrorRates[mirrorURL]}
	}
	for _, contentHash := range r.Withdrawn {
		settings[deriveWithdrawalKey(contentHash)] = withdrawalSetting{contentHash, r.WithdrawalReasons[contentHash]}
	}
	return settings
}

// replaceSetting changes a setting from previous to next. A nil value is an absent mirror or withdrawal.
func (r *Roster) replaceSetting(previous, next any) {
	switch next := next.(type) {
	case originSetting:
		r.OriginURL = string(next)
	case rolloutSetting:
		r.RolloutPercent = int(next)
	case mirrorSetting:
		r.SetMirror(next.url, next.rate)
	case withdrawalSetting:
		r.SetWithdrawal(next.contentHash, next.reason)
	case nil:
		switch previous := previous.(type) {
		case mirrorSetting:
			r.RemoveMirror(previous.url)
		case withdrawalSetting:
			r.RemoveWithdrawal(previous.contentHash)
		}
	}
}

// changeTimes holds the Unix milliseconds of the latest change, or removal, of recently changed settings.
type changeTimes struct {
	byKey map[settingKey]uint64
	// horizon is the latest time that was dropped from byKey. It applies to every other key.
	horizon uint64
}

func (c changeTimes) lookup(key settingKey) uint64 { return max(c.byKey[key], c.horizon) }

// dropOldest reduces byKey to maxChangeTimeCount elements.
func (c *changeTimes) dropOldest() {
	keys := slices.SortedFunc(maps.Keys(c.byKey), func(left, right settingKey) int {
		return cmp.Or(cmp.Compare(c.byKey[left], c.byKey[right]), cmp.Compare(left, right))
	})
	for _, key := range keys[:max(0, len(keys)-maxChangeTimeCount)] {
		c.horizon = c.lookup(key)
		delete(c.byKey, key)
	}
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

// RecordChanges gives each setting in which r differs from previous the change time now,
// or a later one if the clock is behind a time that r records.
func (r *Roster) RecordChanges(previous Roster, now time.Time) {
	changeTime := max(uint64(max(now.UnixMilli(), 0)), r.changeTimes.horizon+1)
	for _, recorded := range r.changeTimes.byKey {
		changeTime = max(changeTime, recorded+1)
	}
	before := previous.listSettings()
	after := r.listSettings()
	for _, settings := range []map[settingKey]any{before, after} {
		for key := range settings {
			if before[key] != after[key] {
				setNonzero(&r.changeTimes.byKey, key, changeTime)
			}
		}
	}
	r.changeTimes.dropOldest()
}

// listMissingChanges returns the sorted keys of the settings that other changed later than r did.
func (r Roster) listMissingChanges(other Roster) []settingKey {
	var keys []settingKey
	for key, changeTime := range other.changeTimes.byKey {
		if changeTime > r.changeTimes.lookup(key) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// mergeChanges returns a copy of r with the later changes of other.
func (r Roster) mergeChanges(other Roster) Roster {
	merged := r.Clone()
	settings := r.listSettings()
	otherSettings := other.listSettings()
	for _, key := range r.listMissingChanges(other) {
		merged.replaceSetting(settings[key], otherSettings[key])
		setNonzero(&merged.changeTimes.byKey, key, other.changeTimes.byKey[key])
	}
	merged.changeTimes.dropOldest()
	return merged
}
