# When a peer may ask a mirror for a new file

**Problem.** Prefetch asks the mirrors right after each publish. A cache in front of a mirror stored the 404, and gave it to stock apt after the
mirror had synchronized (`transfer/early-request-does-not-poison-cdn.py`). `HEAD` probes did the same on every other mirror.

| Option | Result |
|---|---|
| `Cache-Control: no-store` in the request | Not relied on: a cache may ignore request directives. |
| A query in every request | Fails with a cache whose key is the path (`--path-key`), and shares no cached package with apt. |
| The generation in the mirror's `.pkgswarm/state` | Excludes plain mirrors (`--plain`). rsync can also copy that directory before the pool (`--half-synchronized`). |
| **The `Date` of the mirror's release file** | Chosen. It is the evidence that apt itself has. All four cases pass, and all fail on f16bded. |

**Wrong guess.** The index seemed to hold every release file's `Date` by generation. Only a peer that has followed those generations has them: a
snapshot has one version. For a new peer, the rule alone would have sent every old file to the origin while the mirrors lag. Where no release file
decides, the pool therefore probes with a query, which protects every cache that includes the query in its key.

The first version also asked for the release file of a suite that had just been created, which is an early request itself. That request has the query too.

**Cost.** One round trip for each mirror and generation. `lone-peer --round-trip 150ms`, one run for each seed on a shared host, with resumption
also in the new build:

| Seed | f16bded | With the check | Stock apt |
|---|---|---|---|
| 1 | 5.08 s | 5.31 s | 6.2 s |
| 2 | 7.36 s | 8.06 s | 7.5 s |
| 3 | 6.52 s | 5.91 s | 7.2 s |

A mirror that has a package but not yet the release file is no longer used for it, even while the content servers are down.

## Two further callers

| Caller | Decision |
|---|---|
| The peer's comparison of dates asked up to three mirrors for a release file that they may not have yet. | It always adds a query. No release file can vouch for another suite, and a mirror may lag by any number of generations. The value changes each minute, so that a cached copy cannot hide an update. A mirror that refuses queries is not compared; the apt method still compares with its own. |
| A restoring origin asked for lost files without a check. | It applies the check, but probes a lagging mirror with the query instead of omitting it. A half-synchronized mirror may have the only copy, and a lost file is worse than a cached 404. |

Both can still leave a 404 in a cache that ignores the query.

## The probe with a query is gone

A cache that ignores the query could still keep the probe's 404. The probe decided three cases: a file newer than every release file, one with
several paths, and an old file at a mirror that is behind every `Date` that the peer knows.

| Option | Result |
|---|---|
| Compare the mirror's `Date` with the time of the file's generation | A generation number gives only a lower bound of its time. |
| Compare it with the file's modification time | `cp -p` and aptly's hard links keep an earlier time. |
| Another spelling of the path (`//`, `%2F`) | nginx normalizes its key as it does the path. |
| Probe only while no content server works | That is also when mirrors lag most. P5 permits a refusal; P6 has no exception. |
| **No probe. A new peer finds the mirror's generation from the by-hash files that its release file lists.** | Chosen. The snapshot has the by-hash files of every retained generation. |

Without by-hash files, a new peer takes old files from peers and content servers until the mirror has synchronized. The three cases of
`TestEarlyFetchLeavesNoMissInACache` that needed the query in the key now use the path alone. Only the restoring origin still probes.
