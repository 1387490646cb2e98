# Ordering rosters, and catching up after a restore

## Problem

Heads went through Paxos; rosters did not. A roster's sequence was the clock if any one tracker answered, and otherwise the
previous sequence plus one. With the real binary, a restored origin reverted a withdrawal, gave two withdrawals one sequence,
and, when its only tracker was restored too, signed a generation number and piece numbers a second time.

## Rosters

| Option | Result |
|---|---|
| Commit rosters through Paxos | Not built. A withdrawal would need a majority, and it must work in an outage. |
| Use the clock only after a majority read | Fixes the revert of a confirmed change. Two unconfirmed changes still collide. |
| A term from the majority read, and the clock within the term | Sequences are unique, but the later of two unconfirmed withdrawals replaces the earlier. |
| Every node keeps the union of all withdrawals | Not built. A peer that returns after a year would bring back every undone one. |
| **Terms, and a change time for each setting** | Two rosters merge as last-writer-wins maps. Removals are recorded too, and a horizon replaces the dropped records. |

Only the last was built; the others were rejected by argument. Trackers are left out of the merge: adding a non-voting tracker
to an old roster would otherwise bring back replaced voters.

Reasons, rates and change times needed a place that b9e6a2a accepts. Its decoders refuse trailing bytes in the roster and in the
state, and a separate document would not pass through old trackers and peers. Old peers dial trackers and mirrors, so those
lists cannot carry data. They only delete what the withdrawn hashes name, so the extension is encoded as such hashes. That
lowers the limit on withdrawals from 4,096 to 3,840.

## A restore of the origin and its trackers

Detecting a restore from inode numbers was considered and dropped: it misses a file system snapshot. So every origin catches
up once per process, from the archive, the mirrors, and the peers through their trackers. Disconnected peers dial every 5 s at most,
so it waits until one tracker has run for 6 s. The wait is skipped for a new swarm, and if a tracker has accepted a proposal
since its start, so an origin that restarts alone never waits. Peers of b9e6a2a send no state to a tracker.

A second head with the held number is refused. A later head that cannot descend from the held one is followed, with the same
alert: refusing it would leave the peer behind for good, and the numbers are already used twice. Heads of an earlier epoch than
the certificate's raise no alert; without that exception the remedy, `rotate-key --stolen`, could raise the alert again.

## A tracker that confirms an old head

| Option | Cost |
|---|---|
| Trust the links between trackers | A silent partition is noticed at the next keepalive, up to 60 s later. |
| A majority read for every ping | One round trip between trackers in every `apt update`. |
| A lease that a timer renews | Traffic while idle. An earlier, discarded implementation confirmed an old head for about 1 s. |
| **A 0.5 s lease that pings renew, and that the publish waits out** | No stale answer. A publish takes 0.5 s longer while a tracker is silent. |

A storm that is timed from the acknowledgement starts up to 0.5 s earlier than its clock while a tracker is down, which flatters it by that much.

## Tests against b9e6a2a

The test files were copied into a checkout of b9e6a2a, with only import paths and one constant changed.

| Test | Result on b9e6a2a |
|---|---|
| `RosterChangeThatOnlyAnOutdatedTrackerSeesRevertsNothing` | The origin never has both withdrawals |
| `TwoUnconfirmedWithdrawalsAroundARestoreBothReachEveryPeer` | The peer does not refuse the second file |
| `RestoredOriginAndTrackerReuseNoNumberThatAnotherNodeHas` | Mirror and archive: generation 2 again. Peer: the tracker never learns generation 2. |
| `SecondHeadOfOneGenerationRaisesAnAlertThatANewEpochEnds` | No alert |
| `TrackerWithoutAMajorityConfirmsNoOldHead` | Status 200 with the old `InRelease` |
| `ResumedDownloadNeverJoinsTwoVersions` | Status 206 for the first version's validator |
| `RotatedKeyBelongsToTheOwnerOfTheStateDirectory` | The owner is root |
| `ArchiveThatExpandsWithoutLimitIsRefused` | None of the three is refused for its size. They are scaled down to 64 MB and 8,191 paths. |
| `ListEscapesControlCharacters` | The raw bytes are printed |
| `FileThatNoIndexListsMayChange` | The publish is refused |
| `EditedFilesGiveOneResultHoweverTheyWereSaved` | A byte order mark or UTF-16 is refused |
| `BatteryIsDetectedWithoutUPower` | No battery is detected |

The tracker's outbox blocks under the table's lock, although the table's contract forbade blocking. Its consumer waits for
neither that lock nor a receiver, so this is backpressure, and an unbounded queue would only exchange it for memory. The
contract was corrected and a test added; the behavior is that of b9e6a2a.
