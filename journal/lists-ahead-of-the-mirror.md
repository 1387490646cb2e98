# Which release file apt gets

## Problem

`apt update` succeeded with lists older than its mirror's, and lists that were ahead of the mirror failed later downloads.
[The bug record](bugs/lists-differ-from-mirror.md) has the cases.

## Options

| Option | Result |
|---|---|
| Take release files only from the mirror | Prototyped earlier: it fixed eight issues and failed 12 scenarios, because a fix cannot be installed while mirrors lag or are down. |
| Compare with a request that is conditional on the peer's file | It saves the mirror one release file for each publish and machine. But it must wait for the peer, and 304 does not tell an equal mirror from a lagging one. |
| **Send apt's own request concurrently** | Chosen. The mirror gets exactly the request of stock apt, and it wins a tie. |

A mirror has failed only when apt would give up. The earlier limit of 10 s hid the update of a mirror that answered after 12 s.
The cost is stock apt's wait: 7 s for a refused connection, and about 4 minutes for a silent mirror.

The probe of the servers was first a conditional request for the release file. The origin ignores `If-Modified-Since` for indexes, so each machine
would have downloaded it. It is now a request for an absent by-hash path, which package proxies pass on, and whose 404 differs from a filter's 403.
No answer is cached: a cached success would put lists ahead during an outage of the origin. Only a machine whose mirror lags sends the probe,
and the peer's own probe for each generation is gone.

The method records in `lists/auxfiles` which release files were ahead. `apt disable` deletes those lists, because apt ignores an older release.
The record also sends packages to the servers first while the mirror lags, so that a CDN keeps no 404.

## Limit

No method sees the download of a URI from `--print-uris`, and the update cannot know that one will follow. Such a URI can therefore be missing
at the mirror whenever lists may be ahead. The same path exists at the origin and the replicas.

## Wrong guess

Go tests relied on the peer's modification time, which is the `Date`. With the mirror's time, two generations in one second gave 304, as with stock apt.
The generated archive now dates `InRelease`.
