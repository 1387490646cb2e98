# An exporting peer accepted no mirror

- **Found by:** an earlier model-run check, as a known limit.
- **Symptom:** While it reached only mirrors, it refused release files.
- **Cause:** [Any mirror might serve its own export](own-export-confirms-head.md).
- **Fix:** A mirror confirms if it answers 404 for the marker that every export and every copy of one has. The export of another peer still does not.
- **Cost:** One more request to each such mirror.
- **Test:** `e2e/scenarios/export/own-export-confirms-no-head.py --independent`
