# Leaving apt its connections

**Problem.** A mirror allowed 4 connections for each address. The peer kept all 4 busy, so `apt update` got 503 for another repository on that host.

`lone-peer --round-trip 150ms`, one run for each seed on a shared host:

| Seed | Stock apt | Up to 16 connections | Always 2 |
|---|---|---|---|
| 1 | 6.2 s | 5.3 s | 8.6 s |
| 2 | 7.5 s | 8.1 s | 10.2 s |
| 3 | 7.2 s | 5.9 s | 12.6 s |

A fixed limit of 2 misses 1.25 x stock apt on every seed, because apt pipelines its requests and Go's client does not.

**Decision.** The peer keeps 16 until a mirror shows a limit, and then uses half of that limit for 10 minutes. On `limited-mirror`, seeds 1 to 3, the
first version took 6.4, 6.3 and 6.8 s, against 6.4, 6.2 and 6.4 s for f16bded and 6.1 s for stock apt.

That version halved the window after the first burst. The burst's refusals lower the window too far, so under the race detector it ended at one
connection, and a test took 12 s, above its limit of 9 s. Only a refusal while the window grows now counts, which gives 6.6, 6.5 and 6.8 s.

apt can still be refused while the peer finds the limit.
