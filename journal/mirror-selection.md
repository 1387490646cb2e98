# Finding a mirror that has a new generation

**Problem.** Right after a publish all mirrors are stale. Asking 12 mirrors in turn for each of 100 files costs 1,200 requests and 12 round trips before the origin is tried.

| Option | Requests | Round trips | |
|---|---|---|---|
| Each file, each mirror in turn | 1,200 | 12 | counted, not built |
| Read each mirror's signed state first | 12, with bodies | 1 | not built: it fails for mirrors without the metadata directory, and contacts all 12 when they are fresh too |
| **One `GET`, then 11 parallel `HEAD`s, shared by all files of the generation** | 12 | 2 | measured: 128 ms with 50 ms for each answer |

Round trips exclude connection setup. With fresh mirrors the chosen option sends no extra request.

**The shortcut is a guess.** One missing file does not prove that a generation is missing: the mirror may have deleted a retired file. The assumption therefore covers exactly one generation for 8 s, and is dropped when the origin fails. For the same reason the probe timeout is short only while the origin works. The first version always used 2.5 s, which would never have selected a slow mirror that was the only source.

**Bugs that the tests found.** Without a piece hash list, the first version staged a range response as if it were the whole file. The redirect check compared scopes in the wrong direction for proxied requests; its test covers all 16 scope pairs, with and without a proxy.

## Mirrors that hang

With every mirror hanging within the body, the upgrade of a fault schedule took up to 66 s. There were four causes.

1. The piece hash list and the body each waited for a whole timeout on the same mirror.
2. Stalls were counted within one fetch, so a single mirror, or mirrors in backoff, were never bypassed.
3. A mirror that hung after some pieces was resumed, at one timeout for each attempt.
4. Each stage of an upgrade has other lease holders, and a peer that fell back withheld its requested pieces from its neighbors.

| Time that three files spend on mirrors, in timeouts | Before | After |
|---|---|---|
| One mirror hangs before its headers | 3 | 1 |
| One mirror hangs in the first piece | 6 | 1 |
| 3 or 12 mirrors hang in the first piece | 4.5 | 1.25 |
| They hang after 8 pieces | 12 | 1 to 1.25 |

| Sustained phase of `pkgswarm-bench faults`, on a busy host | Seed 99 | Seed 231 |
|---|---|---|
| Before | 32.9 s, 59.1 s | 79.0 s |
| Causes 1 to 3: stalls are remembered for each mirror | 31.9 s | 61.0 s |
| + cause 4: after 3 s without data from any server, sessions compete with the request | 7.6 s | 7.2 s |

The pool's fixes alone gained little in a swarm, because each peer still learned of the fault separately. A first timeout of
2.5 s was rejected on paper: congested mirrors are silent that long, and a storm would then move to the origin for a minute.
The competition changed no figure in 12 simulated storms. In three simulated fresh installs, which congest the mirrors, p99 fell by 0 to 9%
and server bytes rose from 1.63 to 1.71 times the compulsory ones.

## Connection limits and slow links

A mirror that allowed 4 connections was put into backoff by its own refusals, and the origin sent nearly everything. Each
server now has a window. A refusal lowers it to the number of other active transfers, and successes raise it after a pause
that doubles. Below the full window, the piece hash list precedes the data; a limit on single requests could deadlock there,
with every response waiting for its list. The first version failed at a limit of one, because the server still counted a
canceled list request. `limited-mirror` takes 6.5 s against 6.1 s with stock apt, and the origin sends nothing.

On slow links, parallel transfers each missed 16 KiB in 10 s and were restarted. A response now gets up to six timeouts while others
deliver at a low total rate. The scheduler also took seconds without a whole piece for silence and added requests, so partial pieces now count.
Single runs of `slow-link` (1 MB) on a busy host:

| Link | Stock apt | With the longer timeout | + partial pieces |
|---|---|---|---|
| 256 kbit/s | 32.9 s, 1.05 x received | 33.9 s, 1.09 x | 35.1 s, 1.07 x (another seed) |
| 128 kbit/s | 65.7 s, 1.05 x | 82.8 s, 1.32 x | 75.7 s, 1.09 x; 76.9 s, 1.18 x (another seed) |

The servers still send about twice the needed bytes, against 1.2 times with stock apt. The likely cause is that
three or four connections overflow the link's queue.

## Probes in a storm

The 12 requests above were counted for one peer. In a storm every waiting client asks for spare capacity, so every peer connected to every stale mirror, every 8 s.
With 5,000 peers and 65 mirrors, [the mirrors sent 106 MB without a single piece](where-the-time-goes.md); with 1,000 and 12, 8 MB. Over TLS each probe would cost several times more.

A request for spare capacity now ends at its first miss while an awaited file has 32 other downloaders. Together they still find a synchronized mirror, and pass its
pieces on. A lease holder, and a request whose mirror fails, still probe all. The cost is that one such client may miss a mirror that has the file, for 5 to 10 s.
In 8 simulated storms of 250 peers and 12 mirrors (seeds 101 to 104, in sync after 8 and 30 s), p99 changed by -0.6 to +0.6 s. No run had mirrors that synchronize at different times.
In a repeat of the real storm of 1,000 peers, which also had other changes, the 12 stale mirrors sent 4.0 MB instead of 8.3. The storm of 5,000 was not repeated.

Sharing the mirrors' generations through the tracker would need no probes at all, but a new message and trust in the peers' reports. It was not built.
