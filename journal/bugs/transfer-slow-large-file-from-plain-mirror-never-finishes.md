# A slow file from a plain mirror never finished

- **Found by:** the model tester `transfer`.
- **Symptom:** 503 every 100 s while the mirror was sending.
- **Cause:** A file without its piece hash list showed no progress, and the cancellation discarded it.
- **Fix:** The gateway sees that progress and redirects. The transfer outlives its request by 15 s, also after Ctrl-C.
- **Test:** `e2e/scenarios/transfer/slow-large-file-from-plain-mirror-finishes.py`.
