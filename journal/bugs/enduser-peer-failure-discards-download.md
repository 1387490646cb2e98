# A peer failure discarded apt's partial package

- **Found by:** the model tester `enduser`.
- **Symptom:** After the peer was killed, a 16 MB package took 32.6 MB.
- **Cause:** The method deleted the partial file after any error.
- **Fix:** After an aborted response, the method keeps and dates the prefix of a package. It deletes the prefix after a withdrawal, or after a hash mismatch, and then asks the mirror once more from offset 0.
- **A prefix from an earlier run** (`--earlier-prefix`): if apt has a fifth of the package or more, a peer that has no part of it prefers the mirror, which sends the remainder. Importing the prefix would need a way to upload to the peer. The cost is that remainder from the mirror, and that the peer does not store the package.
- **Test:** `e2e/scenarios/apt/peer-failure-keeps-partial-download.py`.
