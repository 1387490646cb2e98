# Fault schedules, upgrades and systemd before 0.3.0

All runs shared a host of 32 cores whose load average was 70 to 330. The final ones are of aff1ad4.

## Fault schedules before the final commit

| Seeds | Flags besides `--peers 12` | Result |
|---|---|---|
| 7001 to 7024 | | 23 of 24; 7001 failed the upload probe |
| 7101 to 7109 | `--dense` | 7104 failed the upload probe |
| 7201 to 7209 | `--roster-replicas 2` | 6 of 9; 7202 and 7206 could not rotate the key, and 7207 failed the upload probe |
| 7301 to 7303, 7401 to 7403 | `--deltas`; a site | 6 of 6 |
| 7008 | `--peers 36` | Passed with the old probe, failed with attempt 1 below, and passed with attempt 2 |
| 7001, 7104, 7202, 7206, 7207 | As before, with attempt 2 | 4 of 5; 7207 timed out in the deletion |
| 7207 to 7212 | `--roster-replicas 2`, with attempt 3 | 5 of 6; 7211 found [a bug that stopped publishes](bugs/corrupt-files-stop-copies.md) |
| 7211 to 7222 | The same, with that bug fixed | 11 passed; 7222 was interrupted |

A schedule with 12 peers takes about 2.5 minutes and as many processor minutes, over half of them in the kernel on a busy host.

### Two errors of the schedules

**The upload probe assumed one source.** Neighbors had cached the probe file, and served it in place of its owner. Caching needs 32 peers,
but a peer estimates that number as its tracker's count times the number of trackers. After a failover, 12 peers on one of three trackers count as 36.

1. Wait for the downloads, then `clean` once. A relayed file that is in use stays.
2. Repeat `clean` until no other store has any part. The partial file of an ended relay stays, because its path is live.
3. Chosen: wait until peers with a partial file are idle, repeat `clean` for complete copies, and select a receiver without a part. The limits are unchanged.

**`rotate-key --stolen` rightly refuses a roster that differs from `swarm.toml`.** The schedule now repeats it with `--accept-roster`, as the guide says.
It first did so only with replicas, so the final seed 9545, which had replaced a tracker, failed. That seed was not run again after the correction.

## The final 100 schedules

96 passed; [the manual](../docs/internals/fault-testing.md#results) has the table. The earlier 100, of 6723680 on half-idle machines and without
roster replicas, all passed, with medians of 4.7 s for the recovery, 1.2 s for a new file, 1.4 s for the upload and 10.7 s for the sustained fault.

### The three failures of the peer share

| Seed | Large file | Server bytes | Limit | Of them, before the upgrade began | Partial copies at peers that did not need the file |
|---|---|---|---|---|---|
| 9554 | 37 MB | 4.1 MB | 1.7 MB | 3.6 MB | 4 and 13 MB |
| 9571 | 55 MB | 10.1 MB | 2.3 MB | 9.4 MB | 22 and 24 MB |
| 9595 | 62 MB | 2.1 MB | 1.9 MB | 1.3 MB | 3 MB |

Each had no exporting replica, and its preceding phase had downloaded the large file. The partial copies were written until 0.7 to 1.4 s after
the last client's copy. They are probably relays that take first copies from servers until their subscriber has verified the file and unsubscribed.
The phase starts at once, and so counts those bytes. Neither the cause nor whether 0.2.1 does the same is established, and no test reproduces it.
The schedule is unchanged: a wait for idle peers before the phase would pass, but hide the waste.
[A later fix](bugs/relay-takes-first-copies-that-nobody-needs.md) removed a cause that fits.

## Upgrades and old state

| Check | Result at aff1ad4 |
|---|---|
| `rolling-upgrade-serves-apt.py`: real apt, deltas, withdrawals, replicas and a downgrade | Passed twice in its final form, in 73 s and 219 s |
| `state-of-every-release-is-continued.py`, for f16bded, 4d16dda and b9e6a2a | Passed |
| `pkgswarm-bench rolling-upgrade`, seed 9600; the compatibility tests of `e2e` | Passed |
| The README's `demo` and `packaging/build` in a fresh clone | Passed |

The first form of the rolling scenario failed in CI, where no upgrade used a delta. apt never waits for a late delta, and the builds have the lowest
priority; that is the probable cause, as the daemons' logs were lost. The scenario now waits for the builds before that check.
Two earlier runs failed because it expected 40 generations from a retention of 28.
A new replica answers 503 for retired paths until it has read the retired lists, which it checks every second.

## The package under systemd

One guest took 586 s for its first four steps on the busy host, so it is now five that run at once. The setup guide's commands are extracted from the
package and run in eight containers inside one guest. Its first runs failed in the containers' set-up, and two runs of `upgrades` were stopped after 10 minutes.

| Guest | Result at aff1ad4 |
|---|---|
| `upgrades` | Passed in 652 s, and in 609 s with its final purge |
| `previous-release` | Passed in 624 s |
| `failures` | Passed in 717 s |
| `upstream` | Passed in 765 s |
| `setup-guide` | Passed in 725 s |

No guest found a bug in the product. None reboots, and all run under emulation with a longer timeout for apt's method.
