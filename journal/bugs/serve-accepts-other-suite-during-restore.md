# During a restore, `serve` accepted the release of another suite

- **Found by:** the model tester `break-serve`, by reading.
- **Symptom:** With no record and a published file absent from the store, any names were accepted.
- **Cause:** The release was compared with the empty record.
- **Fix:** It is compared with the generation's release file. If that is absent too, a release that does not name its directory waits for the restore.
- **Cost:** Such a release waits up to an hour if no source has the published one.
- **Test:** `serve/restoring-serve-refuses-other-suite.py` (also `--lost-release`).
