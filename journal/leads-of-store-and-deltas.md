# Leads about the store, the export and deltas that did not reproduce

Model testers suspected these faults, mostly by reading. Each trial ran once, on the real programs over loopback.
Five further leads did reproduce: [a moved file](bugs/aging-moved-file-served-with-older-bytes.md),
[a false 404](bugs/aging-unknown-path-without-index.md), [a delayed replica](bugs/delta-missing-deltas-delay-replica.md),
[an unverified export](bugs/store-export-ahead-of-restored-state.md) and [a file that stayed out of the export](bugs/store-readable-file-stays-out-of-export.md).

## Tried

| Lead | Trial | Result |
|---|---|---|
| A new peer refuses indexes with one tracker left | Origin and two of three trackers killed, no mirror, one neighbor | It joins and serves a package. `Release` gets 503 after 10 s, and then `Packages` too. That is a refusal for lack of a confirmation, and no wrong answer. |
| Snapshot suites fill the 512 used indexes | 600 indexes requested, then three publishes of another suite | Right bytes within 0.1 s. |
| Missing index patches hang during another download | Patches answered with 404, origin down, 40 MB arriving at 2 Mbit/s | `Release` after 20.5 s, which is one download timeout; right bytes. |
| A hung worker blocks a background rebuild | SIGSTOP to the worker of a replica with `--deltas always` | The switch ended after 76 s. So did the download of `--prefetch installed`. |
| Two rebuilds that share a delta block each other | Versions 2 and 3 requested together from installed version 1, at 8 Mbit/s, in both orders and modes | Right bytes within 6 s. |
| A full origin disk during builds | The origin's `deltas/` on 200 kB of tmpfs | The publish succeeded without the delta, the next one had its own, and a peer got all three versions. |
| A retired path gets 404 after 33 missed generations | A peer returned after 33 | The live package and two retired ones were served. |
| Returns after more than 150 generations | 180 behind; only a mirror, only a neighbor, or trackers and a neighbor | The switch took at most 1.1 s. With only the mirror, retired packages that it lacked got 503. |
| A refused publish enables late signatures | Servers restored from a backup with pending builds, then a refused publish of an empty directory | No piece number meant other bytes after the builds. |
| A failed late commit keeps withdrawals from the archive | Tracker disks almost full during the late commit; separately, a restart with the publish log from before that commit | Each withdrawal reached the archive's state. |
| One 404 for a by-hash path after `--stolen` and a lost catalog | The origin's databases deleted before the rotation, after it, or after the next publish; once also the peer's catalog | A returning peer answered all 10 by-hash and 5 package paths in each of the four runs. |
| A delta of a withdrawn package is served | Two of four packages withdrawn while their builds were pending | Only the other two deltas were published. One file stayed in `deltas/`, and its object path got 404. |
| Power loss around a rebuild | 16 power cuts on ext4, at random times while eight packages were rebuilt | Every delivered file stayed complete, every complete file had its hash, and the others arrived after the restart. |
| A prefetch asks no idle mirror for 70 s beside a 1 Mbit/s origin | 1 to 600 packages; a mirror that synchronized 3 or 25 s late, lacked one file, answered 503, or hung for 15 s | Only the hang showed it: no request from second 13 to second 83. That is the stall timeout of 10 s and the documented minute for which the origin replaces a stalled mirror. The origin sent 113 kB/s, above the 32 KiB/s of N13, and no client waited. In the other trials the mirror was asked again within 13 s. Left unchanged. |

## Not tried

| Lead | Reason |
|---|---|
| One 503 for `Release`, and 11 of 1,700 returns that took 6 to 11 s | No trigger is known. |
| Workers reach systemd's `TasksMax` | It needed the unbounded workers of `delta-idle-workers-unbounded.py`. The thread count still ignores cgroup limits. |
| No delta for a package of zeros; a repeated wait for deltas after a conflict | Neither loses data nor gives a wrong answer. |
| Thousands of generations with deltas | Not reached. |
| After a downgrade, 0.2 keeps `export-spare.previous` | Delete it with the downgrade. |
