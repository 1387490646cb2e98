# Failed publishes used up the retention

- **Found by:** the model testers `publish`, `review` and `delta`.
- **Symptom:** After 32 failed publishes, the origin and a peer answered 404 for a file retired one generation earlier.
- **Cause:** Retention subtracted generation numbers, and each failed attempt skips one.
- **Fix:** The catalog records the generations that a head or an entry proves released, and counts those. An older catalog derives them from its rows. A peer that skips generations may keep retired files longer. A first version also learned from the entries of a local build, which failed the test of retention across epochs.
- **Test:** `e2e/scenarios/publish/failed-publishes-keep-retention.py`, `e2e/scenarios/publish/failed-publishes-keep-retired-files.py`, `e2e/scenarios/delta/late-retries-keep-retention.py`.
