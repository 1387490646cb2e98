# A missing Plain-Hashes failed apt update

- **Found by:** a model-run [independent check](../independent-checks.md).
- **Symptom:** With a mirror that lacked the list or had a stale one, `apt update` exited 100 where stock apt succeeds. That included other repositories, for which no server of the swarm can help. Those also got a request that stock apt does not make (P6).
- **Cause:** An optional index target is optional only while the release file does not list it.
- **Fix:** The method answers a failure or a mismatch with an empty file and the expected hashes. Under a low `ulimit`, the launcher answers every request for the list in that way. Its own comparison with the release file rejects that file. It never requests another repository's list.
- **Replaced:** The first fix kept `Plain-Hashes.gz`. apt verifies a compressed index again after it has decompressed it, so that request had to fail, and apt 2.6 printed `Err`. The list is now only uncompressed. That doubles its bytes, to 8.4 MB for 60,000 packages, for a machine that updates without its peer; a peer gets patches.
- **A deleted binary:** The launcher first only started apt's own method then, to keep that path free of logic, and the update still failed. It now uses the same filter, without the withdrawals (`--uninstalled`).
- **Test:** `e2e/scenarios/plain/missing-list-does-not-fail-update.py`. `untrusted-list-is-not-used.py --modified` required the failed update; it now requires that apt does not store the modified list.
