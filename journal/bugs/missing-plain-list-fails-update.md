# A missing Plain-Hashes failed apt update

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** With a mirror that lacked the list or had a stale one, `apt update` exited 100 where stock apt succeeds. That included other repositories, for which no server of the swarm can help. Those also got a request that stock apt does not make (P6).
- **Cause:** An optional index target is optional only while the release file does not list it.
- **Fix:** The method turns each failure or mismatch into an ordinary failure, so apt tries the next compression. It answers the uncompressed list with an empty file and the expected hashes. Its own comparison with the release file rejects that file. It never requests another repository's list.
- **Not chosen:** Requesting only the uncompressed list, which would avoid apt 2.6's `Err` line for the compressed one. A mirror would send about twice the bytes.
- **Limit:** Where pkgswarm cannot start, apt's own method runs, and the update still fails.
- **Test:** `e2e/scenarios/plain/missing-list-does-not-fail-update.py`. `untrusted-list-is-not-used.py --modified` required the failed update; it now requires that apt does not store the modified list.
