# The release of `stable` replaced that of `stable/updates`

- **Found by:** the model tester `break-serve`.
- **Symptom:** `serve` published the parent's older release, and then refused every true one (a regression).
- **Cause:** A parent directory's name ranked as high as the directory's own.
- **Fix:** It ranks below both exact matches, and never corrects. Ranking it as no match was rejected: `one/updates` would then accept the Codename `two` with an equal Suite.
- **Cost:** A wrong first release is no longer corrected by one that names only the parent.
- **Test:** `serve/parent-suite-does-not-replace-nested-suite.py` (also `--exact-suite`).
