# Slow mirrors never yielded to the origin

- **Found by:** the model tester `transfer`.
- **Symptom:** A download stayed at 12 kB/s beside an idle origin.
- **Cause:** Only a failure or silence selected the origin.
- **Fix:** A peer that is 10 s behind 32 KiB/s uses the origin for a minute, unless that is as slow. Peers on slow links try it too.
- **Test:** `e2e/scenarios/transfer/slow-mirror-yields-to-origin.py`.
