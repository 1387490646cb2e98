# A recovering origin's 503 delayed its stored files

- **Found by:** the model tester `probes`.
- **Symptom:** While a restored origin lacked the newest index, a peer got 2 of its 30 stored packages in 16 s.
- **Cause:** That 503 lacked `Pkgswarm-File-Pending`, so the peer backed off from the whole origin.
- **Fix:** Every 503 for a file that the origin may lack only temporarily has the header.
- **Test:** `e2e/scenarios/recovery/origin-without-majority-does-not-delay-stored-files.py`.
