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
