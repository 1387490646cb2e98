# `--dry-run` accepted an archive whose index exceeds a limit

- **Found by:** the model tester `limits`.
- **Symptom:** With 64 architectures it exited 0, and `publish` failed.
- **Cause:** It returned before the index was built.
- **Fix:** It builds the index with provisional numbers, and discards it.
- **Cost:** A dry run of a changed archive takes the build's time.
- **Test:** `dry-run-checks-section-limit.py`
