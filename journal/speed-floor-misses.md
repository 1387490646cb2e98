# The remaining misses of the speed floor and of the server bytes

All figures are simulated. Each case is a test in `internal/testing/simulator/knownissues_test.go`. The sweep has ten scenarios of up to 100 peers, with seeds 11 to 14.

## A large file on slow uplinks

Clients with 2 Mbit/s of uplink share one mirror of 1 Gbit/s. The floor of the first column is 12 s. Each cell has the p50 and the p99, in seconds.

| Design | 10 clients, 80 MB | 8, 100 MB | 16, 80 MB | 16, 60 MB, mirror of 10 Gbit/s |
|---|---|---|---|---|
| Before | 16.4, 35.9 | 17.9, 32.5 | 17.0, 24.5 | 13.1, 13.4 |
| A: no pause while the mirrors lead the neighbors | 16.4, 35.9 | 17.9, 22.8 | 17.0, 24.5 | 13.1, 13.4 |
| B: the mean of a shared mirror is not the downlink's rate | 15.6, 16.6 | 17.8, 32.4 | 17.0, 17.8 | 13.1, 13.4 |
| **A and B, kept** | 15.6, 16.6 | 17.8, 18.3 | 17.0, 17.8 | 13.1, 13.4 |
| A and B, and no schedule if the uplinks need 8 times as long (4a45e436) | 13.9, 15.1 | 16.0, 17.6 | 13.8, 32.6 | 11.0, 11.8 |

The last design meets no floor either, sends up to 11% more, and brings a tail back. Even without a schedule, the mirror's link was only about half used after the first seconds,
with 10 to 40 small requests open for each client. Whether that is the model of BBR or the size of the requests was not established.

## A partition

The cause is not the lost holders. One of the two mirrors is cut off too, and its requests fill the window until the stall timeout of 10 s.

5167f7a4 releases the pieces of a spare request that later ones have passed, or that is silent for 0.7 s. The three waits fell from 15.5 to 16.0 s to 6.4, 6.7 and 9.7 to 12.7 s, against a floor of 6 s.
It was not kept: the pool keeps selecting the hanging mirror, and in the real pool the first request holds the lock of the piece hash list, which the simulator does not model.
A fix needs the scheduler to cancel a request, and the pool to rank its mirror last.

## A rare file among common ones

ae80dd5b gives a wait with a rare package the strict floor, unless 7 neighbors download.

| Scenario | Jobs above their floor | Server MB | Limit |
|---|---|---|---|
| `production-day`, 60 peers | 17 to 3 | 309 to 1,544 | 427 |
| `ephemeral-installs`, 30 peers | 54 to 30 | 795 to 1,191 | 500 |

The constructed case fell from 5.2 to 1.6 s, and still missed its 1.4 s. Five times the server bytes is too much for that, so it was not kept.
The floor of such a wait covers its common files too, which only the mirrors can then deliver in time.

## Server bytes

- **Fast storms and small swarms.** The excess is `rare_file` and `late_wait`, which the speed floor requires. The previous section shows the same conflict from its other side. Nothing was tried.
- **Uplinks of 1 Mbit/s.** Scaling the progress rate of 32 KiB/s to the neighbors' uplinks, in a storm, left the fallback at 9.3 MB and the p99 at 68 s.
  So a slow rate is not what triggers that fallback. The attempt was three lines in `downlink.go`, and was not committed.
