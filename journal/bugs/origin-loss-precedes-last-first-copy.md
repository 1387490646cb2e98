# The origin needs longer than 1.5 copies for its first copies

Open. Without replicas, every upgrade should finish if the origin is destroyed once its uplink could have sent the requested new files 1.5 times.

- **Found by:** `origin-loss-storm` with 250 peers, seed 1, commit c126d9e2a. One file ended at offset 3,194,880 of 3,205,607.
- **Test:** `TestUpgradesFinishWhenTheOriginIsLostAfterTheTimeForOneAndAHalfCopies`, an expected failure. Its control passes with 2 copies.

## Cause

A temporary hook in the simulator recorded each piece that arrived from the origin. Times are in *copies*: multiples of the time in which
the uplink could send the requested new files once. On seed 1 the same file is the last, at 1.45 copies, 0.4 s before the loss.

1. Hardly any package leaves in the first 1 to 2 s, while the peers fetch indexes and the pacer starts. The indexes themselves are 0.2 MB.
   Upgrades start until second 5, and seed 16 loses its origin at 4.7 s.
2. A large file with one downloader has the lowest priority of the first copies, so it starts last, and has only one session.
3. That session reached 0.6 to 2 MB/s of the uplink's 3. The downloader accepts 256 KiB plus about half a second of its rate, and a busy answer
   lowers the origin's credit to 32 KiB. The origin fills the gap with second copies and older files. Its queue is FIFO,
   so the next accepted pieces wait about 0.5 s behind those. On seed 15 the file got 0.6 MB/s for 9 s, beside 2.2 MB/s of second copies.
   In a small swarm the uplink is partly idle instead.

Of 14 failing seeds, 10 ended with a file that had one downloader. Three ended with a file of 2 to 4 downloaders, which accept only what they
can forward; those were not traced.

## Attempts

Simulated with 250 peers. A seed fails if a piece first arrives after 1.5 copies. The last column has the 12 seeds that were used for screening, 11 of which had failed.

| Change | Failures, seeds 1 to 30 | Failures of 12 |
|---|---|---|
| f16bded, in its own simulator, which has no losses | 13 | 8 |
| None (aff1ad457); the latest piece arrives at 2.0 copies | 14 | 11 |
| A downloader accepts from a content server up to its total inbound limit | | 7 |
| It accepts 384 KiB and 1 s of its rate more | | 6 |
| It accepts about 2 MiB more | | 6 |
| That, and the origin reports that it is idle while it sends second copies | | 4 |
| Short queue: for 1 s after a first copy that the mirrors lack, lower priorities fill only a quarter of the origin's target backlog | 8 | 6 |
| The short queue, and 384 KiB and 1 s more | 5 | 3 |

The short queue changed the means of `storm` over seeds 1 to 12 from a p50 of 13.59 to 13.76 s, a p99 of 24.30 to 24.40 s, and 90.0 to 85.8 server MB.
With 40 peers it left 3 of 8 seeds failing. Combined with either larger limit, it took seed 2 from 1.62 to about 2 copies or more, probably through losses at
the receiver's downlink. No attempt met the requirement, so none was kept. Starting large rare files earlier was not tried; it would delay the popular ones.

## Real processes

60 peers, `--timeout 45s`, one run each, on a shared host whose CPU peaked at 79 to 90%. The offset is that at which the largest file with one downloader ended.

| Seed | Version | Failed upgrades | Offset, MB | Origin MB |
|---|---|---|---|---|
| 1 | f16bded | 4 | 5.7 of 6.2 | 24.4 |
| | Current | 1 | 1.6 | 20.8 |
| | Short queue | 4 | 5.1 | 24.3 |
| 2 | f16bded | 1 | 9.7 of 10.1 | 42.7 |
| | Current | 2 | 4.8 | 36.9 |
| | Short queue | 2 | 6.5 | 35.1 |
| 3 | Current | 10 | | 28.8 |

Every run failed, also on seed 2, which ends at 1.24 copies in the simulator. So the simulator probably understates the frequency.
f16bded got further with the last file on both seeds. It has no [limit for each neighbor](../offload.md#why-peers-delivered-late), which is the likely reason.

## Sending the critical file earlier

A later attempt, commit 2a3db960, which the next commit reverts. Simulated with 60 peers, seeds 1 to 20. A file counts as *critical* if its unsent
bytes, divided by its subscribers, are at least a quarter or a sixth of all unsent first copies.

| Change | Failures of 20 | The last piece, mean, in copies |
|---|---|---|
| None | 13 | 1.68 |
| A critical file (a quarter) precedes other rare ones | 10 | 1.66 |
| A critical file (a sixth) precedes all others | 10 | 1.68 |
| That, and a downloader accepts 0.5 s of its rate more from a content server | 9 | 1.62 |
| That, with 512 KiB more instead | 7 | 1.58 |

The waits did not change, and server bytes rose 3 to 4%. The last variant would put 40 s of pieces ahead of an awaited one on a downlink of 128 kbit/s. None was kept, because the bug remains with each.

**No order of the origin's uploads can fix four of these seeds.** Their new files need only 2.3 to 3.8 s, so the origin is lost at second 3.5 to 5.7, while upgrades start until second 5.
An upgrade that starts just before the loss and is the first to request a file cannot get it. Only sending files that nobody has requested would help, which is what a replica does.
On the other seeds, the first 1.7 s and the headers take most of the margin of half a copy, and one session carries about 1.2 of the origin's 3.1 MB/s.
