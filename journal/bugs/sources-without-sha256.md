# Source files without a SHA-256 hash were not checked

- **Found by:** the model tester `publish`.
- **Symptom:** A suite with a missing file was published.
- **Cause:** Only `Checksums-Sha256` was read.
- **Fix:** `Checksums-Sha512` applies in its absence.
- **Test:** `e2e/scenarios/publish/sources-without-sha256-are-checked.py`.
