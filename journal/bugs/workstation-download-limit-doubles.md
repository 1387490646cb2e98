# apt received twice its `Dl-Limit`

- **Found by:** the model tester `workstation`.
- **Symptom:** With a limit of 200 KiB/s and packages from the archive and another repository, apt received 389 KiB/s, and stock apt 227 KiB/s.
- **Cause:** The peer and the stock method each apply the whole limit, and download concurrently.
- **Fix:** With a limit, `transferScheduler` lets one of the peer, the mirrors, redirect targets and the origin transfer at a time. A download that changes its source
  queues a new transfer, so no running transfer waits for another source.
- **Cost:** With a limit, a stalled source delays the others until its timeout.
- **Test:** `e2e/scenarios/apt/download-limit-is-not-doubled.py`.
