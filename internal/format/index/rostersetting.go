package index

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// settingKey identifies the origin URL, the rollout percentage, the speed floor, the voters, the replicas,
// the last expiry, or one non-voting tracker, mirror or withdrawal.
type settingKey uint64

func deriveSettingKey(name string) settingKey {
	digest := sha256.Sum256([]byte(name))
	return settingKey(binary.BigEndian.Uint64(digest[:]))
}

// The voters are one setting, because a mix of two lists may have no majority in common with either.
var originKey, rolloutKey, votersKey = deriveSettingKey("origin"), deriveSettingKey("rollout"),
	deriveSettingKey("voters")

// The replicas are one setting for the same reason.
var replicasKey = deriveSettingKey("replicas")

var speedFloorKey = deriveSettingKey("speed floor")

func deriveTrackerKey(address string) settingKey { return deriveSettingKey("tracker " + address) }

func deriveMirrorKey(mirrorURL string) settingKey { return deriveSettingKey("mirror " + mirrorURL) }

func deriveWithdrawalKey(contentHash Hash) settingKey {
	return deriveSettingKey("withdrawal " + contentHash.String())
}

// Setting names one setting of a roster for [Roster.RecordChanges].
type Setting struct{ key settingKey }

// The settings that every roster has.
var (
	OriginSetting     = Setting{originKey}
	RolloutSetting    = Setting{rolloutKey}
	ReplicasSetting   = Setting{replicasKey}
	SpeedFloorSetting = Setting{speedFloorKey}
)

// NewTrackerSetting names the non-voting tracker at address.
func NewTrackerSetting(address string) Setting { return Setting{deriveTrackerKey(address)} }

// NewMirrorSetting names a mirror and its rate.
func NewMirrorSetting(mirrorURL string) Setting { return Setting{deriveMirrorKey(mirrorURL)} }

// NewWithdrawalSetting names a withdrawal and its reason.
func NewWithdrawalSetting(contentHash Hash) Setting { return Setting{deriveWithdrawalKey(contentHash)} }

func (e *encoder) writeSettingKey(key settingKey) {
	e.data = binary.BigEndian.AppendUint64(e.data, uint64(key))
}

func (d *decoder) readSettingKey() settingKey {
	var encoded [8]byte
	d.readFixed("setting key", encoded[:])
	return settingKey(binary.BigEndian.Uint64(encoded[:]))
}

// The values of settings. That of a non-voting tracker is a [Tracker].
type (
	originSetting     string
	rolloutSetting    int
	speedFloorSetting bool
	expirySetting     uint64
	// votersSetting ends with zero values.
	votersSetting [MaxTrackerCount]Tracker
	// replicasSetting ends with zero values.
	replicasSetting [MaxReplicaCount]Replica
	mirrorSetting   struct {
		url  string
		rate int64
	}
	withdrawalSetting struct {
		contentHash Hash
		reason      string
	}
)

func (r Roster) listSettings() map[settingKey]any {
	var voters votersSetting
	copy(voters[:], r.Voters())
	var replicas replicasSetting
	copy(replicas[:], r.Replicas)
	settings := map[settingKey]any{
		originKey: originSetting(r.OriginURL), rolloutKey: rolloutSetting(r.RolloutPercent), votersKey: voters,
		replicasKey: replicas, speedFloorKey: speedFloorSetting(r.StrictSpeedFloor),
	}
	// A roster without the value, as release 0.3.0 signs it, does not remove it in a merge.
	if r.LastExpiredGeneration != 0 {
		settings[ExpirySetting.key] = expirySetting(r.LastExpiredGeneration)
	}
	for _, tracker := range r.Trackers {
		if !tracker.Voting {
			settings[deriveTrackerKey(tracker.Address)] = tracker
		}
	}
	for _, mirrorURL := range r.Mirrors {
		settings[deriveMirrorKey(mirrorURL)] = mirrorSetting{mirrorURL, r.MirrorRates[mirrorURL]}
	}
	for _, contentHash := range r.Withdrawn {
		settings[deriveWithdrawalKey(contentHash)] = withdrawalSetting{contentHash, r.WithdrawalReasons[contentHash]}
	}
	return settings
}

// replaceSetting changes a setting from previous to next. A nil value is an absent tracker, mirror or withdrawal.
func (r *Roster) replaceSetting(previous, next any) {
	switch next := next.(type) {
	case originSetting:
		r.OriginURL = string(next)
	case rolloutSetting:
		r.RolloutPercent = int(next)
	case speedFloorSetting:
		r.StrictSpeedFloor = bool(next)
	case expirySetting:
		r.LastExpiredGeneration = uint64(next)
	case votersSetting:
		r.SetVoters(slices.DeleteFunc(next[:], func(tracker Tracker) bool { return !tracker.Voting }))
	case replicasSetting:
		r.Replicas = append([]Replica(nil), slices.DeleteFunc(next[:], func(replica Replica) bool {
			return replica == Replica{}
		})...)
	case Tracker:
		if !slices.ContainsFunc(r.Voters(), next.conflictsWith) {
			r.Trackers = append(slices.DeleteFunc(r.Trackers, next.conflictsWith), next)
		}
	case mirrorSetting:
		r.SetMirror(next.url, next.rate)
	case withdrawalSetting:
		r.SetWithdrawal(next.contentHash, next.reason)
	case nil:
		switch previous := previous.(type) {
		case Tracker:
			r.Trackers = slices.DeleteFunc(r.Trackers, func(tracker Tracker) bool { return tracker == previous })
		case mirrorSetting:
			r.RemoveMirror(previous.url)
		case withdrawalSetting:
			r.RemoveWithdrawal(previous.contentHash)
		}
	}
}
