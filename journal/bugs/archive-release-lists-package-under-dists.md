# A Release file that lists a package below dists/ was refused

- **Found by:** the model tester `archive`.
- **Symptom:** `publish` reported the hash 000...0, or failed with `acquire blob`. Release 0.2.0 accepted the suite.
- **Cause:** Packages below `dists/` were imported concurrently with the check of the Release files, which read their hashes.
- **Fix:** Every file below `dists/` is imported before that check.
- **Test:** `e2e/scenarios/publish/package-listed-in-release-is-immutable.py`
