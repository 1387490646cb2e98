package origin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/confirmation"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/rostersigner"
	"pkgswarm/internal/quorum"
)

// RosterMethod is the control method that takes a [RosterChange] and returns a [RosterResult].
const RosterMethod = "roster"

// RosterChange describes an edit of the signed roster. The zero value only reads it.
// Removals precede additions. Adding a mirror or a withdrawal again is no error.
type RosterChange struct {
	AddTrackers []index.Tracker `json:"add_trackers,omitempty"`
	// RemoveTrackers holds addresses.
	RemoveTrackers []string `json:"remove_trackers,omitempty"`
	AddMirrors     []string `json:"add_mirrors,omitempty"`
	RemoveMirrors  []string `json:"remove_mirrors,omitempty"`
	// MirrorRates maps the URLs of mirrors to bytes per second. Zero removes a limit.
	MirrorRates      map[string]int64 `json:"mirror_rates,omitempty"`
	OriginURL        string           `json:"origin_url,omitempty"`
	RolloutPercent   *int             `json:"rollout_percent,omitempty"`
	StrictSpeedFloor *bool            `json:"strict_speed_floor,omitempty"`
	// Withdraw holds SHA-256 hashes in hexadecimal, or paths of live or retained files.
	Withdraw []string `json:"withdraw,omitempty"`
	// Reason, if not empty, becomes the reason of each element of Withdraw.
	Reason string `json:"reason,omitempty"`
	// UndoWithdrawals names withdrawn content as Withdraw does.
	UndoWithdrawals []string `json:"undo_withdrawals,omitempty"`
	// ExpireWithdrawals holds withdrawn hashes that no live or retained file has.
	ExpireWithdrawals []index.Hash `json:"expire_withdrawals,omitempty"`
	// Refresh, as the only field, reads the roster after the states of the other servers were merged.
	Refresh bool `json:"refresh,omitempty"`
}

// RosterResult is the roster after a change.
type RosterResult struct {
	Roster index.Roster `json:"roster"`
	// Withdrawn holds the hash of each element of [RosterChange.Withdraw].
	Withdrawn []index.Hash `json:"withdrawn,omitempty"`
	// Restored holds the hash of each element of [RosterChange.UndoWithdrawals].
	Restored []index.Hash `json:"restored,omitempty"`
	// Paths has a path for each hash of Withdrawn and Restored that a live or retained file has.
	Paths map[index.Hash]string `json:"paths,omitempty"`
	// Unconfirmed is set if no tracker majority confirmed the edited roster and stored the result.
	Unconfirmed bool     `json:"unconfirmed,omitempty"`
	Warnings    []string `json:"warnings,omitempty"`
	// MirrorError, if not empty, says why mirrors may not get the withdrawals, which are in effect nevertheless.
	MirrorError string `json:"mirror_error,omitempty"`
}

// changeRoster signs and distributes a roster. Only a change of the voters needs a tracker majority.
func (o *origin) changeRoster(ctx context.Context, change RosterChange, _ control.ProgressFunc) (RosterResult, error) {
	if reflect.ValueOf(change).IsZero() {
		return RosterResult{Roster: o.states.Roster()}, nil
	}
	if err := o.waitForRelease(ctx); err != nil {
		return RosterResult{}, err
	}
	// The scan precedes rosterMutex, so that it delays no withdrawal.
	if err := o.checkAbsentFromArchive(ctx, change.ExpireWithdrawals); err != nil {
		return RosterResult{}, err
	}
	result, err := o.applyRosterChange(ctx, change)
	if len(result.Withdrawn) > 0 {
		// A node may deliver the files until the confirmations that preceded the commit have expired.
		defer func(commitTime time.Time) {
			notify.WaitForDelay(ctx, confirmation.Lifetime-time.Since(commitTime))
		}(time.Now())
	}
	if o.follower != nil && len(result.Restored) > 0 {
		o.follower.RequestPublish() // The current generation may omit the files.
	}
	if err == nil && !reflect.DeepEqual(change, RosterChange{Refresh: true}) {
		o.deliverRoster(ctx, &result)
	}
	return result, err
}

// applyRosterChange is changeRoster without the write to the archive.
func (o *origin) applyRosterChange(ctx context.Context, change RosterChange) (RosterResult, error) {
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	exchange, exchangeErr := o.mergeAllStates(ctx)
	if reflect.DeepEqual(change, RosterChange{Refresh: true}) {
		return RosterResult{Roster: o.states.Roster()}, nil
	}
	result, err := o.editRoster(ctx, change)
	if err != nil {
		return RosterResult{}, err
	}
	result.Paths = o.lookupPaths(slices.Concat(result.Withdrawn, result.Restored))
	// For a change of the voters, editRoster has read one of each majority, possibly one that is catching up.
	isConfirmed := exchange.HasMajority || !slices.Equal(listVoterKeys(o.states.Roster()), listVoterKeys(result.Roster))
	previous := o.states.Roster()
	if err = o.announceRoster(ctx, &result, isConfirmed, exchangeErr == nil); err == nil {
		o.advanceOwnState(previous)
	}
	return result, err
}

// editRoster checks change and applies it to the roster in effect.
func (o *origin) editRoster(ctx context.Context, change RosterChange) (result RosterResult, err error) {
	if err := o.checkSigningKey(); err != nil {
		return result, err
	}
	if err := o.resolveWithdrawals(change.Withdraw, &result); err != nil {
		return result, err
	}
	if err := o.resolveUndoneWithdrawals(change.UndoWithdrawals, &result); err != nil {
		return result, err
	}
	if err := o.checkPastRetention(change.ExpireWithdrawals); err != nil {
		return result, err
	}
	current := o.states.Roster()
	result.Roster = current.Clone()
	if err := applyServerChanges(&result.Roster, change); err != nil {
		return result, err
	}
	if err := applyWithdrawalChanges(&result, change); err != nil {
		return result, err
	}
	if len(change.ExpireWithdrawals) > 0 {
		result.Roster.LastExpiredGeneration = max(1, current.LastExpiredGeneration,
			o.catalog.FindLastExpiredGeneration(o.RetainedGenerations))
	}
	result.Roster.RecordChanges(current, time.Now(), listAssignedSettings(change, result)...)
	if current.Validate() != nil {
		rostersigner.DropExcessReasons(&result.Roster)
	}
	if err := rostersigner.ValidateRoster(result.Roster, len(current.Withdrawn)); err != nil {
		return result, err
	}
	if err := result.Roster.ValidateAddedURLs(current); err != nil {
		return result, err
	}
	if slices.Equal(listVoterKeys(current), listVoterKeys(result.Roster)) {
		return result, nil
	}
	return result, o.checkVoterChange(ctx, o.states.State(), result.Roster)
}

// listAssignedSettings returns the settings that change names. result holds the hashes of its withdrawals.
func listAssignedSettings(change RosterChange, result RosterResult) (settings []index.Setting) {
	if change.OriginURL != "" {
		settings = append(settings, index.OriginSetting)
	}
	if change.RolloutPercent != nil {
		settings = append(settings, index.RolloutSetting)
	}
	if change.StrictSpeedFloor != nil {
		settings = append(settings, index.SpeedFloorSetting)
	}
	for _, tracker := range change.AddTrackers {
		settings = append(settings, index.NewTrackerSetting(tracker.Address))
	}
	for _, mirrorURL := range slices.AppendSeq(slices.Clone(change.AddMirrors), maps.Keys(change.MirrorRates)) {
		settings = append(settings, index.NewMirrorSetting(mirrorURL))
	}
	for _, contentHash := range slices.Concat(result.Withdrawn, result.Restored) {
		settings = append(settings, index.NewWithdrawalSetting(contentHash))
	}
	if len(change.ExpireWithdrawals) > 0 {
		settings = append(settings, index.ExpirySetting)
	}
	return settings
}

// checkVoterChange also requires enough surviving voters, from which new ones catch up.
func (o *origin) checkVoterChange(ctx context.Context, current *index.SignedState, next index.Roster) error {
	if err := quorum.CheckVoterChange(current.Roster.Trackers, next.Trackers); err != nil {
		return err
	}
	if err := o.proposer.CheckVotesSurvive(ctx, current, next.Trackers); err != nil {
		return fmt.Errorf("too few of the voting trackers stay in the roster, run and have their votes: %w", err)
	}
	return nil
}

func listVoterKeys(roster index.Roster) []string {
	var keys []string
	for _, voter := range roster.Voters() {
		keys = append(keys, voter.PublicKey.String())
	}
	slices.Sort(keys)
	return keys
}

func applyServerChanges(roster *index.Roster, change RosterChange) error {
	for _, address := range change.RemoveTrackers {
		trackerIndex, err := FindTracker(*roster, address)
		if err != nil {
			return err
		}
		roster.Trackers = slices.Delete(roster.Trackers, trackerIndex, trackerIndex+1)
	}
	for _, mirrorURL := range change.RemoveMirrors {
		if err := checkMirrorListed(*roster, mirrorURL); err != nil {
			return err
		}
		roster.RemoveMirror(mirrorURL)
	}
	for _, tracker := range change.AddTrackers {
		if replica, isFound := roster.FindReplica(tracker.PublicKey); isFound {
			return fmt.Errorf("the key of tracker %s is that of replica %s; pass the name of a new file as --key",
				tracker.Address, replica.Address)
		}
	}
	roster.Trackers = appendMissing(roster.Trackers, change.AddTrackers)
	roster.Mirrors = appendMissing(roster.Mirrors, change.AddMirrors)
	for mirrorURL, rate := range change.MirrorRates {
		if err := checkMirrorListed(*roster, mirrorURL); err != nil {
			return err
		}
		roster.SetMirror(mirrorURL, rate)
	}
	roster.OriginURL = cmp.Or(change.OriginURL, roster.OriginURL)
	roster.RolloutPercent = *cmp.Or(change.RolloutPercent, &roster.RolloutPercent)
	roster.StrictSpeedFloor = *cmp.Or(change.StrictSpeedFloor, &roster.StrictSpeedFloor)
	return nil
}

func checkMirrorListed(roster index.Roster, mirrorURL string) error {
	if !slices.Contains(roster.Mirrors, mirrorURL) {
		return fmt.Errorf("the roster has no mirror %q; its mirrors are %q", mirrorURL, roster.Mirrors)
	}
	return nil
}

// applyWithdrawalChanges edits result.Roster. result holds the hashes that change names.
func applyWithdrawalChanges(result *RosterResult, change RosterChange) error {
	roster := &result.Roster
	for _, contentHash := range result.Restored {
		if !roster.IsWithdrawn(contentHash) {
			result.Warnings = append(result.Warnings, fmt.Sprintf("hash %s was not withdrawn", contentHash))
		}
	}
	for _, contentHash := range change.ExpireWithdrawals {
		if !roster.IsWithdrawn(contentHash) {
			return fmt.Errorf("hash %s is not withdrawn; see 'pkgswarm roster show'", contentHash)
		}
	}
	for _, contentHash := range slices.Concat(change.ExpireWithdrawals, result.Restored) {
		roster.RemoveWithdrawal(contentHash)
	}
	for _, contentHash := range result.Withdrawn {
		roster.SetWithdrawal(contentHash, cmp.Or(change.Reason, roster.WithdrawalReasons[contentHash]))
	}
	return nil
}

// FindTracker returns the index in roster.Trackers of the tracker at address.
func FindTracker(roster index.Roster, address string) (int, error) {
	trackerIndex := slices.IndexFunc(roster.Trackers, func(tracker index.Tracker) bool {
		return tracker.Address == address
	})
	if trackerIndex < 0 {
		return 0, fmt.Errorf("the roster has no tracker %q; see 'pkgswarm roster show'", address)
	}
	return trackerIndex, nil
}

func appendMissing[Element comparable](elements, additions []Element) []Element {
	for _, addition := range additions {
		if !slices.Contains(elements, addition) {
			elements = append(elements, addition)
		}
	}
	return elements
}
