# A peer failure discarded apt's partial package

- **Found by:** the model tester `enduser`.
- **Symptom:** After the peer was killed, a 16 MB package took 32.6 MB.
- **Cause:** The method deleted the partial file after any error.
- **Fix:** After an aborted response, the method keeps and dates the prefix of a package. It deletes the prefix after a withdrawal, or after a hash mismatch, and then asks the mirror once more from offset 0.
- **Open:** The peer does not use a prefix that apt already has (`--earlier-prefix`). No fix was tried: it needs a way to import partial files.
- **Test:** `e2e/scenarios/apt/peer-failure-keeps-partial-download.py`.
