# Queries for pending deltas delayed the requests of a waiting client

- **Found by:** a model tester.
- **Symptom:** apt upgraded 2,000 packages with pending deltas in 16 to 29 s, against 5.5 s of stock apt.
- **Cause:** A query replaces the previous one, so the peer repeated up to 512 IDs for each package that apt requested, and for each result during a prefetch.
  The tracker's token bucket admits 6 such queries a second, and the announces waited behind them. A prefetch with over 512 pending deltas also never asked for
  the others until one of the first was built.
- **Fix:** The queries have a bucket of their own, with 40% of the tracker's rate and burst. A lookup names only the new deltas unless three quarters of that burst remain.
  Omitted deltas follow once results have freed half of the query, or else in rotation every 30 s. Those that a client awaits come first. The protocol is unchanged, so this works at a tracker of 0.3.0.
- **Result:** 7.3 and 7.4 s, with limits of 7.8 and 7.9 s, against 22.4 s before (`--speed-floor` of the scenario, on a loaded host).
- **Rejected:** An additive query needs a new tracker, and the peer's limit would still be needed beside old ones.
- **Cost:** During a mass upgrade, results of earlier lookups arrive late. A prefetch with over 512 pending deltas learns of a result up to 30 s later for each further 512.
- **Test:** `internal/peer/latedelta/query_test.go`, `e2e/scenarios/delta/mass-upgrade-does-not-queue-at-tracker.py`
