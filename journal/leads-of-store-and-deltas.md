# Leads about the store, the export and deltas that did not reproduce

Model testers suspected these faults, mostly by reading. Each trial ran once, on the real programs over loopback.
Three further leads did reproduce: [a moved file](bugs/aging-moved-file-served-with-older-bytes.md),
[a false 404](bugs/aging-unknown-path-without-index.md) and [a delayed replica](bugs/delta-missing-deltas-delay-replica.md).

## Tried

| Lead | Trial | Result |
|---|---|---|
| A new peer refuses indexes with one tracker left | Origin and two of three trackers killed, no mirror, one neighbor | It joins and serves a package. `Release` gets 503 after 10 s, and then `Packages` too. That is a refusal for lack of a confirmation, and no wrong answer. |
| Snapshot suites fill the 512 used indexes | 600 indexes requested, then three publishes of another suite | Right bytes within 0.1 s. |
| Missing index patches hang during another download | Patches answered with 404, origin down, 40 MB arriving at 2 Mbit/s | `Release` after 20.5 s, which is one download timeout; right bytes. |
| A hung worker blocks a background rebuild | SIGSTOP to the worker of a replica with `--deltas always` | The switch ended after 76 s. `--prefetch installed` was not run. |
| Two rebuilds that share a delta block each other | Versions 2 and 3 requested together from installed version 1, at 8 Mbit/s, in both orders and modes | Right bytes within 6 s. |
| A full origin disk during builds | The origin's `deltas/` on 200 kB of tmpfs | The publish succeeded without the delta, the next one had its own, and a peer got all three versions. |
| A retired path gets 404 after 33 missed generations | A peer returned after 33 | The live package and two retired ones were served. |
| Returns after more than 150 generations | 180 behind; only a mirror, only a neighbor, or trackers and a neighbor | The switch took at most 1.1 s. With only the mirror, retired packages that it lacked got 503. |

## Not tried

| Lead | Reason |
|---|---|
| A refused publish enables late signatures | By reading, only a successful publish does since the fix for `delta-late-generation-reuses-numbers.py`. |
| A failed late commit keeps withdrawals from the archive | By reading, the origin now writes the roster there even if its log lacks the current generation. |
| One 404 for a by-hash path after `--stolen` and a lost catalog | Seen once in 0.2, and not repeated by its finder. |
| One 503 for `Release`, and 11 of 1,700 returns that took 6 to 11 s | No trigger is known. |
| Workers reach systemd's `TasksMax` | It needed the unbounded workers of `delta-idle-workers-unbounded.py`. The thread count still ignores cgroup limits. |
| An unpublished delta of a withdrawn package stays in the origin's `deltas/` | By reading, it is never served, and is deleted after seven days. |
| No delta for a package of zeros; a repeated wait for deltas after a conflict | Neither loses data nor gives a wrong answer. |
| Power loss around a rebuild; thousands of generations with deltas | Not reached. |
| `verify` skips an export that is ahead of a restored state directory | Not reached. |
| A retired file that returns from quarantine waits for the next refresh of the export | Not reached. |
| After a downgrade, 0.2 keeps `export-spare.previous` | Delete it with the downgrade. |
