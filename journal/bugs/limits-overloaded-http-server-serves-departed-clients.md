# An overloaded HTTP server worked for clients that had left

- **Found by:** a model developer, with `pkgswarm-bench overload`.
- **Symptom:** Offered three times their capacity, the origin and a gateway delivered 67% and 75% of it within the clients' timeout, and took 8 s to recover.
- **Cause:** Connections were served in the order of arrival. Once that queue was longer than the timeout, most responses went to clients that had left or were about to.
- **Fix:** A connection that has waited for 0.25 s yields to newer ones, and is dropped only if its client has left. [http-overload.md](../http-overload.md) has the design and the measurements.
- **Cost:** One system call and one goroutine switch for each connection. In a mild overload, some clients time out that a long queue would have served. Above 4,096 deferred connections the oldest gets 503, also at a gateway, where it would have waited.
- **Test:** `e2e/scenarios/transfer/paused-server-skips-departed-clients.py`; `internal/network/transport/deferral_test.go`
