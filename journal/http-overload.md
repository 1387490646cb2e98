# Deferring late HTTP connections

## Problem

The origin, a replica, `serve` and a gateway must recover from a pause within 30 s, and keep above 80% of their capacity when offered twice that.
`pkgswarm-bench overload` showed that they recover, but that their useful throughput falls once the queue is longer than the clients' timeout ([bug](bugs/limits-overloaded-http-server-serves-departed-clients.md)).
The limit of 256 transfers hardly applies: on a saturated core a short transfer ends before the next begins, so the queue is in the kernel's backlog and the runtime's run queue.

## Options

| Option | Result |
|---|---|
| Drop a request whose socket has a FIN | Not built. A half-closed client looks the same, and still reads. |
| Only detect departures, in the order of arrival | Not built. The queue then settles at the timeout, so the served clients leave during their responses. |
| Refuse each request that has waited too long | Not built. apt waits for up to 120 s, so a pause or a burst would fail requests that succeed today. |
| A gate with a limited number of running handlers | Not built. A handler cannot tell computing from waiting for a slow client or a download. |
| **Defer late connections at the listener** | Chosen. One wrapper serves all four roles. Nobody is refused until 4,096 are deferred, and an admitted connection keeps its service. |

The kernel's `tcpi_last_data_recv` gives the time that a request has waited, so a pause is visible too. The deferred connections are delivered one for each turn of the run queue:
at once on an idle server, and rarely on a saturated one.

To tell a departure from a half-close, the listener sends the `H` with which every response begins. A closed socket answers with a reset. A half-closed client gets the rest of its response later.

Requests on a connection that is already open are not deferred. Each client has a limited number of those, and the limit of connections bounds the clients.

## Measurements

`pkgswarm-bench overload`, on a **heavily loaded host** (load 100 to 400 on 32 cores). The server got 0.42 to 0.76 of its core, and even its responses per CPU second varied from 680 to 1,480.
"Old" is 13f4846b. Each cell has the throughput in the overload over the capacity, and then the recovery times after the pause and after the overload, in seconds. A dash means no recovery in 35 s.

| Run | | Origin | Replica | `serve` | Gateway |
|---|---|---|---|---|---|
| Defaults, one version after the other; the load doubled during the old one's run | Old | **72%**; 8; **-** | **67%**; **-**; **-** | **68%**; 6; **-** | 106%; 3; **-** |
| | New | 158%; 0; 0 | 135%; 0; 1 | 111%; 2; 1 | 112%; 0; 1 |
| Defaults, both at the same time | Old | 116%; 6; **-** | 133%; **-**; 9 | 154%; 6; 2 | 199%; 3; 0 |
| | New | 109%; 1; 1 | 91%; 7; 1 | 124%; 2; 2 | 95%; 5; 0 |
| `--factor 3 --duration 30s` | Old | **67%**; 3; 8 | | | **75%**; 5; 8 |
| | New | 142%; 0; 0 | | | 118%; 0; 0 |
| `--duration 20s` | Old | 140%; 2; 8 | | | 192%; 2; 8 |
| | New, twice | | | | 101%; 1; 3 and 135%; 0; 3 |
| `--duration 10s` | New; the second with `GOGC=1000` | | | | 144%; 24; 23 and 92%; 25; 13 |

The new version met both criteria in every run. In the last row both runs slowed down together, which points to the host. The old one missed a criterion in 8 of 12.

**The trade-off:** in all four simultaneous runs the old version delivered more in the overload. It probably served from a long queue that stayed below the timeout, whereas the new one lets deferred clients time out.
A guess that a long queue saves garbage collections was not confirmed: `GOGC=1000` did not raise the capacity. The cause is not established, and no run on an idle host exists.

On that host both versions miss the 0.2 s of `gateway-load`: the longest wait was 0.52 and 0.41 s before, and 0.23, 0.35 and 0.34 s now.
