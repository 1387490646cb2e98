# A queued delta was replaced by its package

- **Found by:** the model tester `network`.
- **Symptom:** From a source of 20 kB/s, a package ten times the size of its delta was downloaded, and the upgrade took far longer than on 4d16dda.
- **Cause:** The fix of `delta-missing-delta-blocks-download` gave the awaited package a timeout of 15 s, which also ran while its delta was queued behind the source's other uploads.
- **Fix:** That timeout is 75 s while the tracker or an offer shows that a peer has the delta. It stays finite and below the gateway's, because the holder may never deliver. A delta that only servers have keeps the 15 s.
- **Test:** `e2e/scenarios/delta/queued-delta-stays-delta.py`.

## The awaited delta still came last

- **Symptom:** On an overloaded host, that test failed in 3 of 21 runs (3 of 168 upgrades). The connection ended after 100 to 102 s without a package.
- **Cause:** A file that has blocked its reader for 37 s gets the highest priority. But priorities travel in the answers to offers, and the busy holder
  offered other deltas, so it never learned of that. The awaited package could thus end last, close to the gateway's timeout of 100 s.
  That this timeout ended the three connections is inferred from their times; no traced run failed.
- **Fix:** `reportStarvation` also reports that priority, once. Nothing changes before a reader has waited that long.
- **Test:** `TestDownloadThatBlocksAReaderReportsItsPriorityOnceWithoutAnOffer`.

| 32 upgrades each, on 32 cores with a load of 200 to 375 | First package: median, s | First package: maximum, s | All 12, s |
|---|---|---|---|
| Before | 79 | 98 | 93 to 104 |
| After | 62 | 65 | 93 to 105 |
