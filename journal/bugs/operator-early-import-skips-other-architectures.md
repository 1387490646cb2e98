# An early `import` skipped other architectures

- **Found by:** the model tester `operator`.
- **Symptom:** Matching packages counted as not in the archive.
- **Cause:** A section can be loaded only after the first commit.
- **Fix:** Except on a replica, `import` waits for the commit.
- **Test:** `e2e/scenarios/cli/early-import-includes-other-architectures.py`
