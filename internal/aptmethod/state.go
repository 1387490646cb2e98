package aptmethod

// state names the source that has a download's open request, and the sources that remain after it.
type state int

const (
	stateAtPeer state = iota
	// stateMirrorOnly applies to a file that the swarm lacks.
	stateMirrorOnly
	stateMirrorThenServers
	// stateMirrorThenProbe applies if the peer lacks the file, but no tracker confirms its head. A firewall that
	// blocks the trackers probably blocks the servers too, so only one that answers a probe gets the request.
	stateMirrorThenProbe
	// stateMirrorThenPeer applies if the peer prefers the mirror, for lack of space or of a working source.
	stateMirrorThenPeer
	// stateMirrorWhileOffline is like stateMirrorThenServers, for a peer that reaches no server.
	stateMirrorWhileOffline
	// statePeerAfterMirror is a request without a source timeout and without required space.
	statePeerAfterMirror
	// stateAtServer applies to a request that apt makes to the origin or a replica.
	stateAtServer
	stateFinished
)

// position tells where a request is among the URIs that apt tries for one file.
type position int

const (
	// positionLast means that no later request returns to pkgswarm, unless this one arranges it.
	positionLast position = iota
	// positionBeforeAlternate means that a request with positionAfterMirrors, or to another server, follows a failure.
	positionBeforeAlternate
	// positionAfterMirrors means that every mirror has failed.
	positionAfterMirrors
)

// event is the result of a request.
type event int

const (
	eventDelivered event = iota
	// eventAnswered means that apt has received the peer's refusal as the result.
	eventAnswered
	eventFailed
	eventMissing

	// Only the peer causes these events.
	eventRepeat
	eventDeferred
	eventMissingUnconfirmed
	eventMissingInRelease
	eventOffline

	// Only apt's own method causes these events.
	eventRedirect
	eventForbidden
	eventMismatch
	// eventPrefixMismatch is a mismatch of a download that resumed the peer's bytes.
	eventPrefixMismatch
	// eventBusy is status 503, while apt's retry policy permits another request.
	eventBusy
	// eventOutage is a failure while the [outageTimer] runs.
	eventOutage
)

// action is what the method does next.
type action int

const (
	actionNone action = iota
	actionRequestFromPeer
	actionRequestFromPeerAfterDelay
	actionRequestFromPeerWithoutLimits
	// actionRequestFromMirror is like actionRequestFromChild, unless the mirror is known to lag.
	actionRequestFromMirror
	actionRequestFromChild
	actionRequestFromChildAfterDelay
	actionRestartAtChild
	actionReportDone
	// actionForwardResult passes the last result of apt's own method to apt.
	actionForwardResult
	// actionFailPermanently makes apt continue with its next alternate URI, without a retry.
	actionFailPermanently
	// actionRedirectWithReturn forwards a redirect, with an alternate URI that has positionAfterMirrors.
	actionRedirectWithReturn
	actionRedirectToServers
	actionRedirectToAnsweringServer
	actionRedirectToArchivePath
	actionFollowServerRedirect
)

// computeTransition returns the next state and action of a file that is no release file.
func computeTransition(current state, at position, result event) (state, action) {
	next, selected := stateFinished, selectAction(current, at, result)
	switch selected {
	case actionRequestFromPeer, actionRestartAtChild, actionRequestFromChildAfterDelay:
		next = current
	case actionRequestFromMirror, actionRequestFromChild:
		next = selectMirrorState(result)
	case actionRequestFromPeerAfterDelay:
		next = stateAtPeer
	case actionRequestFromPeerWithoutLimits:
		next = statePeerAfterMirror
	}
	return next, selected
}

// unconditionalActions has the action of each event that needs the same one in every state.
var unconditionalActions = map[event]action{
	eventAnswered:       actionNone,
	eventDelivered:      actionReportDone,
	eventRepeat:         actionRequestFromPeer,
	eventPrefixMismatch: actionRestartAtChild,
}

func selectAction(current state, at position, result event) action {
	if selected, isUnconditional := unconditionalActions[result]; isUnconditional {
		return selected
	}
	switch current {
	case stateAtServer:
		return selectActionAfterServer(at, result)
	case stateAtPeer, statePeerAfterMirror:
		return selectActionAfterPeer(current, at, selectMirrorState(result))
	}
	return selectActionAfterMirror(current, at, result)
}

// selectMirrorState returns the state that follows result, which is the peer's.
func selectMirrorState(result event) state {
	switch result {
	case eventMissing, eventMissingInRelease:
		return stateMirrorOnly
	case eventMissingUnconfirmed:
		return stateMirrorThenProbe
	case eventDeferred:
		return stateMirrorThenPeer
	case eventOffline:
		return stateMirrorWhileOffline
	default:
		return stateMirrorThenServers
	}
}

func selectActionAfterPeer(current state, at position, mirrorState state) action {
	if current == statePeerAfterMirror && mirrorState == stateMirrorThenPeer {
		mirrorState = stateMirrorThenServers // The peer has had its second request.
	}
	if current == statePeerAfterMirror || at == positionAfterMirrors {
		return selectActionAfterMirror(mirrorState, positionLast, eventMissing)
	}
	if mirrorState == stateMirrorOnly {
		return actionRequestFromChild
	}
	return actionRequestFromMirror
}

func selectActionAfterMirror(current state, at position, result event) action {
	isMissing := result == eventMissing || result == eventForbidden || result == eventMismatch
	switch {
	case current == stateMirrorOnly:
		return actionForwardResult
	case current == stateMirrorWhileOffline && result == eventOutage:
		return actionRequestFromPeerAfterDelay
	case at == positionBeforeAlternate && result == eventMismatch:
		// After a wrong hash, apt 2.6 tries no alternate URI, and apt 3 none on the same host.
		return actionFailPermanently
	case at == positionBeforeAlternate:
		return actionForwardResult
	case result == eventRedirect:
		return actionRedirectWithReturn
	case current == stateMirrorThenPeer:
		return actionRequestFromPeerWithoutLimits
	case !isMissing:
		return actionForwardResult
	case current == stateMirrorThenProbe:
		return actionRedirectToAnsweringServer
	default:
		return actionRedirectToServers
	}
}

// selectActionAfterServer leaves no transient failure to apt. Its delayed retries can deadlock apt 2.6,
// and their end would turn the mirror's error into a warning.
func selectActionAfterServer(at position, result event) action {
	switch {
	case result == eventRedirect:
		return actionFollowServerRedirect
	case result == eventForbidden:
		return actionRedirectToArchivePath
	case result == eventBusy && at == positionLast:
		return actionRequestFromChildAfterDelay
	default:
		return actionFailPermanently
	}
}
