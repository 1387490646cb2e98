package origin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"reflect"
	"slices"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/quorum"
)

// RosterMethod is the control method that takes a [RosterChange] and returns a [RosterResult].
const RosterMethod = "roster"

// rosterPushTimeout limits the wait for a tracker to receive a roster.
const rosterPushTimeout = 3 * time.Second

// RosterChange describes an edit of the signed roster. The zero value only reads it.
// Removals precede additions. Adding a mirror or withdrawing content again changes nothing.
type RosterChange struct {
	AddTrackers []index.Tracker `json:"add_trackers,omitempty"`
	// RemoveTrackers holds addresses.
	RemoveTrackers []string `json:"remove_trackers,omitempty"`
	AddMirrors     []string `json:"add_mirrors,omitempty"`
	RemoveMirrors  []string `json:"remove_mirrors,omitempty"`
	OriginURL      string   `json:"origin_url,omitempty"`
	RolloutPercent *int     `json:"rollout_percent,omitempty"`
	// Withdraw holds SHA-256 hashes in hexadecimal, or paths of live or retained files.
	Withdraw []string `json:"withdraw,omitempty"`
	// ExpireWithdrawals holds withdrawn hashes that no live or retained file has.
	ExpireWithdrawals []index.Hash `json:"expire_withdrawals,omitempty"`
}

// RosterResult is the roster after a change.
type RosterResult struct {
	Roster index.Roster `json:"roster"`
	// Withdrawn holds the hash of each element of [RosterChange.Withdraw].
	Withdrawn []index.Hash `json:"withdrawn,omitempty"`
	Warnings  []string     `json:"warnings,omitempty"`
}

// changeRoster signs and distributes a roster. Only a change of the voters needs a tracker majority.
func (o *origin) changeRoster(ctx context.Context, change RosterChange, _ control.ProgressFunc) (result RosterResult, err error) {
	if reflect.ValueOf(change).IsZero() {
		return RosterResult{Roster: o.states.Roster()}, nil
	}
	o.rosterMutex.Lock()
	defer o.rosterMutex.Unlock()
	// An edit of an outdated roster would revert the changes since.
	_, hasTrackerAnswer := o.fetchPublicState(ctx, o.Logger)
	if err := o.checkSigningKey(); err != nil {
		return result, err
	}
	if err := o.resolveWithdrawals(change.Withdraw, &result); err != nil {
		return result, err
	}
	if err := o.checkPastRetention(change.ExpireWithdrawals); err != nil {
		return result, err
	}
	current := o.states.State()
	if result.Roster, err = applyRosterChange(current.Roster.Roster, change, result.Withdrawn); err != nil {
		return result, err
	}
	if !slices.Equal(listVoterKeys(current.Roster.Roster), listVoterKeys(result.Roster)) {
		if err := o.checkVoterChange(ctx, current, result.Roster); err != nil {
			return result, err
		}
	}
	if hasTrackerAnswer {
		result.Roster.Sequence = computeNextSequence(result.Roster.Sequence)
	} else {
		// The disk may be old. This sequence is not above that of any roster that the origin missed.
		result.Roster.Sequence++
		result.Warnings = append(result.Warnings, "no tracker confirmed the edited roster; a newer one, if any exists, replaces this change")
	}
	signed, err := o.swarm.SignState(o.key, current.Certificate, result.Roster, nil)
	if err != nil {
		return result, err
	}
	if err := o.adoptState(signed); err != nil {
		return result, err
	}
	o.Logger.Info("roster changed", "sequence", result.Roster.Sequence)
	pushContext, cancel := context.WithTimeout(ctx, rosterPushTimeout)
	defer cancel()
	if err := o.proposer.PushState(pushContext, o.states.State()); err != nil {
		result.Warnings = append(result.Warnings, "no tracker has received the roster yet; the origin serves it and keeps sending it")
	}
	if err := o.refreshMetadata(ctx); err != nil {
		result.Warnings = append(result.Warnings, fmt.Sprintf("mirrors get the roster only with the next publish: %v", err))
	}
	return result, nil
}

// checkVoterChange also requires a surviving majority of the current voters, from which new ones catch up.
func (o *origin) checkVoterChange(ctx context.Context, current *index.SignedState, next index.Roster) error {
	if err := quorum.CheckVoterChange(current.Roster.Trackers, next.Trackers); err != nil {
		return err
	}
	if err := o.proposer.CheckVotesSurvive(ctx, current, next.Trackers); err != nil {
		return fmt.Errorf("a majority of the voting trackers must stay in the roster, run and have their votes: %w", err)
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

// resolveWithdrawals sets result.Withdrawn to the hashes that targets name.
func (o *origin) resolveWithdrawals(targets []string, result *RosterResult) error {
	for _, target := range targets {
		contentHash, parseErr := index.ParseHash(target)
		if parseErr != nil {
			record, found, err := o.catalog.Lookup(path.Clean(target))
			if err != nil || !found {
				return cmp.Or(err, fmt.Errorf("%q is neither a SHA-256 hash nor the path of a live or retained file", target))
			}
			contentHash = record.SHA256
		} else if _, found, _ := o.catalog.LookupHash(contentHash); !found {
			if blob, isStored := o.store.LookupHash(contentHash); isStored && !blob.Key.IsNumbered() {
				return fmt.Errorf("hash %s belongs to the swarm's index, which cannot be withdrawn", contentHash)
			}
			result.Warnings = append(result.Warnings, fmt.Sprintf("no live or retained file has hash %s", contentHash))
		}
		if contentHash == sha256.Sum256(nil) {
			return fmt.Errorf("%q is empty; withdrawing it would withdraw every empty file", target)
		}
		result.Withdrawn = append(result.Withdrawn, contentHash)
	}
	return nil
}

// checkPastRetention keeps the end of a withdrawal from making retired piece numbers live again.
func (o *origin) checkPastRetention(hashes []index.Hash) error {
	for _, contentHash := range hashes {
		if record, found, err := o.catalog.LookupHash(contentHash); err != nil || found {
			return cmp.Or(err, fmt.Errorf("the withdrawal of %s cannot expire while %s is live or retained", contentHash, record.Path))
		}
	}
	return nil
}

// applyRosterChange returns the validated result of change.
func applyRosterChange(current index.Roster, change RosterChange, withdrawn []index.Hash) (index.Roster, error) {
	roster := current.Clone()
	for _, address := range change.RemoveTrackers {
		trackerIndex, err := FindTracker(roster, address)
		if err != nil {
			return roster, err
		}
		roster.Trackers = slices.Delete(roster.Trackers, trackerIndex, trackerIndex+1)
	}
	for _, mirrorURL := range change.RemoveMirrors {
		mirrorIndex := slices.Index(roster.Mirrors, mirrorURL)
		if mirrorIndex < 0 {
			return roster, fmt.Errorf("the roster has no mirror %q; its mirrors are %q", mirrorURL, roster.Mirrors)
		}
		roster.Mirrors = slices.Delete(roster.Mirrors, mirrorIndex, mirrorIndex+1)
	}
	for _, contentHash := range change.ExpireWithdrawals {
		hashIndex := slices.Index(roster.Withdrawn, contentHash)
		if hashIndex < 0 {
			return roster, fmt.Errorf("hash %s is not withdrawn; see 'pkgswarm roster show'", contentHash)
		}
		roster.Withdrawn = slices.Delete(roster.Withdrawn, hashIndex, hashIndex+1)
	}
	roster.Trackers = appendMissing(roster.Trackers, change.AddTrackers)
	roster.Mirrors = appendMissing(roster.Mirrors, change.AddMirrors)
	roster.Withdrawn = appendMissing(roster.Withdrawn, withdrawn)
	if len(roster.Withdrawn) > index.MaxWithdrawnCount {
		return roster, fmt.Errorf("%d withdrawals exceed the limit of %d; end old ones with 'pkgswarm withdraw --expire'", len(roster.Withdrawn), index.MaxWithdrawnCount)
	}
	roster.OriginURL = cmp.Or(change.OriginURL, roster.OriginURL)
	roster.RolloutPercent = *cmp.Or(change.RolloutPercent, &roster.RolloutPercent)
	return roster, roster.Validate()
}

// FindTracker returns the index in roster.Trackers of the tracker at address.
func FindTracker(roster index.Roster, address string) (int, error) {
	trackerIndex := slices.IndexFunc(roster.Trackers, func(tracker index.Tracker) bool { return tracker.Address == address })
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
