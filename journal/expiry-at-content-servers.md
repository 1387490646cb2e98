# What a node knows about an expiry that it has missed

## Problem

`withdraw --expire` removes a hash from the bounded roster. A node that was off, or is restored, may have the file and never learn its hash.
It knows only that the origin no longer retained the file. Comparing the time of the expiry with that of the head left
[seven routes open, and lost files in one](bugs/expired-withdrawal-is-served-by-other-routes.md).

## Options

| Option | Result |
|---|---|
| Recognize the hash by its change time in the roster | Not built. The roster has 512 such times, and an expiry is needed when it holds thousands of hashes. |
| A filter of the expired hashes in the roster | Not built. Its false positives refuse retained files, and grow with each expiry. |
| Refuse the expiry until a publish has rewritten the retired list | Not built. An unchanged archive could not free space in the roster. |
| Delete what the publisher does not list | Not built. The time of the expiry is only an upper bound after 512 changes, and a wrong deletion is final. |
| **Sign the last generation whose retired files the origin had dropped** | Chosen. It takes at most 9 bytes, and is exact however many changes follow. |

- The origin, a replica and an exporting peer revoke each entry that was retired by that generation, even if a retired list still has it.
- A replica or an exporting peer reloads the index at once, not with the next head. That replaces the retirements that it has dated late because it skipped generations.
- A content server checks each stored file that it sends, by path, by hash or in a session. It refuses a revoked one, any retired one until the reload,
  and every file while its catalog precedes that generation.
- A publish from such a catalog keeps no retired entry: all are past the retention. A later catalog loses nothing.
- An origin that has built that generation knows each retirement exactly, so it needs no retired list, which a restore may have lost.

## Cost

Each HTTP request for a file takes one more lookup in the store, and after the first expiry one in the catalog. Neither was timed.
During the reload, retired files get 503. In a swarm that has had an expiry, a retired file that the publisher does not list is not served by hash either.
That includes the earlier versions of mutable paths at a replica.

## What remains

An ordinary peer keeps its own retired entries, as P3 requires. An expiry that release 0.3.0 has signed has only its time.

`rotate-key --offline --stolen` on an origin whose backup precedes the withdrawal does not learn the expiry, so the file is listed again.
The only record of the expiry is signed by the stolen key, and a forged one looks the same. Taking it over would let a thief end every retained file for good,
after the rotation. Counting the generations since the backup does not help, because a thief can publish those too.

At first each expiry replaced that generation. A model tester raised `--retained-generations`, so the next expiry lowered it and a file returned
(`withdrawal/second-expiry-keeps-first-in-effect.py`). It now decreases only with a new epoch.
