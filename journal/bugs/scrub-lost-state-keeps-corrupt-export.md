# A replica with an empty state kept a corrupt exported file for a day

- **Found by:** the model tester `scrub`.
- **Symptom:** With the origin down, the file stayed exported beyond the 30 s after the start.
- **Cause:** A new store postponed the first scrub, even beside an existing export.
- **Fix:** It does so only if there is no exported tree.
- **Cost:** One scrub after the loss of a store.
- **Test:** `e2e/scenarios/export/corrupt-export-is-repaired-after-lost-state.py`
