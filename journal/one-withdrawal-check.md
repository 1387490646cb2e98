# One withdrawal check

## Problem

The hook, the method and the peer each asked the network whether a withdrawal was missed, with their own timeouts, and none asked
the trackers. Six known issues and two further scripts let a withdrawn package through, or refused a restored one.

## Decision

`aptmethod/withdrawal` has the one query for apt. It asks the peer; unless that is current, it asks the trackers, the origin,
the replicas and apt's mirrors at once, and merges their signed states. An installation runs it in the hook, a mere download in the method.
The peer no longer queries for apt's requests. It still does for plain HTTP clients and `get`, which have no method.

| Option | Result |
|---|---|
| Refuse everything after a time without an answer | Rejected: an offline machine would fail where stock apt works. |
| Query only in the hook | Rejected: `apt-get download` delivers the withdrawn file. |
| Start the query after the peer's failure | An isolated peer with a silent origin cost two source timeouts. Starting it with the request costs 1.01. |
| Let apt's method write to a memfd, through `/proc/self/fd` | Failed. It works with apt 2.6, but the method of apt 3.0.4 unlinks its output and opens it with `O_EXCL`. Tests in which a tracker answered hid this. |
| The first of `/dev/shm`, `archives/partial` and `/tmp` with room | Chosen for HTTP. The trackers' answers need no file at all. |
| Go's HTTP client | Not built: it would repeat apt's proxy, certificate and password logic. |

Under a low `ulimit`, the launcher filters apt's requests in the shell, and `apt-helper` fetches `.pkgswarm/withdrawn`.
The filter must end when apt's method exits, or apt never sees the end of the pipe.

## Expiry

An undo and an expiry were the same change of the roster, so a held peer served an expired file from a stale mirror.
The roster now dates its last expiry under a key without a value, which earlier nodes merge and forward unchanged.
A peer on hold drops a withdrawal only if its removal is later than that. A key for each expired hash would overflow the 512 change times.
The cost: a held peer that misses both an undo and a later expiry refuses the restored file until `unhold`.

## What no implementation can do

Until an answer arrives, a run with a withdrawal and one without have the same messages, and the second must deliver the file.
So the promise is: no delivery once the machine knows the withdrawal, or if a source that has it answers within the check's timeouts.

An installation behind a network that drops packets still takes 1.6 s longer, because the peer and the hook wait one after the other.
