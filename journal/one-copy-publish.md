# A publish waits for one copy, not for two

**Problem.** The origin sent both replicas their copy at once, although a majority needs one. That was 7 of the 12 s between the
[storm of 1,000 peers](where-the-time-goes.md) and its limit.

## Options

| Option | Result |
|---|---|
| A fixed first replica | Not built. It loses whenever that replica's link is the slower one. |
| Eight connections for the leader, one for the others | Not built. TCP would divide the link by itself, but one large file has one connection, and the security fix is such a file. |
| Each replica gets half, and they exchange it | Not built. The acknowledgement then depends on the replicas' uplinks, and one file would have to be split. |
| The leader forwards bytes as they arrive | Not built. They would be unverified, against P1. |
| A. The others yield while that measurably helps the leader | Built: "Let the uploads that a majority does not need yield the origin's link". It changes no protocol. |
| **B. A, and the others fetch each stored batch from the leader** | Built and kept |

## Measurements

`e2e/scenarios/replica/publish-waits-for-one-copy.py`: 24 MB over 16 Mbit/s on loopback, so one copy with headers takes 12.6 s. The host's load
was 130 to 260. Each cell has the seconds until the acknowledgement; until both replicas are complete; and the copies that the origin had sent by then.

| Case | 0.3.0 | A | B, first version | B |
|---|---|---|---|---|
| 60 files | 26.0; 26.2; 2.11 | 15.2; 29.8; 2.44 | 15.9; 16.1; 1.25 | 15.4 to 15.7; 15.5 to 15.8; 1.26 |
| One file | 25.4; 25.6; 2.10 | 14.5; 31.7; 2.58 | 15.0; 31.6; 2.60 | 14.4 to 14.7; 31.3; 2.59 |
| The replicas upload 400 kbit/s | 25.9; 26.2; 2.10 | 15.3; 34.6; 2.72 | **27.6**; 29.5; 2.17 | 16.6 to 18.3; 29.7; 2.40 |
| The first replica receives 400 kbit/s | 13.5 | 13.6 | 13.3 | 13.4 |
| Replicas of 0.3.0 | 25.9; 26.1; 2.10 | 15.9; 30.1; 2.44 | 15.8; 24.0; 1.95 | 15.5 to 16.8; 24; 1.95 |

A alone gains the acknowledgement. The fetch gains the second replica, and frees the origin's link for the storm.

**What failed.** The fetch was meant to be unable to delay the leader. It did: its responses filled the leader's slow uplink, and the
leader's TCP acknowledgements waited behind them. Fetches now end if the leaders lose their rate before one has completed.

A model tester found two more regressions.

- A fast replica that kept restarting led again each time, and starved the healthy one: no acknowledgement after 140 s instead of 91 s. A restart now counts as a failure, and the estimate includes the bytes of unfinished batches. The tester's script then took 118 s (`TestFasterUploadDoesNotLeadIfItHasFailedOrWillEndLater`).
- Every upload was cut into 32 batches, each with its own syncs: 7 s instead of 3 s for 8 MB on slow disks. Batches now have at least 1 MiB, and are small only in the first round, or once the uploads compete. That script then had 71 syncs against 0.3.0's 68 (`TestOnlyACompetingUploadHasManySmallBatches`).

The table predates these two fixes. After them, at a load of 430, the five cases sent 1.38, 1.41, 1.82, 1.13 and 1.43 copies until the acknowledgement.

In the reference storm, whose paths have delay, a publish still takes [1.6 to 1.8 times one copy](speed-after-0.3.0.md#the-publish-and-the-storm-with-replicas).

## On a path with delay and loss

The [benchmark](speed-after-0.3.0.md) then showed 1.6 to 1.8 times one copy in the storm, not 1.2. A trace of the samples in `storm --replicas 2 --seed 11` (31 MB over 25 Mbit/s, so 10.3 s) had two causes.

- After a loss, acknowledged bytes arrive in bursts of up to three times the link's rate, so a mean of two samples ended nearly every yield after 0.6 s. The mean now has six.
- A yielding connection kept sending from its socket's buffer for 1.5 s. `TCP_NOTSENT_LOWAT` now limits that to 64 KiB.

Together they took that publish from 20.1 s to 19.5 and 17.7 s, in single runs on a busy host. They were not measured separately, and the benchmark was not repeated.
In the last trace the yield held, and the rest of the excess was:

| Seconds | Cause |
|---|---|
| About 3 | The first seconds, in which both replicas' connections recover from losses. Probably they keep the windows of the harness's unshaped earlier publishes. |
| 1.5 | The last file, on one connection whose window is still an eighth of the link |
| 1.5 | A second round for the index objects, beside the other replica |
| 1 | The scan, and the commit's round trips |

## Costs

- If a leader fails, the others have lost the time for which they yielded.
- A leader uploads up to one copy for each other replica.
- A replica that is incomplete at the commit also downloads the live files itself, beside the origin's copy. For one large file, it is
  complete a quarter later than before, and the origin sends 2.6 copies instead of 2.1. Letting its own download wait was rejected: that download
  is what completes a replica whose path from the origin is slow.
- Where the origin's link is not the limit, each attempt to yield pauses the other replicas for 1.8 s, at most every 30 s in a long copy.
