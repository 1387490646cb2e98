# A dropped architecture lost its retention

- **Found by:** the model tester `aging`.
- **Symptom:** A new peer answered 404, and a rebuilt origin deleted the package.
- **Cause:** The head omitted an empty section together with its retired list.
- **Fix:** The section stays, with an empty snapshot, while it has retired entries. It counts toward the 64 sections of a head.
- **Test:** `e2e/scenarios/store/dropped-architecture-is-served.py`.
