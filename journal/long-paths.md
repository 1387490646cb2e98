# Duplicates on long paths

At a round trip of 1 s, a download of 1 MB from 4 holders received 1.16 to 1.25 times its size, and took 18 to 21 s.
The first guess was the receiver's timeout of 1.2 to 1.5 s, which ignored the round trip. That was a part of it. The simulator showed no duplicates at all.

A log of the senders showed the rest: most fell to the least rate, 8 KiB/s, so pieces arrived after 10 s or more.
The script adds its delay after the holders have measured their bases to each other, as a change of the route does. Each sender probed those idle paths, and took their 500 ms for a queue of its uplink.

| Real, 4 to 16 runs each; each row includes the earlier ones that were kept | Payload ratio | Seconds |
|---|---|---|
| Before | 1.16 to 1.25 | 18 to 21 |
| The timeout is at least 6 round trips to the nearest neighbor (kept) | 1.15 to 1.21 | 18 to 22 |
| A probe that waits for TCP's slow start is no sample (kept) | 1.00 to 1.18 | 19 to 32 |
| Probe last the paths that have shown a long delay (dropped) | 1.00 to 1.15 | 13 to 17 |
| That, and samples of long paths last two round trips (dropped: senders still collapsed, only later) | 1.00 to 1.02 | 11 to 16 |
| **A path without subscriptions loses its base when both directions are slow** | 1.00 | 11 to 13 |
| The same without the longer timeout | 1.05 to 1.11 | 13 to 16 |
| The same without the rule for slow start | 1.00 | 12 to 14 |

The rule for slow start shortens simulated downloads of 1 and 10 MB by 14 to 30% at round trips of 0.3 to 1 s. On shorter paths it gained nothing in `storm`
and `staggered-storm`, and slowed the cases of [receiver-queues.md](receiver-queues.md) by a fifth, so it starts at 0.3 s.

A message that cancels queued pieces was rejected on paper. Sent once the piece is stored, it would have saved about 3 of 8 duplicates in the log. Sent earlier, it lets a false offer cancel an honest transfer.

**Open:** A path that carries pieces keeps its base for up to 2 minutes after its route has become longer. If it is the only path, the sender yields for that time.
