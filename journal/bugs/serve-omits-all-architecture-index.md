# `serve` published a release without `binary-all/Packages`

- **Found by:** the model tester `operator`.
- **Symptom:** Every package for `all` was retired until the next release.
- **Cause:** Only an index with a section was required.
- **Fix:** Every package index is required, unless it is empty.
- **Cost:** None.
- **Test:** `serve/serve-waits-for-all-architecture-index.py`.
