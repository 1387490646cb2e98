# The tail of the reference storm

## Problem

With 100 real peers the p99 was 43.0, 37.2 and 23.6 s against limits of 29.2, 22.5 and 22.2 s (seeds 9320 to 9322), as with 0.2.1.
`large-package-storm` took twice its wire time. [where-the-time-goes.md](where-the-time-goes.md) has the storms of 1,000 and 5,000 peers.

## Where the time goes

Commit 40cdcce4, 100 peers. The real runs are single ones on a loaded host. Seed 106 is a typical trace, without a large new file.

| | 9320, real | 9321, real | 106, simulated |
|---|---|---|---|
| Wire time; bound of the servers or a downlink, s | 21.9; 25.2 | 13.0; 18.4 | 12.0; below that |
| Index refresh: p50; p99, s | 0.2; 0.8 | 0.2; 1.0 | 0.0; about 1 |
| First file: p50; p99, s | 11.3; 26.6 | 9.3; 16.3 | |
| Wait: 50%; 90%; last, s | 22.7; 32.9; 44.5 | 15.8; 26.8; 36.5 | 12.4; 16.9; 18.6 |
| Peers' uplinks over 90% full, from second to second | 4 to 28 | | 5 to 19 |
| Why the last were last | A new file of 64 MB for 3 peers. The origin is full until second 43. | A new file of 54 MB for 7 slow peers, which held first copies | Lagging machines that started last, at their full downlink |

So there are two problems. About one seed in six has a large scarce file, and misses by 4 to 20 s. All others miss by 1 to 3 s.

### The typical trace

In seed 106 the p99 is 5.9 s above the wire time, and the limit permits 4 s.

| Seconds | Cause | Measurement |
|---|---|---|
| 1.1 | No package can move before the indexes have arrived. | 67 peers have switched at second 1.0. |
| 1.2 | The ramp. Only lagging machines that have started find data, and a new piece doubles its copies every 0.3 to 0.5 s. | A quarter of the demand arrives 2.35 s later than at wire speed (15 seeds). |
| 0.8 | Uplinks are 95% full on the plateau. Real ones reach 97 to 99%. | 80% of the demand arrives 3.1 s late. |
| 1.8 | The end. Equal waits leave about 7 long upgrades for each second of starts, and their downlinks take 22 MB/s of the 50 MB/s. The last piece takes 0.7 s. | Calculated. From second 20 to 23 the uplinks send 1.05 s of work. |
| 1.0 | Imperfect order | The rest |

**A perfect order would thus end 4.9 s after the wire time, and still miss.** Without the bonus of short upgrades more downlinks would remain at the end.
Half the bonus gave 0.3 s of p99 and cost 2.2 s of p50, so it stays.

## Method

Single comparisons drown in a noise of 0.8 s for each run. Each scan therefore drew every parameter from two values, ran each draw beside its complement
on the same seed, and fitted the differences (120 to 192 runs; standard error 0.13 to 0.2 s, or 0.9%). A row is the effect of one change by itself.
*Large* is a storm of 100 peers that replaces its largest package, of 30 MB. All figures are simulated unless they say otherwise.

## What was kept

| Change | Reference storm, p99 | Large, p99 | Other |
|---|---|---|---|
| The pacer's times grow with a piece's time, and two large pieces may be in flight | 0 to -0.4 s | | 354 MB file: slow uplinks 63 and 74% to 82 and 89% full |
| A relay takes a piece only when its unsent copies run out | +0.1 s | -1.0% | 354 MB file: relays take 1.6 instead of 9.2 MB/s, and downloaders get 46 instead of 40 |
| The origin prefers fast uplinks for first copies | -0.15 s | -2.5% | |
| A supplement takes no first copy that it cannot forward | -0.2 s | -0.8% | |
| A download that only waits for its turn gets supplements after 1.5 deadlines, not 1 | -0.3 s | -1.5% | Server bytes -3% of their limit |
| Supplements from 1.1 deadlines, not 0.9 | -0.1 to -0.3 s | -0.7% | With blocked sources it raised a p50 by 3%, so those keep 0.9. |
| The supplement of a large rare file also uses the origin's session | -0.1 s | +1.2% | With the rows above, seed 137 from 23.6 to 21.1 s, and seed 130 from 39.9 to 34 s |
| Rare files of a storm get supplements beside an unlimited grant | -0.5 s on 8 hard seeds (error 0.3) | | A real run had left 21 of 22 MB of the budget unspent. |

| Together | Before | After |
|---|---|---|
| `large-package-storm`, seed 8103 (wire time 236 s): p50; p99; relayed; server MB | 75 s; 472 s; 4,306; 1,182 | 46 s; 328 s; 859; 846 |
| The same with 50 real peers, until second 65: uplinks of 4 Mbit/s; bytes from peers without relaying | about 73%; 906 MB | about 88%; 1,143 MB |
| Large, 200 peers, 15 seeds: mean p99 above the limit, with three changes that were dropped later | 5.2 s | 3.8 s |
| **Reference storm, 40 seeds: p99 above the limit, mean; median** | **2.78 s; 2.00 s** | **2.74 s; 2.00 s** |
| The same: server bytes over their limit, mean; seeds above it | 0.83; 6 | 0.75; 4 |

The last rows include the [other changes](production-day.md) of those hours. **The small gains in the reference storm did not add up.** Whenever
one kind of straggler ended sooner, another was 0.2 s behind it. The scans also favor what they selected.

**Large pieces.** A probe yields a delay sample only between two pieces. At 2 Mbit/s and 256 KiB that is once a second, so each sample without a queue
raised the rate by 35%, and two with one halved it. The first version also slowed the controller for 16 KiB pieces. That gave `slow-storm` 1.5 s, but a rate that had yielded
to other traffic then hardly recovered in `bufferbloat`. The change now applies from 64 KiB.

**Relays.** Their backlog expired after 1.5 s, so a slow relay took a new piece for every one or two that it sent. No partition of the pieces was needed: with the true backlog,
relays take 6% of the demand instead of 32%. They then hit their idle timeout, which now also counts offers.

**A mistake that only real processes showed.** Peers remember their uplink, and those of the test bed measure it on unshaped links. Without a cap, the origin's
preference for fast uplinks then outweighed popularity, and the p50 of seed 9321 rose from 15.9 to 22.7 s.

## What failed

| Attempt | Result |
|---|---|
| Least laxity: the remaining bytes weigh 2.5 or 5 times as much, with or without the other terms | p99 +0.2 to +0.9 s. Early starters then wait for pieces that their neighbors have postponed. |
| A file's priority from its whole demand over its sources' uplinks | No change |
| Pieces count as scarce up to 6 copies, or also after their first hop | -0.2 s in the reference storm and +2.3% in Large; no change |
| Peers that have not started, or never do, relay popular files unasked | No change. With 40% idle machines: p50 -5 to -13%, p99 0 to -3%, for 5 to 14% more traffic |
| The origin resumes at its remembered rate | The ramp of 500 peers loses 2.46 s either way. |
| All peers do | 2.37 s; 3.2 instead of 3.8 s if nobody lags |
| Twice the unanswered offers | 80% of the demand 0.15 s sooner, but twice the duplicates |
| Twice the inbound limits; a delay target of 40 ms | +0.1; +0.3 s |
| A second source for the last pieces after 0.7 s | No change |
| Relays from 3 subscribers; more of them; earlier ones; new ones at the end of a storm | -0.05 to +0.4 s |
| The relays' rule also for first copies | Seed 9321 from 31.8 to 28.3 s, but seed 107 from 15 to 25 s: busy relays declined, and slow downloaders took everything. |
| The origin orders first copies by urgency | +0.15 s |
| A budget of 0.7 or 0.8 first copies | No change, for 1 to 3% of the limit |

## Real processes

Before the changes, on an idle host (commit fdd2e029 against 0.2.1), seeds 9320 to 9322 had a p99 of 43.0 and 44.7, 37.2 and 35.9, and 23.6 and 23.8 s.
Afterwards, on a loaded one, seed 9321 had 34.1 s; [a later entry](measurements-after-0.2.1.md#a-storm-of-100-machines) has three new seeds.

Commit 9ef1eba0 on a loaded host, where the runs marked ‡ failed the check of its CPU:

| Seed | Demand, MB | Version | p50, s | p99, s (limit) | Server MB (limit) |
|---|---|---|---|---|---|
| 9430 | 831 | Current ‡ | 12.7 | **22.6** (12.2) | 132 (261) |
| | | 0.2.1 | 12.4 | **19.1** | 139 |
| 9431 | 1,026 | Current | 13.9 | **18.8** (17.6) | 69 (89) |
| | | 0.2.1 ‡ | 13.8 | **19.5** | 78 |
| 9432 | 975 | Current ‡ | 15.3 | **18.6** (16.8) | 61 (89) |
| | | 0.2.1 ‡ | 14.7 | **19.4** | 78 |

**Seed 9430 was slower than with 0.2.1** there: 22.6 against 19.1 s, and 19.2 against 17.1 s for commit 40cdcce4 in the simulator. Its p99 is a 15.5 MB file with one requester, which
shares the origin's link with a 64 MB file that has fallen back to HTTP. I suspected the preference for fast uplinks. Without it for a file's only downloader, the simulated p99
was 22.2 s, so that was not kept. The cause is unknown. On an idle host the order reversed, with 21.6 against 26.7 s, so one run does not rank the versions.

## What stands in the way

- **The typical trace:** the 4.9 s above. The next step is the 1.1 s before the first package, which has two rounds of index downloads.
- **The origin's link.** In seed 9321 the last piece of the large file leaves it at second 24, and the limit ends at second 23.5 for its first requester.
- **One or two slow holders of a large old file.** Either the wait or the server bytes miss their limit.
- **Large packages.** Uplinks are about 79% full with 256 KiB pieces. Pacing inside a piece would give the controller its samples back.
- **`slow-storm`** ends 10 to 15 s late on 6 seeds of 100 peers, as before. Uplinks of 0.5 Mbit/s are 87% full, and upgrades that wait for their turn
  get under 32 KiB/s, so they fall back to the servers for 10 to 50 MB. Neither a wider window nor the slower controller closed that gap.
- **Partitions.** Neighbors that are cut off still count as holders and as downloaders for 30 s, so a file with one slow holder left passes for a common one in a storm.
  On 10 seeds of 100 peers the connected side's p99 fell from 34.5 to 30.6 s. Two looser conditions for supplements changed nothing.

## On new seeds

[scarce-pieces.md](scarce-pieces.md) has later attempts, none of which was kept. Commit aff1ad457 was simulated on seeds from 9500:

- **`random`:** 31 of 40 seeds are within 1.5 x bound + 5 s, but four exceed 2.5 x bound + 5 s. Three of those take 6.2 to 7.9 s with bounds of 0.2 to 1.1 s, so
  a wait that follows the schedule of common files nearly uses up their limit. Seed 9512 takes 166 s against 129 s, and was not traced.
- **`storm`, seed 9500:** 30.9 s against 18.1 s. Four lagging machines need an old file of 54 MB with three holders.
- **`old-lists`, seed 9501:** one installation takes 137 s, where the model of mirrors alone has 57 s. Its retired file of 64 MB has a single holder.
