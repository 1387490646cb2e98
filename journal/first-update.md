# A new machine's first `apt update`

**Problem.** With 60,000 packages the first update took 3.4 to 4.0 s, against a speed floor of 2.9 to 3.5 s. Every step
waited for the one before: snapshots 0.45 s, staging 0.57 s, `InRelease` 0.05 s, `Packages` 0.57 s, decompression
and apt 0.9 s. A lagging peer needed three rounds: the history, the earlier deltas, and the apt indexes.

All runs shared 32 cores with other work, at 84 to 100% CPU. **None was on an idle host.**

## Changes, in order

The gains are from single runs at different loads. The log timings are the better evidence.

| Change | Gain |
|---|---|
| Read the apt indexes' entries from a snapshot or the newest delta as it arrives, and fetch them during staging | `slow-holders --seed 24`: 5.83 to 4.72 s, while stock apt went from 3.13 to 3.58 s. A lagging peer needs two rounds. |
| Decompress `Packages` piece by piece | From its last byte until it is stored: 0.69 to 0.12 s |
| Request an awaited index in runs of 1 MiB, outside the initial server window of 128 KiB | `short-lived --peers 30`, median refresh: 2.49 to 1.77 s |
| A small index uses the mirrors at once if they have delivered during this wait | Not measured alone. Before it, one `InRelease` took 0.95 s beside `Packages`, with one holder at 2 Mbit/s. |
| Size the buffers of a catalog row in advance | `BenchmarkFirstStaging`: 2.11 to 1.75 million allocations |

Together, in three alternating runs of 88ddd2a and f92de38:

| Seconds | Before | After | Stock apt |
|---|---|---|---|
| `slow-holders --seed 24` (100 Mbit/s) | 2.95, 3.00, 3.14 | 2.23, 2.26, 2.00 | 1.71 to 1.94 |
| `slow-holders --seed 34` (1 Gbit/s) | 2.30, 2.22, 2.47 | 1.72, 1.81, 2.19 | 1.17 to 1.28 |
| `short-lived --seed 7`, median refresh | 2.26, 2.81, 2.71 | 1.47, 1.71, 1.99 | 0.81, 0.81 |
| The same, p99 wait (floor: 13.5 to 14.0) | 13.98, 12.51, 15.10 | 11.83, **15.63**, 12.59 | 10.36, 10.01 |

The earlier version also met the floor in these `slow-holders` runs, by 0.02 to 0.37 s. The margin is now 0.4 to 1.1 s.
The run of 15.63 s reached 100% CPU; its cause was not examined.

Storms did not change. In 40 simulated storms of 40 peers, two rounds instead of three moved the geometric mean of the
p50 from 13.43 to 13.26 s, of the p99 from 20.16 to 20.40 s, and of the server bytes from 69.6 to 70.7 MB.

## Why the promises still hold

- An early fetch only fills the store. The switch checks its required files after staging, as before (P2).
- Before staging, the peer does not know which retired files become live again. So an early fetch starts only if the
  store has room without an eviction (P3).
- The catalog does not yet know the by-hash paths. An index without patches therefore waits for staging, because a
  mirror that is ahead has it at no other path (P5).

## Not chosen

- **Making the predicted `Packages` required.** On a slow link, `InRelease` would wait for 10 MB, and a wrong prediction could fail the switch.
- **Predicting every component.** An unused one can be larger than `main`, and would share the downlink.
- **Letting snapshots skip the mirror pool's lock on an unconfirmed generation.** The median refresh went from 1.77 to 1.75 s.
  The guess was wrong: these snapshots have 160 kB, and indexes up to 256 KiB avoid the mirrors for 2 s anyway.
- **A bulk loader for the catalog.** Staging takes 0.52 CPU seconds, half of them in `Put`. It now overlaps the download of `Packages`.

A new peer still needs the tracker's handshake, an announce and the snapshots before it can request what apt requests first.
