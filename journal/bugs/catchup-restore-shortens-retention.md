# A restore shortens a replica's retention

- **Found by:** the model tester `catchup`.
- **Symptom:** A replica with an old state directory deletes exported packages that the origin has stopped retaining.
- **Cause:** The catch-up learns retired files only from the signed retired lists.
- **Open:** No fix was tried. The restored replica has neither a signed hash nor a retirement generation for such a file.
- **Test:** `e2e/scenarios/catchup-restore-shortens-retention.py`, an expected failure.
