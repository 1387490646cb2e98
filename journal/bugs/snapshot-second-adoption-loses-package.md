# A second adoption lost a package whose path was already preserved

- **Found by:** the model tester `snapshot`.
- **Symptom:** Of two builds at one path, only the first stayed.
- **Cause:** Preservation took `EEXIST` for success.
- **Fix:** A file goes to the first numbered subdirectory that has no other file at its path.
- **Test:** `e2e/scenarios/export/second-adoption-keeps-package.py`
