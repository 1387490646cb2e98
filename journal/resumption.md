# Resuming a file without piece hashes

**Problem.** A staged file could not change its mirror, so a slow one was hedged with a second copy, or with a dry run if the store was full.
14 bugs came from that code. Staged bytes can move: the next mirror appends with `Range`, and the SHA-256 hash decides at the end.

| Attempt | Result in virtual time |
|---|---|
| The rule of verified transfers: end a slow transfer, try the others, then resume | A transfer that resumed at a slow mirror never left it. With a mirror that failed for 17 s, a file took 160 s instead of under 40 s. Two silent mirrors cost 40 s instead of under 30 s. |
| **Keep the slow transfer until another mirror answers a probe** | Chosen. The earlier limits hold, and a lone slow mirror is never interrupted. |
| The same, with the rate measured in fixed periods of 10 s | A late slowdown was seen after 20 s. Samples each second bring that to 11 s. |

`transfer/plain-file-resumes-at-another-mirror.py`, with a first mirror of 4 kB/s:

| Other mirrors | f16bded | Now |
|---|---|---|
| 200 kB/s | 25 s, 3.10 MB | 25 s, 3.00 MB |
| 12 kB/s, then a fast one | over 40 s | 20 s |
| 13 kB/s, and one without the file | 41 s, 564 kB | 38 s, 406 kB |
| 200 kB/s, and the first mirror is corrupt | 25 s, 3.10 MB | 40 s, 6.01 MB |

The last row is the price: a wrong prefix shows only at the end. A mirror without `Range` also starts over.

The review expected 250 fewer lines. Hedging, staging and `ReserveCopy` had 324 lines, and their replacement has 191. The request struct and the
separation of a transfer's plan from its result added lines. The pool still chooses among the servers of one group; the scheduler chooses the group.
