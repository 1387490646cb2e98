package aptmethod

import (
	"slices"
	"testing"
)

func TestDownloadTriesItsSourcesInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		initial  state
		at       position
		events   []event
		expected []action
	}{
		"peer delivers": {
			events: []event{eventRepeat, eventDelivered}, expected: []action{actionRequestFromPeer, actionReportDone},
		},
		"peer refuses a withdrawn file": {events: []event{eventAnswered}, expected: []action{actionNone}},
		"swarm lacks the file": {
			events:   []event{eventMissing, eventMissing},
			expected: []action{actionRequestFromChild, actionForwardResult},
		},
		"swarm may lack the file": {
			events:   []event{eventMissingUnconfirmed, eventMissing},
			expected: []action{actionRequestFromMirror, actionRedirectToAnsweringServer},
		},
		"mirror lags": {
			events:   []event{eventFailed, eventForbidden},
			expected: []action{actionRequestFromMirror, actionRedirectToServers},
		},
		"mirror has other content after the peer's prefix": {
			events:   []event{eventFailed, eventPrefixMismatch, eventMismatch},
			expected: []action{actionRequestFromMirror, actionRestartAtChild, actionRedirectToServers},
		},
		"apt retries a failing mirror": {
			events: []event{eventFailed, eventOutage}, expected: []action{actionRequestFromMirror, actionForwardResult},
		},
		"mirror redirects": {
			events:   []event{eventDeferred, eventRedirect},
			expected: []action{actionRequestFromMirror, actionRedirectWithReturn},
		},
		"peer gets one more request": {
			events:   []event{eventDeferred, eventFailed, eventDeferred},
			expected: []action{actionRequestFromMirror, actionRequestFromPeerWithoutLimits, actionRedirectToServers},
		},
		"link is down": {
			events:   []event{eventOffline, eventOutage, eventDelivered},
			expected: []action{actionRequestFromMirror, actionRequestFromPeerAfterDelay, actionReportDone},
		},
		"next entry of a list precedes the swarm": {
			at: positionBeforeAlternate, events: []event{eventDeferred, eventMissing},
			expected: []action{actionRequestFromMirror, actionForwardResult},
		},
		"entry of a list has other content": {
			at: positionBeforeAlternate, events: []event{eventFailed, eventMismatch},
			expected: []action{actionRequestFromMirror, actionFailPermanently},
		},
		"every mirror has failed": {
			at: positionAfterMirrors, events: []event{eventDeferred, eventFailed},
			expected: []action{actionRequestFromPeerWithoutLimits, actionRedirectToServers},
		},
		"every mirror and the swarm lack the file": {
			at: positionAfterMirrors, events: []event{eventMissing}, expected: []action{actionForwardResult},
		},
		"last server is busy": {
			initial: stateAtServer, events: []event{eventBusy, eventFailed},
			expected: []action{actionRequestFromChildAfterDelay, actionFailPermanently},
		},
		"other server is busy": {
			initial: stateAtServer, at: positionBeforeAlternate, events: []event{eventBusy},
			expected: []action{actionFailPermanently},
		},
		"proxy refuses the object path": {
			initial: stateAtServer, events: []event{eventForbidden}, expected: []action{actionRedirectToArchivePath},
		},
		"server redirects": {
			initial: stateAtServer, events: []event{eventRedirect}, expected: []action{actionFollowServerRedirect},
		},
	} {
		current, actual := test.initial, make([]action, len(test.events))
		for eventIndex, result := range test.events {
			current, actual[eventIndex] = computeTransition(current, test.at, result)
		}
		if current != stateFinished || !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected actions %v and state %d, actual %v and %d",
				name, test.expected, stateFinished, actual, current)
		}
	}
}

func TestTransitionsFinishExactlyWhenAptGetsAResult(t *testing.T) {
	requestActions := []action{
		actionRequestFromPeer, actionRequestFromPeerAfterDelay, actionRequestFromPeerWithoutLimits,
		actionRequestFromMirror, actionRequestFromChild, actionRequestFromChildAfterDelay, actionRestartAtChild,
	}
	for current := range stateFinished {
		for at := range positionAfterMirrors + 1 {
			for result := range eventOutage + 1 {
				next, actual := computeTransition(current, at, result)
				if slices.Contains(requestActions, actual) == (next == stateFinished) {
					t.Errorf("state %d, position %d, event %d: action %d with state %d",
						current, at, result, actual, next)
				}
			}
		}
	}
}
