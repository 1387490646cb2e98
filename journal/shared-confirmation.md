# A node confirms its state before it delivers or denies a file

## Problem

A peer asked for missed withdrawals only after it had detected an outage, and the origin and the replicas never did. A pause of 1 s,
a silent tracker or a start let a request get a file after `withdraw` had exited. No detector closes that window: a keepalive takes up to a minute.

## Options

| Option | Result |
|---|---|
| Detect pauses sooner | Not built. It shortens the window, and cannot see a cut. |
| A ping for each request | Not built. It would add a round trip to each package of a sequential client: 11,786 pings instead of 11 in the run below. |
| A shared confirmation that is valid for 1 s from its request, while `withdraw` waits 1 s | Chosen. It is a read lease that only an active node renews. |
| The same for a replica's 404 | Wrong, because `publish` does not wait. The replica pings anew; the tracker client sends at most 50 pings a second. |
| The origin's periodic exchange of states as its query | Rejected by reading: with one hung tracker it waits 0.5 s for that tracker's lease. `Proposer.ConfirmState` returns at a majority. |
| A confirmation before each upload | Not built. Every uploading peer of a storm would ping once a second, and the receiver confirms anyway. |

`concurrency/confirmation` has the sharing for all three kinds of node, and replaces the peer's own query with its pause.
During an outage only a server's first request waits, and the queries continue in the background. A gateway's requests [always wait](bugs/request-after-cut-skips-confirmation.md).

## Cost

One sequential client requested stored files of 5 kB for 10 s, on loopback, beside other load. Each cell is one run.
Messages are the data segments that the node sent to trackers.

| Node | Requests, 0.3.0 and now | Messages | Median, ms | p99, ms |
|---|---|---|---|---|
| Gateway | 10,674, 11,786 | 1, 11 | 0.54, 0.51 | 6.7, 5.9 |
| Replica | 7,004, 7,098 | 0, 10 | 0.64, 0.68 | 10.8, 10.2 |
| Origin, 3 voters | 3,916, 4,601 | 15, 42 | 0.72, 0.58 | 27, 31 |

So a serving node sends one ping a second, and the origin one to each voter. The requests that arrive during it wait for up to one round trip;
a real link's was not measured. `withdraw` takes 1.13 s instead of 0.19 s.
An installation by apt still makes one query, in the hook: 300 packages took 18 to 22 s with either version.

An origin without a tracker majority answers 503 instead of 404 for an unknown package at once, and no longer after up to a minute.
