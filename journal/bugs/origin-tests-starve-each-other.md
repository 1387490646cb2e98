# The origin's tests starved each other

- **Found by:** two CI runs on a host that lost a third of its processor time to its hypervisor.
- **Symptom:** TLS handshakes with the tests' trackers timed out for 10 s, so publishes lacked a majority.
- **Cause:** 32 swarms ran in one process under the race detector. Encoding 28 kB took 5 s.
- **Failed attempt:** Fewer packages at once did not prevent it.
- **Fix:** CI runs 8 tests of a package at once. With 6, beside the end-to-end tests, the three that had failed took 4 to 12 s instead of 22 to 74 s, and the package 77 s instead of 135 s. No test has changed.
- **Test:** `go test -race ./internal/origin` in `.ci/test`.
