# Tests of the trackers' admission

## `network/tracker-recovers-from-lost-processor-time.py`

The tester's script of this name was never in CI. It loaded a quarter of a core with 8,000 peers, stopped the tracker for 8 s, and required 90% of the peers 40 s later.
Its trigger and its verdict both depend on the host's speed: on a busy host, the unfixed program passed with 7,337 peers, although 12,713 announces were unanswered.

The scenario checks the two causes by counts instead, without load:

| | The tester's script | The scenario |
|---|---|---|
| Pause | 8 s | Until every peer has timed out |
| Peers | 8,000 tracker clients | 3 real peers, also of 0.3.0, and 500 clients that leave after their ClientHello |
| Verdict | 90% connected after 40 s | All connected, none on a new connection, and no handshake for a client that has left |
| The unfixed program | Fails on an idle host | Always fails: 3 new connections and 500 handshakes |

It does not show the recovery time. `pkgswarm-bench tracker --fault stall` does, and [tracker-admission.md](../tracker-admission.md) has the results of both that command and the tester's script.

## `publish/full-tracker-admits-origin.py`

It only lost its marker. The unfixed program sometimes passed it, so `exhausted-tracker-admits-servers.py` was added, which fills the trackers deterministically.

## Trackers of 0.2.1

Programs of 0.2.1 are no longer supported, so a peer no longer recognizes a tracker that ignores queries for late deltas, and no longer sends `counts_generations`.

| Test | Change |
|---|---|
| `delta/previous-tracker-does-not-delay-download.py` | Deleted. It needs a tracker of 0.2.1. |
| `TestOnlyATrackerThatNeverAnswersEndsTheWait` | Now `TestSilentOrAbsentTrackerDoesNotEndTheWait`. The case without a tracker is unchanged, and a silent current tracker replaces that of 0.2.1. |

`roster add-replica` still refuses a voter of 0.2.1: that check keeps such a program out, instead of letting it run. No migration of stored state has changed.

## `TestHolePunchBetweenTwoDialsConnectsRoutersThatSendICMPErrors`

It was an expected failure, and now must pass, unless a probe shows a kernel on which the [fix](../bugs/icmp-error-fails-hole-punch.md) has no effect.
Its timeout for one punch is 30 s instead of 5 s, because a failed punch never completes. The unfixed program fails it.
