# One account of the swarm

## Problem

Nobody could say what a swarm had saved in a week. Each tracker summed what its own peers had sent with their keepalives, in memory.
A peer cleared its counter when it sent the message, so a dead connection lost a minute, and a tracker's restart lost everything.
One peer could add 100 GB with each message. The account has to survive restarts and failovers exactly, resist one liar,
hold only aggregates, and stay cheap at 200,000 peers.

## Where a report becomes durable

| Option | Result |
|---|---|
| Trackers save their sums, and the origin adds them up | Rejected on paper. A tracker that dies between its sync and its acknowledgement leaves the peer unable to know whether to repeat the report elsewhere. A destroyed tracker loses what the origin had not fetched. |
| The same, with repeated reports tagged by the first tracker's period | Exact, but needs two acknowledgements for each report, and conditional sums at every tracker. Not built. |
| Peers report to the origin directly | 200,000 handshakes at the origin after each publish, and the origin learns every address. |
| **Trackers only relay; the peer repeats a report until the origin's receipt** | Chosen. A tracker has no durable state, so its failures need no reasoning. |

The price is one cursor (random reporter ID, serial) for each peer process of the last week, at the origin. It holds no figure and no address.
An ID for each report would have been unlinkable, but needs about 5 million entries a day instead of 200,000.
Updating the cursors in place would rewrite nearly every page of the file at each save, because the IDs are random.
So they are a log in the same bbolt transaction as the sums, which is rewritten once it has doubled.

## Cost

Microbenchmarks, three runs each, on a shared host with a load of about 20. No run with 200,000 real connections was made.

| Step | Result |
|---|---|
| Origin: count and save 200,000 reports in 20 transactions (`BenchmarkStorm` in `origin/account`) | 0.26, 0.29 and 0.44 s; a file of 11 MB |
| Tracker: relay 70,000 reports, including the origin's decoding, without sockets (`BenchmarkStorm` in `tracker/usagerelay`) | 0.44, 0.49 and 0.54 s |
| Tracker: one poll of 70,000 idle peers, every 3 s | 1.1 to 1.2 ms |
| One relayed report | 49 bytes |

A downloading peer sends one report in 10 s, and an idle one none. By arithmetic, a report makes a tracker send about 220 bytes:
its TCP acknowledgement, the relayed report, and the receipt with its headers. That is 44 MB for one report of each of 200,000 peers.

## Uploads

The first design sent each day's total as a sample, which shows nothing for a day. The second moved a machine's sample between buckets
as it grew, which lets a liar move other machines' samples. The third needs no delivery guarantee at all: the uploads of 24 hours
are a property of the connection, like its generation. A connection has one vote, and the origin keeps each hour's last histogram.

## Holders of a version

A tracker knows at most 64 holders of a file. Its Bloom filter for each peer has 8,192 bits, never forgets a key,
and is 70% full at 3,300 keys, where a third of all lookups are false positives. An exact set would cost gigabytes.
Instead the tracker sends the existing refill request to at most 4,096 peers, and counts the announces.
That needed no code in the peer, so it counts peers of 0.2.1 too, and reveals nothing that a tracker does not already learn.

## Liars

| Rule | Why not |
|---|---|
| A limit for each report, as before | Reports can be repeated. |
| The rate of a 10 Gbit/s link | 108 TB a day is more than the whole production swarm downloads. |
| A limit for each peer ID | IDs cost nothing. |
| A share of the total for each address, alone | Excludes the only machine of a trial, and a company behind two routers. |

The rule is the larger of a share (5%) and a fixed amount for each connected peer of the address. A report above it is excluded whole
instead of being clipped, so that an absurd one adds nothing. In `TestLyingAddressGetsASmallShare`, an address that sends 28,800 reports
of 1 MB to 1 PB each in a day raises no figure by more than 6%. In a swarm of a few machines, a careful liar still dominates:
nothing distinguishes it from a machine that downloads much.

## Bugs found by the tests

The gateway first classified a request by its URL, which for the apt method begins with `/-/apt/`. So every index counted as a package,
and every `apt update` as a wait. Tests with a plain HTTP client passed; the first one with real apt found 1,237 bytes too many.

## The desktop

| Need | Choice | Rejected |
|---|---|---|
| `status` without root | An abstract socket, named after the state directory's inode. The command checks the listener's user. | A socket file of mode 0666: the fault checker requires 0600 of every socket there. The gateway: its address is unknown to the command, and anybody can take its port. |
| apt's line | The hook before dpkg prints the increase of the peer's totals since its previous line. | The figures of this run alone are zero after a prefetch, which is the default. The method cannot see whether apt's output is a terminal. |

## Not done

Replicas have no copy of the account. Their records are written whole during each publish, and 400 days are several megabytes.
